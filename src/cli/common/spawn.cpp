#include "cli/common/spawn.hpp"

#include <unistd.h>

#include <filesystem>

namespace cairn::cli {

// The C library has one call for this only from 2.34.
void close_other_descriptors(posix_spawn_file_actions_t& files) {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    if (const int number = std::stoi(entry.path().filename()); number > STDERR_FILENO)
      posix_spawn_file_actions_addclose(&files, number);
  }
}

}  // namespace cairn::cli
