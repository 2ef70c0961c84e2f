#include "files/temp_tree.hpp"

#include <fcntl.h>
#include <unistd.h>

#include "base/units.hpp"

namespace cairn::files {
namespace {

/// For how long a rank waits until the others have seen the record too.
constexpr Millis leaving_grace = 2s;

/// For how long the pulse of a staging folder has stood still.
class Stillness {
 public:
  Millis of(const Folder& target, const std::string& staging) {
    // Opening it makes a network file system fetch its times anew.
    auto pulse = attempt([&] { return Folder(target).open(join(staging, "pulse"), O_RDONLY); });
    if (struct stat about{}; pulse.ok() && fstat(pulse.value().get(), &about) == 0) {
      const std::pair now(about.st_mtim.tv_sec, about.st_mtim.tv_nsec);
      if (std::exchange(last_, now) != now) since_ = Clock::now();
    }
    return std::chrono::floor<Millis>(Clock::now() - since_);
  }

 private:
  std::pair<time_t, long> last_;
  Instant since_ = Clock::now();
};

[[noreturn]] void fail_at_deadline(Millis deadline, std::string_view work) {
  fail(Errc::unavailable, "the deadline of {} passed with no progress on {}", format_duration(deadline),
       work);
}

Status overtaken() { return {Errc::refused, "another restore into the same folder has begun"}; }

void require_unbroken(const Folder& folder, std::string_view staging = "") {
  if (const Status failed = read_failure(folder, staging); !failed.ok()) raise(failed);
}

Folder staging_of(Meeting& meeting) {
  if (!meeting.in_folder) {
    meeting.target.make_folder(meeting.staging_name());
  } else if (!meeting.target.status(meeting.staging_name())) {
    raise(overtaken());
  }
  return meeting.target.below(meeting.staging_name());
}

// The outcome is settled, so nothing here may fail the restore.
void leave(Meeting& meeting, const std::string& name, Millis grace) {
  if (!meeting.ranks) return;
  (void)attempt([&] {
    Folder record = meeting.target.below(name);
    record.make_folder(fmt::format("left/{}", meeting.rank));
    if (fresh_names(record, "left").size() == meeting.ranks && record.make_folder("removing"))
      return remove_record(meeting.target, name);
    poll_for(grace, [&] { return !fresh_status(meeting.target, name); });
  });
}

/// The notice is there before the staging folder goes, so a rank that has made that anew is sure to see it.
void end_if_called_off(Meeting& meeting) {
  const std::string notice = meeting.notice_name();
  const Status why = fresh_status(meeting.target, notice) ? read_failure(meeting.target, notice) : Status{};
  if (why.ok()) return;
  (void)attempt([&] { discard(meeting.target, meeting.staging_name()); });  // Another rank may have.
  leave(meeting, notice, 0ms);
  raise(why);
}

/// Whether the record came before the pulse had stood still for the deadline. `begun` says that the staging
/// folder has been there.
bool await_record(Meeting& meeting, bool begun) {
  const std::string staging = meeting.staging_name();
  Stillness stillness;
  bool complete = false;
  poll_for(Millis::max(), [&] {
    const bool there = fresh_status(meeting.target, staging).has_value();
    complete = !there && meeting.target.status(meeting.record_name());
    if (complete) return true;
    end_if_called_off(meeting);
    if (std::exchange(begun, there) && !there) {
      fail(Errc::refused, "another restore has taken the folder over, or {} was removed",
           meeting.target.show(staging));
    }
    require_unbroken(meeting.target, staging);
    return stillness.of(meeting.target, staging) > meeting.deadline;
  });
  return complete;
}

}  // namespace

TempTree::TempTree(Meeting meeting, std::uint32_t shares)
    : meeting_(std::move(meeting)), shares_(shares), own_(staging_of(meeting_)) {
  for (const char* folder : {"tree", "came", "done", "left", "pulse"}) own_.make_folder(folder);
}

// Nothing is moved without this rank's share, so the target is as it was.
void TempTree::check_or_call_off(const Duties& duties) {
  const auto checked = attempt(duties.check);
  if (checked.ok()) return;
  (void)attempt([&] {
    target_.make_folder(meeting_.notice_name());
    Folder notice = target_.below(meeting_.notice_name());
    notice.make_folder("left");
    leave_failure(notice, checked.failure());
  });
  leave_failure(own_, checked.failure());
  (void)attempt([&] { discard(target_, name_); });  // Another rank may have.
  raise(checked.failure());
}

// An earlier restore's files may fill the disk. Its folder stays until this one is complete.
void TempTree::supersede_others() {
  for (const std::string& name : fresh_names(target_, "")) {
    // A rank that has yet to see its record must not take the target for its own.
    if (is_record_name(name)) target_.remove(name);
    if (!name.starts_with(staging_prefix) || name == name_) continue;
    auto other = attempt([&] { return target_.below(name); });
    if (!other.ok()) continue;
    leave_failure(other.value(), overtaken());
    // It looks for that note after its last move, so it cannot succeed with what is left of its tree.
    if (read_failure(other.value()).ok()) continue;
    // It may still be adding to its tree, which a rename takes away all the same.
    (void)attempt([&] { rename_in(other.value(), "tree", "dropped"); });
    for (const char* tree : {"dropped", "tree"}) other.value().remove(tree);
  }
}

void TempTree::pulse() {
  const Instant now = Clock::now();
  if (now < next_pulse_.load()) return;
  next_pulse_ = now + std::min<Millis>(meeting_.deadline / 4, 5s);
  touch(own_, "pulse");
}

void TempTree::finish_if_last(const Duties& duties) {
  if (fresh_names(own_, "done").size() < shares_ || !own_.make_folder("placing")) return;
  require_unbroken(own_);
  duties.place();
  require_unbroken(own_);
  // What began later is still at work. Anything else that has such a name would keep the target incomplete.
  for (const std::string& name : target_.names_in("")) {
    if (!name.starts_with(staging_prefix) || name == name_) continue;
    const auto about = target_.status(name);
    if (!about) continue;
    if (S_ISDIR(about->st_mode) && read_failure(target_, name).ok()) raise(overtaken());
    discard(target_, name);
  }
  own_.remove("tree");
  rename_in(target_, name_, meeting_.record_name());
  duties.finish();
}

std::string TempTree::unfinished_work() {
  std::string list;
  for (std::uint32_t share = 0; share < shares_ && list.size() < 100; ++share) {
    if (!own_.status(fmt::format("came/{}", share))) {
      return fmt::format(
          "the share of rank {}, which has not come to this folder. If it sees another, give --per host or "
          "rank",
          share);
    }
    if (!own_.status(fmt::format("done/{}", share)))
      list += fmt::format("{}{}", list.empty() ? "" : ", ", share);
  }
  return list.empty() ? "moving the tree into place" : "the share of rank " + list;
}

void TempTree::take_part(const Duties& duties) {
  end_if_called_off(meeting_);
  try {
    // A rank that was held up until its restore had failed must not end a later one.
    require_unbroken(own_);
    if (!own_.make_folder(fmt::format("came/{}", meeting_.rank)))
      fail(Errc::refused, "two processes restore as rank {}", meeting_.rank);
    pulse();
    check_or_call_off(duties);
    if (meeting_.rank == 0) supersede_others();
    duties.fill();
    own_.make_folder(fmt::format("done/{}", meeting_.rank));
    finish_if_last(duties);
    if (!await_record(meeting_, true)) fail_at_deadline(meeting_.deadline, unfinished_work());
  } catch (...) {
    end_if_called_off(meeting_);
    leave_failure(own_, current_failure());
    // The first failure is the cause of the rest.
    const Status first = read_failure(own_);
    const Status why = first.ok() ? current_failure() : first;
    if (!fresh_status(target_, name_)) raise(why);
    fail(why.code, "{}\n{} is incomplete, and holds {} until a restore succeeds", why.message,
         target_.show(""), name_);
  }
  leave(meeting_, meeting_.record_name(), leaving_grace);
}

void await_restore(Meeting meeting) {
  if (!await_record(meeting, false))
    fail_at_deadline(meeting.deadline, "the restore by this host's first rank");
  leave(meeting, meeting.record_name(), leaving_grace);
}

}  // namespace cairn::files
