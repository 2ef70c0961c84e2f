#include "files/meeting.hpp"

#include <fcntl.h>
#include <unistd.h>

#include "base/ids.hpp"
#include "base/units.hpp"
#include "files/properties.hpp"

namespace cairn::files {
namespace {

constexpr int removal_tries = 8;

/// For a target that may be read-only, and that another rank may make so again at any moment.
void try_while_writable(Folder& target, const std::function<bool()>& succeeds) {
  for (int tries = 0; tries < removal_tries; ++tries) {
    const auto mode = make_writable(target, "");
    const bool done = succeeds();
    if (mode) try_set_mode(target, "", *mode);
    if (done) return;
  }
}

// The target is in use by now, so its mode and time are left as they are.
void remove_record(Folder& target, const std::string& name) {
  const struct stat before = target.status("").value();
  try_while_writable(target, [&] {
    target.remove(name);
    return !target.status(name);
  });
  const std::array times{timespec{0, UTIME_OMIT}, before.st_mtim};
  utimensat(target.locate("").folder, ".", times.data(), 0);
}

}  // namespace

std::string Meeting::staging_name() const { return fmt::format("{}{}-{}", staging_prefix, launch, request); }

std::string Meeting::record_name(std::string_view round) const {
  return fmt::format("{}{}-{}-{}", record_prefix, launch, request, round);
}

std::optional<Round> Round::read(const Folder& folder, std::string_view path) {
  const auto note = read_note(folder, join(path, "round"));
  if (!note) return std::nullopt;
  const std::size_t dash = note->find('-');
  return Round{parse_unsigned(note->substr(0, dash), "the version being restored"), note->substr(dash + 1)};
}

void Round::begin(Folder& staging, VersionId version) {
  if (read(staging, "")) return;
  for (const char* folder : {"tree", "taken", "done", "came", "left", "pulse"}) staging.make_folder(folder);
  leave_note(staging, "round", fmt::format("{}-{}", version, random_token(4)));
}

bool sign_in(Folder& folder, std::uint32_t rank) { return folder.make_folder(fmt::format("came/{}", rank)); }

bool has_signed_in(Folder folder, std::string_view path, std::uint32_t rank) {
  return folder.status(fmt::format("{}/came/{}", path, rank)).has_value();
}

std::optional<Round> find_finished(Meeting& meeting) {
  const std::string prefix = meeting.record_name("");
  for (const std::string& name : fresh_names(meeting.target, "")) {
    auto round = name.starts_with(prefix) ? Round::read(meeting.target, name) : std::nullopt;
    if (!round) continue;
    auto left = attempt([&] { return meeting.target.status(fmt::format("{}/left/{}", name, meeting.rank)); });
    if (left.ok() && !left.value()) return round;
  }
  return std::nullopt;
}

bool is_late(Meeting& meeting, const Round& round, bool joined) {
  const std::string name = meeting.record_name(round.name);
  Folder record = meeting.target.below(name);
  const Millis age = age_of(record, "left");
  const auto begun_anew = [&] {
    return Round::read(meeting.target, meeting.staging_name()) || !Round::read(meeting.target, name);
  };
  const bool died_in_it = !joined && has_signed_in(meeting.target, name, meeting.rank);
  if (poll_for(died_in_it || age > arrival_grace ? arrival_grace : 0ms, begun_anew)) return false;
  if (const Status overtaken = read_failure(record); !overtaken.ok()) raise(overtaken);
  if (died_in_it) {
    fail(Errc::refused,
         "an earlier process of this rank died in a restore of {} that has since ended, and nothing shows "
         "whether the other ranks are at work there; to restore it again, raise --attempt for all ranks",
         meeting.target.show(""));
  }
  if (age > std::max(meeting.deadline, arrival_grace)) {
    fail(Errc::refused,
         "this job's other ranks restored {} {} ago, which is past the deadline, and may have changed it "
         "since; to "
         "restore it again, raise --attempt for all ranks",
         meeting.target.show(""), format_duration(std::chrono::floor<std::chrono::seconds>(age)));
  }
  return true;
}

bool was_late(Meeting& meeting, const Round& round, bool joined) {
  if (!is_late(meeting, round, joined)) return false;
  Folder record = meeting.target.below(meeting.record_name(round.name));
  sign_in(record, meeting.rank);
  return true;
}

bool withdraw_staging(Meeting& meeting) {
  int error = 0;
  try_while_writable(meeting.target, [&] {
    error = unlinkat(meeting.target.locate("").folder, meeting.staging_name().c_str(), AT_REMOVEDIR) == 0
                ? 0
                : errno;
    return error != EACCES;
  });
  return error == 0 || error == ENOENT;
}

// The target is complete, so nothing here may fail the restore.
void leave(Meeting& meeting, const Round& round) {
  const std::string name = meeting.record_name(round.name);
  (void)attempt([&] {
    Folder record = meeting.target.below(name);
    record.make_folder(fmt::format("left/{}", meeting.rank));
    const auto count = [&](const char* folder) { return fresh_names(record, folder).size(); };
    if (count("left") == meeting.ranks && unlinkat(record.locate("round").folder, "round", 0) == 0)
      return remove_record(meeting.target, name);
    // A rank that went on at once could begin another restore before the others have seen the end of this.
    poll_for(arrival_grace, [&] {
      if (!fresh_status(meeting.target, name)) return true;
      auto all_left = attempt([&] {
        const std::size_t came = count("came");
        return came != meeting.ranks && count("left") == came && Round::read(record, "");
      });
      return all_left.ok() && all_left.value();
    });
  });
}

void outdate_records(Meeting& meeting) {
  for (const std::string& name : meeting.target.names_in("")) {
    if (!name.starts_with(record_prefix)) continue;
    // Another user's is left to that user.
    (void)attempt([&] {
      Folder record = meeting.target.below(name);
      if (name.starts_with(meeting.record_name("")) || !Round::read(record, "") ||
          age_of(record, "left") > meeting.deadline) {
        meeting.target.remove(name);
      } else if (!name.starts_with(std::string(record_prefix) + meeting.launch)) {
        leave_failure(record, {Errc::refused, "another restore into the same folder has begun"});
      }
    });
  }
}

void outdate_own_records(Meeting& meeting, Time changed) {
  constexpr std::int64_t clocks_differ_s = 2;
  for (const std::string& name : fresh_names(meeting.target, "")) {
    if (!name.starts_with(std::string(record_prefix) + meeting.launch)) continue;
    // Its last rank may remove it meanwhile.
    (void)attempt([&] {
      Folder record = meeting.target.below(name);
      const auto begun = record.status("round");
      if (begun && changed.seconds + clocks_differ_s >= begun->st_ctim.tv_sec)
        leave_failure(
            record, {Errc::refused, "another restore of this job has since replaced what this one brought"});
    });
  }
}

}  // namespace cairn::files
