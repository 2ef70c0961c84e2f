// Keeps room for the runs that ask for little, so that they do not wait for a large one's drain.
//
// Half of the buffer is divided equally among the users, and then among each one's active runs. What one does
// not need goes to the others.
//
// A run is modest if its share covers its unpersisted versions and its next one. It then has room kept for
// two versions, and is served first. The largest user's largest run never is, so a lone one has the buffer as
// if this rule did not exist.
#pragma once

#include "commit/room/room.hpp"

namespace cairn::commit {

class FairShares {
 public:
  /// The run that is `asking` counts as active.
  FairShares(const Ledger& ledger, const OpenVersions& versions, const Room& room,
             const std::string* asking = nullptr);

  bool modest(std::string_view run) const { return modest_.contains(run); }
  /// Whether runs that are not modest will give room back with no help from their writers.
  bool large_ones_drain() const { return large_ones_drain_; }
  /// For a run's first version no room can have been kept, so modest runs may overdraw by this much together.
  /// It comes out of the part of the nodes' reserve that absorbs overshoots.
  std::uint64_t overdraft() const { return overdraft_; }
  std::uint64_t free_with_overdraft(const Room& room) const;
  std::uint64_t kept_from(std::string_view run) const;
  /// What the run may take ahead of others, out of room that is `free`.
  std::uint64_t offer(std::string_view run, std::uint64_t free) const;
  void note_grant(std::string_view run, std::uint64_t bytes);

 private:
  struct Share {
    std::uint64_t left = 0;  ///< Beyond what it holds.
    std::uint64_t kept = 0;  ///< The part of that which others may not take.
  };

  std::map<std::string_view, Share> modest_;
  std::uint64_t kept_ = 0;
  std::uint64_t held_ = 0;  ///< By modest runs.
  std::uint64_t overdraft_;
  bool large_ones_drain_ = false;
};

}  // namespace cairn::commit
