// For the commands that start other programs.
#pragma once

#include <spawn.h>

namespace cairn::cli {

/// Has the child close all that this process now has open, but for the standard streams.
void close_other_descriptors(posix_spawn_file_actions_t& files);

}  // namespace cairn::cli
