// How a node finds the coordinator, or hosts the real one. Stands for node::CoordinatorHost, node::TermHost
// and node::found_catalog.
#pragma once

#include "commit/coordinator.hpp"
#include "sim/world.hpp"

namespace cairn::sim {

using Announcement = commit::Announce;

class CoordinatorHost {
 public:
  /// With the incarnation that answered.
  using Reply = std::function<void(const commit::Answer&, Incarnation)>;

  CoordinatorHost(World& world, Node& node) : world_(world), node_(node) {}

  void tick();
  /// The catalog has given this node a term, or ended it.
  void hold(const catalog::Claim& claim);
  void vacate();
  /// Resigns if another member could take over, and says whether it did.
  bool hand_over();
  /// The same, and it will not take the role again.
  bool step_down();
  /// `life` is the sender's.
  void receive(commit::Batch batch, std::uint32_t life);
  void disconnected(NodeId from, BootId boot);
  void ask(commit::Ask question, Process& asker, Reply reply);

  /// Null unless it holds a term, or believes so.
  const commit::Coordinator* coordinator() const { return held_ ? held_->coordinator.get() : nullptr; }

 private:
  /// From the claim to the end of the term.
  struct Held {
    catalog::Claim claim;
    std::optional<commit::Ledger> ledger;
    std::unique_ptr<commit::Coordinator> coordinator;

    std::map<NodeId, commit::SessionMark> links;
    std::map<commit::Ticket, std::pair<Process*, Reply>> askers;
    commit::Ticket last_ticket = 0;
    bool step_due = false;

    Millis clock{0};  ///< As the coordinator counts it.
    Millis flushed{0};
    Oracle::Heard heard;
  };

  /// Runs the action unless the term has ended.
  void later(Millis delay, Schedule::Action action);
  void found();
  void serve(bool cold_start);
  void resign(const char* why);

  void pass(Millis last);
  void step_soon();
  void step();
  void flush(std::vector<catalog::Change> changes, Schedule::Action done);

  World& world_;
  Node& node_;
  std::optional<Held> held_;
  std::uint64_t holds_ = 0;
};

}  // namespace cairn::sim
