#include "catalog/etcd_release.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <cstdio>
#include <thread>

#include "base/clock.hpp"
#include "base/file.hpp"
#include "base/result.hpp"
#include "catalog/child.hpp"

namespace cairn::catalog {
namespace {

constexpr Millis answer_limit = 20s;

std::string version_text(const std::filesystem::path& program) {
  // In memory, so that a member can start on a full disk.
  const Descriptor output(memfd_create("etcd-version", MFD_CLOEXEC));
  if (!output) fail_errno("cannot ask etcd for its version");
  const std::string path = fmt::format("/proc/self/fd/{}", output.get());
  Child child(program, {"--version"}, {}, path);
  for (const Instant end = after(answer_limit); child.running() && Clock::now() < end;)
    std::this_thread::sleep_for(1ms);
  return read_file(path);
}

}  // namespace

std::filesystem::path checked_etcd(std::filesystem::path program) {
  const std::string text = version_text(program);
  const char* const line = text.c_str() + std::min(text.find("etcd Version: "), text.size());
  unsigned major = 0, minor = 0, patch = 0;
  if (std::sscanf(line, "etcd Version: %4u.%4u.%4u", &major, &minor, &patch) != 3)
    fail(Errc::io, "{} does not tell etcd's version: {}", program.string(), text.substr(0, 200));
  // Only these have `shouldWaitWALSync`, on which Quorum::guard rests.
  if (major == 3 && ((minor == 4 && patch >= 21) || (minor == 5 && patch >= 5))) return program;
  fail(Errc::io,
       "{} is etcd {}.{}.{}, which the catalog cannot rely on; use 3.4 from 3.4.21, or 3.5 from 3.5.5",
       program.string(), major, minor, patch);
}

}  // namespace cairn::catalog
