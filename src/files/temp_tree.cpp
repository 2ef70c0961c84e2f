#include "files/temp_tree.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <set>

#include "base/ids.hpp"
#include "base/units.hpp"
#include "client/tree/tree.hpp"

namespace cairn::files {
namespace {

constexpr int join_tries = 8;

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

void rename_in(Folder& folder, const std::string& from, const std::string& to) {
  const int top = folder.locate("").folder;
  folder.check(renameat(top, from.c_str(), top, to.c_str()), "rename", from);
}

[[noreturn]] void fail_at_deadline(Millis deadline, std::string_view work) {
  fail(Errc::unavailable, "the deadline of {} passed with no progress on {}", format_duration(deadline),
       work);
}

/// Leaves a failure for all ranks if the round is an earlier restore's, and has another version.
void end_if_outdated(Folder& staging, const Round& round, VersionId wanted, bool came_before,
                     Millis deadline) {
  if (round.version == wanted || (!came_before && age_of(staging, "pulse") <= deadline)) return;
  leave_failure(
      staging,
      failure(Errc::refused, "an earlier restore under this token had begun with version {}", round.version));
}

void check_not_failed(const Folder& staging) {
  if (const Status failed = read_failure(staging); !failed.ok())
    fail(Errc::aborted, "this attempt of the job has failed ({}); raise --attempt to try again",
         failed.message);
}

}  // namespace

bool check_may_join(Meeting meeting, VersionId wanted) {
  bool late = false;
  const auto checked = attempt([&] {
    const auto finished = find_finished(meeting);
    late = finished && is_late(meeting, *finished);
    if (late) return;
    const std::string name = meeting.staging_name();
    const auto round = Round::read(meeting.target, name);
    if (!round) return;
    Folder staging = meeting.target.below(name);
    end_if_outdated(staging, *round, wanted, has_signed_in(meeting.target, name, meeting.rank),
                    meeting.deadline);
    check_not_failed(staging);
  });
  // The other ranks may finish just as this one looks.
  if (!checked.ok() && checked.code() != Errc::io) raise(checked.failure());
  return late;
}

TempTree::TempTree(Meeting meeting, std::uint32_t shares, VersionId wanted,
                   const std::function<void()>& prepare)
    : meeting_(std::move(meeting)), shares_(shares) {
  // The other ranks may finish just as this one looks at the target or joins them.
  for (int tries = 1;; ++tries) {
    auto arrived = attempt([&] { return arrive(wanted, prepare); });
    if (arrived.ok() && arrived.value()) return;
    if (tries == join_tries && arrived.ok()) fail(Errc::io, "{} keeps changing", target_.show(name_));
    if (!arrived.ok() && (shares_ == 1 || tries == join_tries ||
                          (arrived.code() != Errc::io && (tries > 1 || !find_finished(meeting_)))))
      raise(arrived.failure());
  }
}

bool TempTree::arrive(VersionId wanted, const std::function<void()>& prepare) {
  own_.reset();
  // The only rank with a share is never late.
  if (const auto finished = shares_ > 1 ? find_finished(meeting_) : std::nullopt;
      finished && was_late(meeting_, *finished, finished->name == round_.name)) {
    round_ = *finished;
    return true;
  }
  prepare();
  if (shares_ == 1 && target_.status(name_)) rename_in(target_, name_, name_ + random_token(4));
  return join(wanted);
}

bool TempTree::join(VersionId wanted) {
  target_.make_folder(name_);
  own_.emplace(target_.below(name_));
  inode_ = own_->status("").value().st_ino;
  if (!Round::read(*own_, "")) {
    // The name is free again once a round has ended. Another rank that has begun a new one keeps the folder.
    if (shares_ > 1 && find_finished(meeting_) && withdraw_staging(meeting_)) return false;
    Round::begin(*own_, wanted);
  }
  const auto round = Round::read(*own_, "");
  if (!round) return false;
  const bool again = round_.name == round->name;
  round_ = *round;
  end_if_outdated(*own_, round_, wanted, !sign_in(*own_, meeting_.rank) && !again, meeting_.deadline);
  touch(*own_, "pulse");
  return true;
}

// An earlier restore's files may fill the disk. Its folder stays until this one is complete.
void TempTree::supersede_others() {
  outdate_records(meeting_);
  for (const std::string& name : fresh_names(target_, "")) {
    if (!name.starts_with(staging_prefix) || name == name_) continue;
    auto other = attempt([&] { return target_.below(name); });
    if (!other.ok()) continue;
    leave_failure(other.value(), {Errc::refused, "another restore into the same folder has begun"});
    // It looks for that note after its last move, so it cannot succeed with what is left of its tree.
    if (read_failure(other.value()).ok()) continue;
    // It may still be adding to its tree, which a rename takes away all the same.
    (void)attempt([&] { rename_in(other.value(), "tree", "dropped"); });
    for (const char* tree : {"dropped", "tree"}) other.value().remove(tree);
  }
}

bool TempTree::ended() {
  const auto about = fresh_status(target_, name_);
  return !about || about->st_ino != inode_;
}

void TempTree::pulse() {
  const Instant now = Clock::now();
  if (now < next_pulse_.load()) return;
  next_pulse_ = now + std::min<Millis>(meeting_.deadline / 4, 5s);
  touch(*own_, "pulse");
}

bool TempTree::take(const std::string& duty) {
  auto made = attempt([&] { return own_->make_folder(files::join("taken", duty)); });
  return !ended() && made.value();
}

void TempTree::do_share(std::uint32_t share, const Duties& duties) {
  if (!take(std::to_string(share))) return;
  pulse();
  if (take("supersede")) supersede_others();
  duties.fill(share);
  own_->make_folder(files::join("done", std::to_string(share)));
  finish_if_last(duties);
}

void TempTree::cover_for_absent(const Duties& duties) {
  auto names = attempt([&] { return own_->names_in("taken"); });
  if (ended()) return;
  const std::set<std::string> taken(names.value().begin(), names.value().end());
  for (std::uint32_t step = 1; step < shares_; ++step) {
    const std::uint32_t share = (meeting_.rank + step) % shares_;
    if (!taken.contains(std::to_string(share))) do_share(share, duties);
  }
}

void TempTree::finish_if_last(const Duties& duties) {
  auto done = attempt([&] { return own_->names_in("done").size(); });
  if (ended() || done.value() < shares_ || !take("place")) return;
  const auto require_unbroken = [this] {
    if (const Status failed = read_failure(*own_); !failed.ok()) raise(failed);
  };
  require_unbroken();
  duties.place();
  require_unbroken();
  // What began later is still at work. Anything else that has such a name would keep the target incomplete.
  for (const std::string& name : target_.names_in("")) {
    if (!name.starts_with(staging_prefix) || name == name_) continue;
    if (Round::read(target_, name) && read_failure(target_, name).ok())
      fail(Errc::refused, "another restore into the same folder has begun");
    const std::string aside = std::string(record_prefix) + random_token(8);
    rename_in(target_, name, aside);
    target_.remove(aside);
  }
  own_->remove("tree");
  touch(*own_, "left");
  rename_in(target_, name_, meeting_.record_name(round_.name));
  duties.finish();
}

std::string TempTree::unfinished_shares() {
  std::string list;
  for (std::uint32_t share = 0; share < shares_ && list.size() < 100; ++share) {
    if (!own_->status(files::join("done", std::to_string(share))))
      list += fmt::format("{}{}", list.empty() ? "" : ", ", share);
  }
  return list.empty() ? "moving the tree into place" : "the share of rank " + list;
}

void TempTree::wait(const Duties& duties) {
  const auto over = [this] {
    if (ended()) return true;
    if (const Status failed = read_failure(*own_); !failed.ok()) raise(failed);
    return false;
  };
  if (!poll_for(std::min(arrival_grace, meeting_.deadline), over)) cover_for_absent(duties);
  Stillness stillness;
  poll_for(Millis::max(), [&] { return over() || stillness.of(target_, name_) > meeting_.deadline; });
  finish_if_last(duties);
  if (!ended()) fail_at_deadline(meeting_.deadline, unfinished_shares());
  if (!Round::read(target_, meeting_.record_name(round_.name)))
    fail(Errc::refused, "another restore has taken the folder over, or {} was removed", target_.show(name_));
}

void TempTree::take_part(const Duties& duties) {
  if (!own_) return leave(meeting_, round_);
  check_not_failed(*own_);
  try {
    do_share(meeting_.rank % shares_, duties);
    wait(duties);
  } catch (...) {
    leave_failure(*own_, current_failure());
    // The first failure is the cause of the rest.
    const Status first = read_failure(*own_);
    const Status why = first.ok() ? current_failure() : first;
    if (ended()) raise(why);
    fail(why.code, "{}\n{} is incomplete, and holds {} until a restore succeeds", why.message,
         target_.show(""), name_);
  }
  leave(meeting_, round_);
}

void await_restore(const std::function<std::optional<Meeting>()>& find_target, Millis deadline) {
  const Instant trusts_failures =
      after(arrival_grace);  // One that is there at first may be an earlier try's.
  Stillness stillness;
  const Instant target_due = after(deadline);
  std::optional<Round> round;
  poll_for(Millis::max(), [&] {
    std::optional<Meeting> meeting = find_target();
    if (!meeting) return Clock::now() >= target_due;
    round = find_finished(*meeting);
    auto ours = attempt([&] { return round && was_late(*meeting, *round); });
    if (ours.code() != Errc::io && ours.value()) {
      leave(*meeting, *round);
      return true;
    }
    round.reset();
    const Status failed = read_failure(meeting->target, meeting->staging_name());
    if (!failed.ok() && Clock::now() >= trusts_failures) raise(failed);
    return stillness.of(meeting->target, meeting->staging_name()) > deadline;
  });
  if (!round) fail_at_deadline(deadline, "the restore by this host's first rank");
}

}  // namespace cairn::files
