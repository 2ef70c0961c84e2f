#include "client/launch/starter.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <iterator>
#include <sstream>
#include <vector>

#include "base/file.hpp"
#include "base/keys.hpp"
#include "base/result.hpp"
#include "commit/protocol/origin.hpp"

namespace cairn::client {
namespace {

/// Some fields of /proc/ID/stat.
struct Stat {
  pid_t id = 0;
  pid_t parent = 0;
  pid_t group = 0;
  pid_t session = 0;
  bool only_forked = false;  ///< It runs its parent's program.
  bool had_children = false;
  std::string start;  ///< In ticks since the boot.
};

/// Throws if there is no such process to be seen.
Stat stat_of(pid_t id) {
  constexpr unsigned long fork_without_exec = 0x40;
  const std::string text = read_file(fmt::format("/proc/{}/stat", id));
  // The program's name comes before, and may hold any character.
  std::istringstream rest(text.substr(text.rfind(')') + 1));
  const std::vector<std::string> fields{std::istream_iterator<std::string>(rest), {}};
  if (fields.size() < 20) fail(Errc::not_found, "process {} has ended", id);
  return {id,
          std::stoi(fields[1]),
          std::stoi(fields[2]),
          std::stoi(fields[3]),
          (std::stoul(fields[6]) & fork_without_exec) != 0,
          fields[8] != "0",
          fields[19]};
}

std::string name_of(const Stat& process) {
  const std::string text =
      fmt::format("{} {} {} {}", read_file("/proc/sys/kernel/random/boot_id"),
                  std::filesystem::read_symlink("/proc/self/ns/pid").string(), process.id, process.start);
  const std::string digest = hmac_sha256(text, "starter").substr(0, 8);
  return fmt::format("{:02x}", fmt::join(std::vector<std::uint8_t>(digest.begin(), digest.end()), ""));
}

std::string group_of(const Stat& process) { return name_of({.id = process.group}); }

// A child is in its parent's group, or has been given one of its own.
std::string find_orphans_group() {
  for (Stat child = stat_of(getpid());;) {
    auto parent = attempt([&] { return stat_of(child.parent); });
    if (!parent.ok()) return "";
    if (child.group != parent.value().group && child.group != child.id) return group_of(child);
    child = parent.value();
  }
}

/// Its command line, with a zero after each word.
std::string words_of(pid_t id) { return read_file(fmt::format("/proc/{}/cmdline", id)); }

/// All but the first word, with a zero before and after each.
std::string arguments_of(pid_t id) {
  const std::string words = words_of(id);
  return words.substr(std::min(words.find('\0'), words.size()));
}

/// Whether these are the arguments of a shell that runs this program and nothing else, as under system(3).
/// Bash turns into such a command, while dash stays as its parent.
bool runs_only(std::string_view arguments, pid_t program) {
  const std::string words = words_of(program);
  const std::string start = fmt::format("{0}-c{0}{1} ", '\0', words.substr(0, words.find('\0')));
  return arguments.starts_with(start) && arguments.find_first_of(";&|(`\n") == std::string_view::npos;
}

/// The first process is above all others, and so ties none together.
bool is_users(pid_t id) {
  struct stat about{};
  return id != 1 && ::stat(fmt::format("/proc/{}", id).c_str(), &about) == 0 && about.st_uid == geteuid();
}

Starter with_lineage(Stat process, std::string former_self) {
  Starter found{.name = name_of(process), .former_self = std::move(former_self), .group = group_of(process)};
  // A group is named beside them.
  while (found.lineage.size() + 1 < commit::most_ancestors) {
    if (found.of_user == found.lineage.size() && is_users(process.id)) ++found.of_user;
    found.lineage.push_back(name_of(process));
    auto parent = attempt([&] { return stat_of(process.parent); });
    if (!parent.ok()) break;
    process = parent.value();
  }
  return found;
}

Starter find_starter() {
  Stat child = stat_of(getpid());
  const std::string words = arguments_of(child.id);
  while (true) {
    auto seen = attempt([&] { return stat_of(child.parent); });
    const std::string former_self = child.had_children && !child.only_forked ? name_of(child) : "";
    // A child is in its parent's session, or has made its own. Otherwise this parent has adopted it.
    if (!seen.ok() || (child.session != seen.value().session && child.session != child.id))
      return {"", former_self};
    const Stat& parent = seen.value();
    // A daemon is forked too, but has a session of its own.
    const bool is_subshell = parent.only_forked && parent.session != parent.id && parent.parent > 0;
    const std::string theirs = arguments_of(parent.id);
    const bool wraps = theirs.size() > words.size() && theirs.ends_with(words);
    if (!is_subshell && !wraps && !runs_only(theirs, child.id)) return with_lineage(parent, former_self);
    child = parent;
  }
}

}  // namespace

const Starter& starter() {
  static const Starter found = [] {
    auto result = attempt([] {
      Starter nearest = find_starter();
      nearest.orphans_group = find_orphans_group();
      return nearest;
    });
    return result.ok() ? result.value() : Starter{};
  }();
  return found;
}

}  // namespace cairn::client
