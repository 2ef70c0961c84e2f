#include "posix/program_threads.hpp"

#include <filesystem>
#include <iterator>
#include <sstream>

#include "base/file.hpp"
#include "base/result.hpp"

namespace cairn::posix {
namespace {

namespace fs = std::filesystem;

/// Empty for one of Cairn's threads, and for one that is ending, as a joined one can be for a moment.
std::optional<std::uint64_t> birth_of(const fs::path& thread) {
  auto text = attempt([&] { return read_file(thread / "stat"); });
  if (!text.ok() || text.value().find("(cairn-") != std::string::npos) return std::nullopt;
  std::istringstream rest(text.value().substr(text.value().rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(rest), {});
  constexpr unsigned flags = 6, start_time = 19, exiting = 4;  // See proc_pid_stat(5).
  if (fields.size() <= start_time || (std::stoul(fields[flags]) & exiting) != 0) return std::nullopt;
  return std::stoull(fields[start_time]);
}

}  // namespace

std::uint64_t birth_of_this_thread() { return birth_of("/proc/thread-self").value_or(0); }

bool has_thread_since(std::uint64_t birth) {
  const fs::path own = fs::read_symlink("/proc/thread-self").filename();
  return std::ranges::any_of(fs::directory_iterator("/proc/self/task"), [&](const fs::path& thread) {
    return thread.filename() != own && birth_of(thread) >= birth;
  });
}

}  // namespace cairn::posix
