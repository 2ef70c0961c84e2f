#include "base/address_space.hpp"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>

#include "base/file.hpp"
#include "base/limits.hpp"

namespace cairn {

// It allocates nothing, as there may be no room for that.
std::optional<std::size_t> address_space_left() {
  rlimit limit{};
  getrlimit(RLIMIT_AS, &limit);
  if (limit.rlim_cur == RLIM_INFINITY) return std::nullopt;
  std::array<char, 32> pages{};
  const Descriptor file(open("/proc/self/statm", O_RDONLY | O_CLOEXEC));
  // NOLINTNEXTLINE(clang-analyzer-unix.BlockInCriticalSection): this file never blocks.
  if (!file || read(file.get(), pages.data(), pages.size() - 1) <= 0) return std::nullopt;
  const std::size_t used = std::strtoull(pages.data(), nullptr, 10) * getpagesize();
  return limit.rlim_cur - std::min<std::size_t>(limit.rlim_cur, used);
}

bool address_space_has(std::size_t bytes) {
  constexpr std::size_t margin = 16 * MiB;
  const auto left = address_space_left();
  return !left || *left >= bytes + margin;
}

}  // namespace cairn
