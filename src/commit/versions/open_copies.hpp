// Keeps a copy, on a few other nodes, of which ranks each open version has admitted. Without it, a writer
// that died with its home and the coordinator would look to the next coordinator like one that is yet to
// come. The bytes that each node has had go with it, or the loss of the coordinator's own disk would not
// show. So does the time that it has waited for ranks, or each failover would start its deadline again.
#pragma once

#include "commit/versions/open_versions.hpp"

namespace cairn::commit {

class OpenCopies {
 public:
  OpenCopies(CoordinatorState& state, OpenVersions& versions) : state_(state), versions_(versions) {}

  /// Takes in the copy that a node has kept.
  void hear(const Batch& batch);
  /// Brings the copies up to date. Call it after the decisions of a step.
  void tell();

 private:
  /// With what it had waited before this term.
  Waited waited(const OpenVersion& version) const;
  /// Aborts the versions whose deadline has passed only with that.
  void end_overdue();

  CoordinatorState& state_;
  OpenVersions& versions_;
  std::vector<NodeId> chosen_;
  std::uint64_t chosen_at_upheaval_ = 0;
  Millis bytes_told_at_{0};
  Millis waits_told_at_{0};
  std::map<TxnId, Waited> earlier_;
};

}  // namespace cairn::commit
