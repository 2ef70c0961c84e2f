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
  /// Whether other repairs give way, as ranks wait for a version under which nodes have died. Each link puts
  /// checkpoints first, but a gatherer cannot see that they need its sources.
  bool yields() const { return yields_; }
  /// Adds them to those that await repair.
  void describe(const OpenVersions& versions, Health& health) const;

 private:
  struct Watch {
    std::uint64_t groups = 0;     ///< As in the map's stamp, when its shards were last in their places.
    std::uint64_t upheavals = 0;  ///< As of the last round. 0 before the first.
    bool due = false;
    std::vector<TaskScheduler::Handle> round;
    Millis retry_at{0};
    std::vector<TaskScheduler::Handle> rush;
    std::uint64_t rushed_at = 0;  ///< In upheavals.
    std::vector<NodeId> gone;     ///< Those that were down then.
    Millis struck{0};             ///< When the first node died under it.
    Millis pressed_until{0};      ///< For as long as its ranks have been storing ever since.
    /// By group and slot, who held those that have changed hands since `groups`.
    std::map<std::pair<std::size_t, std::size_t>, NodeId> old_holders;
  };

  /// After deaths, gives stripes their margin back while the ranks still write, and at their priority.
  void note_deaths(const OpenVersion& version, Watch& watch);
  void note_old_holders();
  /// Whether it lacks only shards that full nodes never had. A writer still has those, or did without one.
  bool mended(const OpenVersion& version, const Watch& watch, Holding holding) const;
  void collect(OpenVersion& version, Watch& watch);

  CoordinatorState& state_;
  std::map<TxnId, Watch> watches_;
  std::vector<Group> groups_;  ///< As last seen, with their stamp.
  std::optional<std::uint64_t> groups_stamp_;
  bool yields_ = false;
};

}  // namespace cairn::commit
