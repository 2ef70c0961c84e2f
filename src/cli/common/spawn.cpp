#include "cli/common/spawn.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <filesystem>

#include "base/result.hpp"

namespace cairn::cli {

std::pair<Descriptor, Descriptor> make_pipe() {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) fail_errno("cannot create a pipe");
  return {Descriptor(ends[0]), Descriptor(ends[1])};
}

// The C library has one call for this only from 2.34.
void close_other_descriptors(posix_spawn_file_actions_t& files) {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    if (const int number = std::stoi(entry.path().filename()); number > STDERR_FILENO)
      posix_spawn_file_actions_addclose(&files, number);
  }
}

}  // namespace cairn::cli
