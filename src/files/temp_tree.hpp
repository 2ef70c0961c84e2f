// The folder inside a restore's target in which the tree is built. While it exists, the target is incomplete.
//
// It is also where the ranks meet. The work is divided into shares, and whoever creates a share's name in
// `taken` does it. Whoever finds all shares in `done` moves the tree into place, and makes the staging folder
// the meeting's record.
#pragma once

#include <atomic>

#include "files/meeting.hpp"

namespace cairn::files {

class TempTree {
 public:
  /// Creates the meeting's staging folder, or joins the ranks that have, or finds that they have finished.
  /// There is one share, or one for each rank. `prepare` runs before each try, unless the rank is late.
  TempTree(Meeting meeting, std::uint32_t shares, VersionId wanted, const std::function<void()>& prepare);

  /// What the first rank wanted, which may have been the newest a moment earlier.
  VersionId version() const { return round_.version; }

  /// Where the tree is built.
  Folder tree() { return own_->below("tree"); }
  /// A way to the target that a later restore cuts before it moves anything. Whatever this one takes out of
  /// the target goes that way, so it takes nothing of the later one's, however long it was held up.
  Place way_to_target() { return {own_->locate("").folder, "tree/../.."}; }
  /// Before anything is replaced or moved aside, with the latest change time of those things.
  void displace(Time changed) { outdate_own_records(meeting_, changed); }
  /// Tells the waiting ranks that work goes on. Safe on any thread.
  void pulse();

  struct Duties {
    std::function<void(std::uint32_t share)> fill;
    std::function<void()> place;   ///< Moves the tree into the target.
    std::function<void()> finish;  ///< Follows that, once the target no longer looks incomplete.
  };
  /// Does this rank's share, and those of ranks that do not come. Returns when the target is complete. Throws
  /// if any rank fails, and Unavailable if none makes progress for the deadline.
  void take_part(const Duties& duties);

 private:
  bool arrive(VersionId wanted, const std::function<void()>& prepare);
  bool join(VersionId wanted);
  void supersede_others();
  bool ended();
  bool take(const std::string& duty);
  void do_share(std::uint32_t share, const Duties& duties);
  void cover_for_absent(const Duties& duties);
  void finish_if_last(const Duties& duties);
  void wait(const Duties& duties);
  std::string unfinished_shares();

  Meeting meeting_;
  Folder& target_ = meeting_.target;
  const std::uint32_t shares_;
  const std::string name_ = meeting_.staging_name();
  std::optional<Folder> own_;  ///< Empty for a rank that came after the end.
  Round round_;
  std::atomic<Instant> next_pulse_;
  std::uint64_t inode_ = 0;
};

/// For one of several ranks with shares. Throws what would keep it from taking part, but does not join.
/// Returns whether it has come after the end, and so will write nothing.
bool check_may_join(Meeting meeting, VersionId wanted);

/// For a rank with no share. Returns once the others have restored the target, which may not exist at first.
/// Throws as take_part does.
void await_restore(const std::function<std::optional<Meeting>()>& find_target, Millis deadline);

}  // namespace cairn::files
