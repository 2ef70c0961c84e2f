#include "posix/probation.hpp"

#include <fcntl.h>

#include <algorithm>
#include <numeric>

#include "base/text.hpp"
#include "posix/job.hpp"

namespace cairn::posix {
namespace {

bool is_digit(char letter) { return letter >= '0' && letter <= '9'; }

/// What the names of one file in each checkpoint share.
std::string kind_of(std::string_view name) {
  std::string kind(name);
  std::erase_if(kind, [](char letter) { return is_digit(letter) || letter == '.'; });
  return '/' + kind;
}

std::string digits_of(std::string name) {
  std::erase_if(name, std::not_fn(is_digit));
  return name;
}

}  // namespace

bool sets_aside(std::string_view from, std::string_view to) {
  const std::string kind = kind_of(from);
  auto next = kind.begin();
  for (const char letter : kind_of(to)) next += next != kind.end() && *next == letter ? 1 : 0;
  return next == kind.end();
}

void Probation::fail_halved(const std::string& step) const {
  fail(Errc::refused,
       "{} after the first commit, and seems to be part of that checkpoint. If so, name its last step with "
       "--end, or give --writers all if ranks take turns. If the next begins so, give --writers any{}",
       step, job_.committed.doubt(*job_.committed.last()));
}

// Names that differ in one letter, as chkA and chkB do, take turns.
bool Probation::is_known(const std::string& kind) const {
  return std::ranges::any_of(kinds_, [&](const std::string& known) {
    return known.size() == kind.size() && std::inner_product(known.begin(), known.end(), kind.begin(), 0,
                                                             std::plus(), std::not_equal_to()) <= 1;
  });
}

bool Probation::resumes() {
  if (stage_ != Stage::after_commit || was_prompt_) return false;
  const bool follows = job_.barriers <= job_.committed_at.barriers + 1;
  was_prompt_ = follows && Clock::now() - job_.committed_at.time < straight_after;
  return follows;
}

// On several ranks, the commit would have waited for this step. Only --writers says that it may be left out.
bool Probation::precedes_barrier() const {
  return stage_ == Stage::after_commit && job_.has_one_writer && job_.settings.writers == Writers::unsaid &&
         job_.barriers == job_.committed_at.barriers &&
         Clock::now() - job_.committed_at.time < straight_after;
}

// A rank may wait long for its turn or its data, so other than for a file that it writes anew, time counts
// little unless a meeting has shown that all were idle.
bool Probation::begins_again(const std::string& name, int flags) const {
  const auto top = matched_part(job_.settings.match.front(), name);
  const auto closed = top ? closed_.find(kind_of(*top)) : closed_.end();
  if (closed == closed_.end() || (flags & O_APPEND) != 0) return false;
  const bool rewrites = written_.contains(name);
  if (!rewrites && closed->second == *top) return false;
  const auto idle = Clock::now() - busy_.time;
  if (rewrites && (flags & O_TRUNC) != 0 && (job_.settings.end == End::close || idle > straight_after))
    return true;
  return have_computed_ || idle > (job_.has_one_writer ? Millis(10s) : Millis(10min));
}

void Probation::check_has_sign(const std::string& name) const {
  if (has_sign(job_)) return;
  fail(Errc::refused, "{} seems to begin a second checkpoint, but the sign that --end names has not come; {}",
       quote(name),
       job_.settings.end == End::close
           ? "--end close is for MPI_File_close by all ranks, so give --end the name of the file that is "
             "closed last"
           : "correct --end, or put first a --match for a file that each checkpoint has once");
}

void Probation::note_opening(const std::string& name, int flags) {
  if (stage_ == Stage::passed) return;
  const std::string kind = kind_of(name);
  if (stage_ == Stage::before_commit) {
    if (kinds_.empty()) first_kind_ = kind;
    kinds_.insert(kind);
    if (begins_again(name, flags)) check_has_sign(name);
    return;
  }
  if (resumes() && (!is_known(kind) || (precedes_barrier() && name != sign_))) {
    stray_ = name;
    if (*was_prompt_ && !digits_of(name).empty() && digits_of(name) == digits_of(sign_))
      fail_halved(quote(name) + " comes");
  } else if (!stray_.empty() && kind == first_kind_ && !has_sign(job_)) {
    fail_halved(quote(stray_) + " comes");
  }
}

void Probation::note_side_file(const std::string& name) {
  if (awaits_commit()) side_kinds_.insert(kind_of(name));
  if (precedes_barrier() && !side_kinds_.contains(kind_of(name))) fail_halved(quote(name) + " changes");
}

void Probation::note_close(const std::string& name) {
  busy_ = {.barriers = job_.barriers};
  have_computed_ = false;
  if (const auto top = matched_part(job_.settings.match.front(), name); top && awaits_commit()) {
    closed_[kind_of(*top)] = *top;
    written_.insert(name);
  }
}

void Probation::note_sign(const std::string& name) {
  if (stage_ == Stage::before_commit) kinds_.insert(kind_of(sign_ = name));
  if (stage_ != Stage::after_commit) return;
  resumes();
  // Under any other --end, each of a checkpoint's files may give a sign.
  const bool has_one_name = name == job_.settings.end_pattern;
  const bool has_files = job_.signs.opened > 0 || job_.settings.end == End::rename;
  // With no barrier between, only --writers can say that the numbers in two names are not those of two parts.
  const bool may_be_part = job_.has_one_writer && job_.settings.writers == Writers::unsaid &&
                           job_.barriers == job_.committed_at.barriers && name != sign_;
  if (*was_prompt_ && has_files && !has_one_name && (may_be_part || !is_known(kind_of(name))))
    fail_halved(quote(name) + " comes");
  stray_.clear();
}

void Probation::note_renaming(const std::string& from, const std::string& to) {
  // A sign from one of the checkpoint's own files may come before they all have their last names.
  const bool may_be_last_name = precedes_barrier() && job_.names.matches(sign_);
  if (!resumes() || (sets_aside(from, to) && !may_be_last_name)) return;
  stray_ = to;
  if (*was_prompt_) fail_halved(fmt::format("{} becomes {}", quote(from), quote(to)));
}

void Probation::note_deletion(const std::string& name, bool is_new, bool is_empty_and_saved) {
  if (name == stray_) stray_.clear();
  if (const auto top = matched_part(job_.settings.match.front(), name);
      is_new && top && closed_.contains(kind_of(*top))) {
    if (have_computed_ || Clock::now() - busy_.time > straight_after) check_has_sign(name);
    if (written_.erase(name) > 0 && written_.empty()) closed_.clear();  // It was only a probe of the folder.
  }
  // A program that makes room deletes the marker of a whole checkpoint first. Any other is a lock.
  if (is_empty_and_saved && !job_.names.is_end(name) && resumes() && *was_prompt_)
    fail_halved(quote(name) + " is deleted");
}

void Probation::note_meeting(const Moment& busy, bool is_last) {
  if (stage_ == Stage::passed) return;
  busy_ = busy;
  have_computed_ = job_.barriers >= busy.barriers + 3 && Clock::now() - busy.time > 1s;
  if (!stray_.empty() && *was_prompt_ && (is_last || have_computed_)) fail_halved(quote(stray_) + " comes");
}

void Probation::note_commit() {
  const bool is_first = stage_ == Stage::before_commit && job_.settings.writers != Writers::any;
  stage_ = is_first ? Stage::after_commit : Stage::passed;
  closed_.clear();
  written_.clear();
}

}  // namespace cairn::posix
