// The folder inside a restore's target in which the tree is built. While it exists, the target is incomplete.
//
// Each rank does its share, and notes that in `done`. Whoever finds all shares there moves the tree into
// place, and renames the staging folder. That is the record, and no rank takes anything else for success. The
// last rank to see it removes it.
#pragma once

#include <atomic>

#include "files/meeting.hpp"

namespace cairn::files {

class TempTree {
 public:
  /// Creates the meeting's staging folder, unless another rank has. There is a share for each rank, or one
  /// for the first.
  TempTree(Meeting meeting, std::uint32_t shares);

  /// Where the tree is built.
  Folder tree() { return own_.below("tree"); }
  /// A way to the target that a later restore cuts before it moves anything. Whatever this one takes out of
  /// the target goes that way, so it takes nothing of the later one's, however long it was held up.
  Place way_to_target() { return {own_.locate("").folder, "tree/../.."}; }
  /// Tells the waiting ranks that work goes on. Safe on any thread.
  void pulse();

  struct Duties {
    std::function<void()> check;   ///< If it throws, the restore is called off, and leaves no mark.
    std::function<void()> fill;    ///< Does this rank's share.
    std::function<void()> place;   ///< Moves the tree into the target.
    std::function<void()> finish;  ///< Follows that, once the target no longer looks incomplete.
  };
  /// Returns when the target is complete. Throws if any rank fails, and Unavailable if none makes progress
  /// for the deadline.
  void take_part(const Duties& duties);

 private:
  void check_or_call_off(const Duties& duties);
  void supersede_others();
  void finish_if_last(const Duties& duties);
  std::string unfinished_work();

  Meeting meeting_;
  Folder& target_ = meeting_.target;
  const std::uint32_t shares_;
  const std::string name_ = meeting_.staging_name();
  Folder own_;
  std::atomic<Instant> next_pulse_;
};

/// For a rank with no share. Returns once the first has restored the target. Throws as take_part does.
void await_restore(Meeting meeting);

}  // namespace cairn::files
