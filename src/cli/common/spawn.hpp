// For the commands that start other programs.
#pragma once

#include <spawn.h>

#include "base/file.hpp"

namespace cairn::cli {

/// The end that reads, and the one that writes.
std::pair<Descriptor, Descriptor> make_pipe();

/// Has the child close all that this process now has open, but for the standard streams.
void close_other_descriptors(posix_spawn_file_actions_t& files);

}  // namespace cairn::cli
