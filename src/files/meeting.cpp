// The first rank creates a staging folder, and the others sign in there. The note `verdict` ends the meeting,
// and only one rank can leave it: the first with the version, or any whose deadline has passed.
#include "files/meeting.hpp"

#include <map>

#include "base/ids.hpp"
#include "base/units.hpp"

namespace cairn::files {
namespace {

constexpr std::string_view called_off = "called off";

[[noreturn]] void refuse(const Meeting& meeting) {
  fail(Errc::refused,
       "not all {} ranks came to {} within {}, or one was refused; nothing was restored. Run the restore in "
       "all "
       "ranks at once",
       *meeting.ranks, meeting.target.show(""), format_duration(meeting.deadline));
}

std::string lead(Meeting& meeting, const std::string& wanted) {
  meeting.name += "-" + random_token(6);
  meeting.target.make_folder(meeting.staging_name());
  Folder staging = meeting.target.below(meeting.staging_name());
  staging.make_folder("met");
  bool all_came = false;
  poll_for(meeting.deadline, [&] {
    all_came = fresh_names(staging, "met").size() + 1 == meeting.ranks;
    return all_came || read_note(staging, "verdict");
  });
  leave_note(staging, "verdict", all_came ? wanted : std::string(called_off));
  if (read_note(staging, "verdict") == wanted) return wanted;
  discard(meeting.target, meeting.staging_name());
  refuse(meeting);
}

// A folder that has a verdict already is an earlier restore's. One that has none may be too, and gets none.
std::string follow(Meeting& meeting) {
  const std::string prefix = meeting.staging_name() + "-";
  std::map<std::string, Folder> joined;
  const auto join_new = [&] {
    for (const std::string& name : fresh_names(meeting.target, "")) {
      if (!name.starts_with(prefix) || joined.contains(name)) continue;
      (void)attempt([&] {  // It may not be ready yet, or have gone.
        Folder staging = meeting.target.below(name);
        if (read_note(staging, "verdict")) return;
        staging.make_folder(fmt::format("met/{}", meeting.rank));
        joined.emplace(name, std::move(staging));
      });
    }
  };
  std::optional<std::string> version;
  const auto agreed = [&] {
    for (const auto& [name, staging] : joined) {
      const auto verdict = read_note(staging, "verdict");
      if (!verdict || verdict == called_off) continue;
      version = verdict;
      meeting.name = name.substr(staging_prefix.size());
    }
    return version.has_value();
  };
  if (poll_for(meeting.deadline, [&] { return join_new(), agreed(); })) return *version;
  for (auto& entry : joined)
    (void)attempt([&] { leave_note(entry.second, "verdict", std::string(called_off)); });
  if (!agreed()) refuse(meeting);
  return *version;
}

}  // namespace

std::string meet_in_folder(Meeting& meeting, const std::string& wanted) {
  meeting.in_folder = true;
  return meeting.rank == 0 ? lead(meeting, wanted) : follow(meeting);
}

}  // namespace cairn::files
