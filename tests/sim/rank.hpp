// One process of a job, with its parties and its home node. Stands for client::Home.
#pragma once

#include "base/node_search.hpp"
#include "sim/world.hpp"

namespace cairn::sim {

class Rank {
 public:
  struct Party {
    commit::Report report;
    std::optional<commit::Verdict> verdict;
    Term admitted_in = 0;
    bool home_has_keys = false;
    bool changed = false;
    Millis sent{0};
    Schedule::Action advance;  ///< Runs on news and on each tick. It may leave.

    bool decided() const { return verdict && verdict->final(); }
  };

  explicit Rank(World& world);

  Party& join(commit::Report report, Schedule::Action advance);
  void leave(Party& party);
  void send(Party& party);
  void send(const Party& party, const Keys& keys);
  /// With `loudly`, its connections close.
  void die(bool loudly);

  void hear(std::uint64_t stay, const commit::VerdictNotice& notice);
  void broken(std::uint64_t stay);

  /// Where that search goes after `failed`.
  NodeId next_in(NodeSearch& search, NodeId failed);

  NodeId home() const { return home_; }
  const commit::ClusterMap& map() const { return map_; }
  std::uint64_t stay() const { return stay_; }
  /// When a home last said that it was in touch with a coordinator.
  Millis in_touch() const { return in_touch_; }

  const std::uint64_t number;
  Process process;
  std::optional<NodeId> contact;  ///< The node that answered its last query, and gets the next.

 private:
  void tick();
  void move();
  void close(NodeId home, std::uint64_t stay);

  World& world_;
  std::map<commit::PartyId, Party> parties_;
  commit::ClusterMap map_;
  commit::Date date_;
  NodeId home_;
  std::uint64_t stay_ = 0;
  NodeSearch search_;
  std::optional<Millis> unanswered_;
  Millis in_touch_{0};
  Millis moved_{0};
};

}  // namespace cairn::sim
