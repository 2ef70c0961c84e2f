// A large job's keys are gathered while its last ranks still write. Each round takes at least half of the
// ranks that are left, so the build itself has little to fetch. See journal/commit-at-scale.md.
#pragma once

#include "commit/core/state.hpp"
#include "commit/versions/rank_set.hpp"

namespace cairn::commit {

class KeyRounds {
 public:
  /// Starts a round if one is due. It takes only ranks that have finished, as their keys are final.
  void advance(CoordinatorState& state, const Record& version, const RankSet& ranks);
  /// Whether a round is under way. A failed one ends its series.
  bool busy();
  /// Starts the build, with the ranks that no round has taken. All must have keys. Null if no node is up.
  /// Unless rounds came before, it runs `elsewhere` than on the coordinator's node if so told.
  TaskScheduler::Handle build(CoordinatorState& state, const Record& version, const RankSet& ranks,
                              std::uint32_t nonces, bool elsewhere);
  /// Whatever follows begins a new series, with all ranks.
  void end() { rounds_ = 0; }

 private:
  /// With no ranks yet.
  BuildTask next_task(const CoordinatorState& state, const Record& version);

  std::uint32_t series_ = 0;
  std::uint32_t rounds_ = 0;         ///< That this series has begun.
  std::vector<std::uint32_t> left_;  ///< The ranks that those lack.
  NodeId leader_ = 0;                ///< It has what they have found.
  TaskScheduler::Handle round_;
  std::uint32_t failures_ = 0;
};

}  // namespace cairn::commit
