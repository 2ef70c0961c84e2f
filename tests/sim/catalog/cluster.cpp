#include "sim/catalog/cluster.hpp"

#include <algorithm>

namespace cairn::sim {

using namespace catalog;

BareCluster::BareCluster(Simulation& simulation, std::uint32_t count, std::uint32_t racks)
    : catalog(simulation), simulation_(simulation) {
  for (NodeId id = 0; id < count; ++id) {
    nodes.emplace_back(catalog);
    members.push_back({.host = std::to_string(id), .rack = std::to_string(id % racks)});
  }
  set_tenure(0, Tenure::active);
  catalog.ask_archive = [this] {
    return archive_up ? std::optional(ArchiveState{entered == 0, entered, entered == 0}) : std::nullopt;
  };
}

void BareCluster::start(NodeId id) {
  Node& node = nodes[id];
  if (node.process.alive) return;
  simulation_.trace("node {} starts{}", id, node.host.bad() ? ", bad" : "");
  node.process.restart();
  const auto claimed = [this, id](const Claim&) {
    nodes[id].host.load([this, id](const Records& records) {
      if (on_loaded) on_loaded(id, records);
      enter_archive(id);
    });
  };
  node.host.start({[&node] { return node.members; }, claimed, [&node] { node.idle = false; }});
}

void BareCluster::enter_archive(NodeId id) {
  Node& node = nodes[id];
  const Claim claim = node.host.claim().value();
  if (claim.incarnation > entered && !archive_up)
    return node.host.feed([](Proposer& proposer) { proposer.resign("the archive does not answer"); });
  entered = std::max(entered, claim.incarnation);
  last_loaded_ = std::max(last_loaded_, {claim.term, id});
  ++simulation_.counts["terms"];
  become_idle(id);
}

void BareCluster::become_idle(NodeId id) {
  nodes[id].idle = true;
  if (on_idle) on_idle(id);
}

void BareCluster::crash(NodeId id) {
  Node& node = nodes[id];
  if (!node.process.alive) return;
  simulation_.trace("node {} crashes", id);
  node.process.alive = node.idle = false;
  node.host.stop();
}

void BareCluster::replace_disk(NodeId id, CatalogDisk disk) {
  crash(id);
  const Durable& state = disk.state;
  simulation_.trace("FAULT: node {} goes back to promise {}.{}, {}, note {}", id, state.promised.incarnation,
                    state.promised.number, text_of(state.head), text_of(state.note.stamp));
  ++simulation_.counts[state == Durable{} ? "empty disks" : "old disks"];
  nodes[id].host.replace_disk(std::move(disk));
}

void BareCluster::set_protection(Protection protection) {
  for (NodeRecord& member : members) member.protection = protection;
  set_tenure(0, members[0].tenure);
}

void BareCluster::set_tenure(NodeId id, Tenure tenure) {
  members[id].tenure = tenure;
  const auto shared = std::make_shared<const Membership>(members);
  for (Node& node : nodes) node.members = shared;
}

void BareCluster::recover(NodeId id, Millis wait) {
  simulation_.trace("recover on node {}", id);
  ++simulation_.counts["recoveries"];
  nodes[id].host.recover({[this] { return ++reserved_; }, wait});
}

void BareCluster::submit(NodeId id, std::vector<Change> changes) {
  Node& node = nodes[id];
  demand(std::exchange(node.idle, false), "node {} is not ready to write", id);
  const bool writes = !changes.empty();
  node.host.submit(std::move(changes), [this, id, writes] {
    nodes[id].writes += writes ? 1 : 0;
    become_idle(id);
  });
}

bool BareCluster::filled_but_for(NodeId id) const {
  const Seats& seats = catalog.oracle.latest().seats;
  return entered > 0 && entered == incarnation() && std::ranges::none_of(nodes, [&](const Node& node) {
           return node.host.id != id && seats.contains(node.host.id) &&
                  node.host.disk().state.head.incarnation() != entered;
         });
}

std::optional<NodeId> BareCluster::coordinator() {
  const auto& [term, id] = last_loaded_;
  const Node& node = nodes[id];
  return node.process.alive && node.host.claim() && node.host.claim()->term == term ? std::optional(id)
                                                                                    : std::nullopt;
}

}  // namespace cairn::sim
