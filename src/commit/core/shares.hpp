// Finds the share of the writers' bytes with which each node ends when the others do. See journal/shares.md.
#pragma once

#include "commit/core/slow_nodes.hpp"

namespace cairn::commit {

class Shares {
 public:
  /// Call it with every heartbeat or so.
  void observe(const LiveFacts& nodes, Millis now);
  /// That node gets no share from now on, whatever its speed.
  void relieve(NodeId node);
  /// By node, as in NodeView. Empty until some node has had one.
  const std::vector<std::uint8_t>& reliefs() const { return reliefs_; }

 private:
  using Intakes = std::map<NodeId, Intake>;

  void judge(const Intakes& round);

  Intakes began_;  ///< As of the start of this round.
  Intakes last_;
  Millis last_at_{0};
  std::uint32_t rounds_ = 0;
  std::vector<double> shares_;
  std::vector<std::uint8_t> reliefs_;
  std::optional<NodeId> relieved_;
};

}  // namespace cairn::commit
