// For the commands that start other programs.
#pragma once

#include <spawn.h>

#include <thread>
#include <vector>

#include "base/clock.hpp"
#include "base/file.hpp"

namespace cairn::cli {

/// The end that reads, and the one that writes.
std::pair<Descriptor, Descriptor> make_pipe();

/// Has the child close all that this process now has open, but for the standard streams.
void close_other_descriptors(posix_spawn_file_actions_t& files);

/// For exec. It ends with a null pointer.
std::vector<char*> pointers_to(std::vector<std::string>& words);

/// The last lines that were written to a child's log from `start` on.
std::string tail_of(const std::filesystem::path& log, std::uintmax_t start = 0);

/// Returns false if the deadline comes first.
template <class Condition>
bool wait_until(Instant deadline, Condition holds) {
  for (; !holds(); std::this_thread::sleep_for(10ms)) {
    if (Clock::now() >= deadline) return false;
  }
  return true;
}

}  // namespace cairn::cli
