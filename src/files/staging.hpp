// The folder inside a restore's target in which the tree is built. While it exists, the target is incomplete.
//
// It is also where the ranks meet. The work is divided into one share for each rank, and whoever creates a
// share's name in `taken` does it. Whoever finds all shares in `done` moves the tree into place, and then
// removes the staging folder.
#pragma once

#include <cairn/types.hpp>

#include <atomic>
#include <functional>

#include "base/clock.hpp"
#include "base/result.hpp"
#include "files/folder.hpp"

namespace cairn::files {

class Staging {
 public:
  /// Creates the staging folder of the job's attempt, or joins the ranks that have. `prepare` runs before
  /// each try.
  Staging(Folder target, const Participant& me, VersionId wanted, Millis deadline,
          const std::function<void()>& prepare);

  /// What the first rank wanted, which may have been the newest a moment earlier.
  VersionId version() const { return version_; }

  /// Whether the target is free of this attempt's staging folder, which a late rank may have created anew.
  bool gone() { return !target_.status(name_); }
  /// Waits for that, but no longer than the deadline.
  void wait_until_gone();

  /// Where the tree is built.
  Folder tree() { return own_->below("tree"); }
  /// Tells the waiting ranks that work goes on. Safe on any thread.
  void pulse();

  struct Duties {
    std::function<void(std::uint32_t share)> fill;
    std::function<void()> place;  ///< Moves the tree into the target.
  };
  /// Does this rank's share, and those of ranks that do not come. Returns when the target is complete. Throws
  /// if any rank fails, and Unavailable if none makes progress for the deadline.
  void take_part(const Duties& duties);

 private:
  void join(VersionId wanted);
  void supersede_others();
  bool ended();
  bool take(const std::string& duty);
  void do_share(std::uint32_t share, const Duties& duties);
  void cover_for_absent(const Duties& duties);
  void finish_if_last(const Duties& duties);
  void wait(const Duties& duties);
  std::string unfinished_shares();

  Folder target_;
  const Participant me_;
  const Millis deadline_;
  const std::string name_;
  std::optional<Folder> own_;
  Descriptor pulse_;
  std::atomic<Instant> next_pulse_;
  std::uint64_t inode_ = 0;
  std::string leftover_;  ///< Its name once the restore has ended.
  VersionId version_ = 0;
};

}  // namespace cairn::files
