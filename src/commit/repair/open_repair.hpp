// Repairs versions that are not yet about to commit. They have no index to go by, so every node repairs the
// segments that it knows of from its own shards. See journal/placing-anew.md.
#pragma once

#include "commit/versions/open_versions.hpp"

namespace cairn::commit {

class OpenRepair {
 public:
  explicit OpenRepair(CoordinatorState& state) : state_(state) {}

  void advance(OpenVersions& versions);
  /// Whether a repair has left all its shards with the holders of their slots, and nothing has happened
  /// since.
  bool in_place(TxnId txn) const;
  /// Whether nodes are at work on it, slow ones apart.
  bool under_way(TxnId txn) const;
  /// Adds them to those that await repair.
  void describe(const OpenVersions& versions, Health& health) const;

 private:
  struct Watch {
    std::uint64_t groups = 0;     ///< As in the map's stamp, when its shards were last in their places.
    std::uint64_t upheavals = 0;  ///< As of the last round. 0 before the first.
    bool due = false;
    std::vector<TaskScheduler::Handle> round;
    Millis retry_at{0};
  };

  void collect(OpenVersion& version, Watch& watch);

  CoordinatorState& state_;
  std::map<TxnId, Watch> watches_;
};

}  // namespace cairn::commit
