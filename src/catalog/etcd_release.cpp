#include "catalog/etcd_release.hpp"

#include <sys/mman.h>

#include <regex>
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
  static const std::regex line(R"(etcd Version: (([0-9]+\.[0-9]+)\.([0-9]{1,4})))");
  const std::string text = version_text(program);
  std::smatch found;
  if (!std::regex_search(text, found, line))
    fail(Errc::io, "{} does not tell etcd's version: {}", program.string(), text.substr(0, 200));
  // Only these have `shouldWaitWALSync`, on which Quorum::guard rests.
  const int patch = std::stoi(found[3]);
  if ((found[2] == "3.4" && patch >= 21) || (found[2] == "3.5" && patch >= 5)) return program;
  fail(Errc::io, "{} is etcd {}, which the catalog cannot rely on; use 3.4 from 3.4.21, or 3.5 from 3.5.5",
       program.string(), found.str(1));
}

}  // namespace cairn::catalog
