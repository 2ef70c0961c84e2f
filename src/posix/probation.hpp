// A job's first checkpoint tests its flags. This reads names and clocks, so it guesses, and all that it may
// do is stop the job. See journal/exec-proofs.md.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/clock.hpp"

namespace cairn::posix {

struct Job;

/// A program that acts this soon has computed nothing in between.
constexpr Millis straight_after = 2s;

struct Moment {
  Instant time = Clock::now();
  std::uint64_t barriers = 0;  ///< As in Job.
};

/// Whether the first name is still there within the second, as in chk and chk.old, or they differ in numbers.
bool sets_aside(std::string_view from, std::string_view to);

/// Each rank has its own. The calls throw Refused if the end does not come, or has come too early.
class Probation {
 public:
  explicit Probation(Job& job) : job_(job) {}

  /// An earlier job has tested these flags.
  void waive() { stage_ = Stage::passed; }
  bool is_passed() const { return stage_ == Stage::passed; }
  bool awaits_commit() const { return stage_ == Stage::before_commit; }

  /// `flags` are those of open.
  void note_opening(const std::string& name, int flags);
  /// The rank is about to change a file that --also names.
  void note_side_file(const std::string& name);
  /// Of a file that this rank has written to.
  void note_close(const std::string& name);
  void note_sign(const std::string& name);
  /// Of a file of the job's last version.
  void note_renaming(const std::string& from, const std::string& to);
  void note_deletion(const std::string& name, bool is_new, bool is_empty_and_saved);
  /// When this rank last closed a file, or any rank before their last meeting.
  const Moment& busy() const { return busy_; }
  /// For a meeting that no sign precedes, with the latest that any rank was `busy`.
  void note_meeting(const Moment& busy, bool is_last);
  void note_commit();

 private:
  enum class Stage : std::uint8_t { before_commit, after_commit, passed };

  /// Whether this is the rank's first step since the commit, and at most one barrier has come between.
  bool resumes();
  bool precedes_barrier() const;
  bool is_known(const std::string& kind) const;
  bool begins_again(const std::string& name, int flags) const;
  void check_has_sign(const std::string& name) const;
  [[noreturn]] void fail_halved(const std::string& step) const;

  Job& job_;
  Stage stage_ = Stage::before_commit;
  std::set<std::string> kinds_;    ///< Of the names that this rank has made for the first checkpoint,
  std::string first_kind_;         ///< which it began with this one.
  std::set<std::string> written_;  ///< Those that the first --match names,
  std::map<std::string, std::string> closed_;  ///< and the last part that it matched, by kind.
  std::set<std::string> side_kinds_;  ///< Of the files of --also that it has changed before the commit.
  std::string sign_;
  Moment busy_;
  bool have_computed_ = false;      ///< All ranks, between then and their last meeting.
  std::optional<bool> was_prompt_;  ///< Whether it resumed straight after the commit, once it has.
  std::string stray_;  ///< The name that it resumed with, if that may be of the first checkpoint.
};

}  // namespace cairn::posix
