// A buffer node around the real Relay. Stands for node::RelayHost, OutcomeHandler and MapStore.
#pragma once

#include "commit/protocol/holding_set.hpp"
#include "commit/relay.hpp"
#include "sim/office.hpp"

namespace cairn::sim {

class Rank;

/// What so many rounds of a series have found: the keys, their holders, and whether boxes overlap.
using Gathered =
    std::map<std::pair<commit::Series, std::uint32_t>, std::tuple<Index, commit::HoldingSet, bool>>;

class Node {
 public:
  Node(World& world, NodeId self) : id(self), catalog(world.catalog, process), world_(world) {}

  void start();
  /// With `loudly`, its connections close. Otherwise it only goes silent.
  void crash(bool loudly);

  void follow(const Announcement& announcement);
  void receive(commit::NodeUpdate ruling);
  /// A connection is one rank's stay at this home.
  void receive(Rank& rank, std::uint64_t stay, commit::ReportNotice notice);
  void receive(commit::PartyId party, Keys keys);
  void disconnected(Rank& rank, std::uint64_t stay);

  BootId boot() const { return mix(std::uint64_t{id} << 32 | process.life); }

  // These are for a node that is alive.
  const commit::Relay& relay() const { return running_->relay; }
  Announcement followed() const { return {relay().term(), running_->coordinator}; }
  const std::map<commit::PartyId, Keys>& shelf() const { return running_->shelf; }
  Gathered& gathered() { return running_->gathered; }
  AddressBook& book() { return running_->book; }
  /// Keeps the map on its disk, if it is news.
  void note(const commit::ClusterMap& map);
  CoordinatorHost& office() { return running_->office; }

  const NodeId id;
  Process process{.alive = false};
  CatalogHost catalog;
  bool in_service = false;       ///< Otherwise it does not start.
  Membership config;             ///< Its copy of the file, which may be old.
  std::uint64_t sent_bytes = 0;  ///< To the archive.
  commit::SlowParts slow;

 private:
  struct Running {
    Running(World& world, Node& node)
        : book(node.config), relay(node.id, node.boot(), world.plan.lease), office(world, node) {}

    AddressBook book;
    commit::Relay relay;
    CoordinatorHost office;
    NodeId coordinator = 0;
    std::map<commit::PartyId, Keys> shelf;
    Gathered gathered;
    std::map<commit::Relay::PeerId, std::pair<Rank*, std::uint64_t>> peers;
    std::map<commit::TaskId, std::shared_ptr<bool>> cancelled;
  };

  void compare_maps(NodeId other);
  void tick(Millis last);
  void carry_out();
  void start(commit::TaskId task_id, commit::Task task);
  void settle(const commit::Fate& fate);
  commit::NodeFacts facts();

  World& world_;
  std::optional<Running> running_;
};

}  // namespace cairn::sim
