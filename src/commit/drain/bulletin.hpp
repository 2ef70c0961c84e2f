// Tells the archive of each commit and fence at once, long before the log has it. Nothing waits for that. So
// a catalog that was put back on every disk finds out, and a recovery knows what it has lost.
#pragma once

#include "commit/core/state.hpp"

namespace cairn::commit {

class Bulletin {
 public:
  static constexpr std::size_t most_fences = 128;

  explicit Bulletin(CoordinatorState& state) : state_(state) {}

  /// Call it only while the archive is known to be the cluster's, and not ahead of the catalog.
  void advance();
  /// How many of the run's unpersisted versions have a mark that it has yet to tell of.
  std::size_t unwritten_marks(const std::string& run) const;

 private:
  LogPayload compose() const;

  CoordinatorState& state_;
  std::array<std::uint64_t, 4> looked_at_{};  ///< Counts of the ledger's, of which any news changes one.
  LogPayload sent_;
  std::vector<Record> written_;  ///< The places of the last that arrived.
  TaskScheduler::Handle task_;
  Millis retry_at_{0};
  NodeId sender_ = state_.settings.self;
};

}  // namespace cairn::commit
