#include "files/identity.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/result.hpp"
#include "base/text.hpp"
#include "base/units.hpp"

namespace cairn::files {

std::string identity_of(const Version& version) {
  return fmt::format("{} {}", version.id(), version.info().times.opened.count());
}

Version open_identified(const Run& run, const std::string& identity) {
  Version version = run.open(parse_unsigned(identity.substr(0, identity.find(' ')), "a version's ID"));
  if (identity_of(version) == identity) return version;
  fail(Errc::refused, "version {} of run {} has been written anew meanwhile; run the command again",
       version.id(), quote(run.name()));
}

// The device's number is left out, as each host of a network file system has its own.
std::vector<std::uint64_t> folder_numbers(std::string path, std::size_t most) {
  std::vector<std::uint64_t> numbers;
  struct statx about{};
  for (; numbers.size() < most && ::statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &about) == 0;
       path += "/..") {
    const auto born = static_cast<std::uint64_t>(about.stx_btime.tv_sec) << 32 | about.stx_btime.tv_nsec;
    const std::uint64_t number = born ^ (about.stx_ino * 0x9e3779b97f4a7c15);
    if (!numbers.empty() && numbers.back() == number) break;  // The root is its own parent.
    numbers.push_back(number);
  }
  return numbers;
}

}  // namespace cairn::files
