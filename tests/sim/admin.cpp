#include "sim/admin.hpp"

#include "sim/node.hpp"
#include "sim/user.hpp"

namespace cairn::sim {

namespace query = commit::query;

void Admin::look() {
  ask(world_, world_.user, query::Health{},
      [this, asked = world_.now()](const commit::Answer& answer, Incarnation) {
        if (answer.status.ok() && asked >= restarted_at_ && world_.now() - asked < 1s) hear(answer);
      });
}

void Admin::hear(const commit::Answer& answer) {
  const commit::ClusterMap& map = answer.map.value().get();
  unfinished_ = reconcile(map.members);
  if (!unfinished_.empty()) return;
  if (!answer.health.changes.empty()) unfinished_ = answer.health.changes.front();
  if (world_.calm) return;
  if (world_.plan.changes && world_.now() >= next_change_) return change(map.members);

  // What `cairn wait` waits for.
  const bool healthy = std::ranges::all_of(present_nodes(map.members), [&](NodeId id) {
    Node& node = world_.node(id);
    return map.up(id) && node.process.alive && node.relay().in_touch() && node.catalog.status().full_strength;
  });
  if (world_.plan.restarts && healthy && unfinished_.empty() && answer.health.versions_awaiting_repair == 0)
    restart_next();
}

// A recovery may have forgotten any change, so each order is repeated until it shows.
std::string Admin::reconcile(const Membership& members) {
  const Membership& file = world_.file;
  if (members.size() < file.size()) return enlist(members.size()), "a node is not yet added";
  std::string amiss;
  for (NodeId id = 0; id < file.size(); ++id) {
    Node& node = world_.node(id);
    if (members[id].retired() && !file[id].retired()) switch_off(id);
    if (file[id].retired() && members[id].active()) {
      ask(world_, world_.user, query::Retire{{id}}, [](const commit::Answer&, Incarnation) {});
      amiss = fmt::format("node {} is off, but has not retired", id);
    } else if (!file[id].retired() && !node.in_service) {
      amiss = fmt::format("node {} is not yet started", id);
      if (world_.random.percent(50)) continue;
      node.in_service = true;
      node.config = file;
      node.start();
    }
  }
  return amiss;
}

void Admin::enlist(NodeId node) {
  ask(world_, world_.user, query::Enlist{node, world_.file[node]},
      [this, node](const commit::Answer& answer, Incarnation) {
        if (answer.status.code == Errc::refused) world_.file[node].replaces.reset();
      });
}

// Its disk goes too, and that counts as no failure: the oracle allows no loss for it.
void Admin::switch_off(NodeId id) {
  world_.trace("ADMIN: node {} is switched off", id);
  ++world_.counts["nodes retired"];
  Node& node = world_.node(id);
  world_.file[id].tenure = Tenure::retired;
  node.crash(world_.random.percent(50));
  node.in_service = false;
  world_.tiers.disks[id] = {};
  node.catalog.replace_disk({});
}

void Admin::change(const Membership& members) {
  Random& random = world_.random;
  next_change_ = world_.now() + random.between(1ms, 3000ms);
  const std::vector<NodeId> active = active_nodes(members);
  const NodeId chosen = active[random.below(active.size())];
  const NodeId number = world_.file.size();
  unfinished_ = "an order is under way";
  if (number == world_.plan.nodes || random.percent(30)) {
    world_.trace("ADMIN: retire node {}", chosen);
    return ask(world_, world_.user, query::Retire{{chosen}},
               [this](const commit::Answer& answer, Incarnation) {
                 if (answer.status.code == Errc::refused || answer.status.code == Errc::buffer_full)
                   ++world_.counts["retirements refused"];
               });
  }
  NodeRecord& added = world_.file.emplace_back(world_.plan.record_of(number));
  if (random.percent(50)) added.replaces = chosen;
  world_.trace("ADMIN: add node {}{}", number, added.replaces ? fmt::format(" for node {}", chosen) : "");
  ++world_.counts[added.replaces ? "nodes replaced" : "nodes added"];
  enlist(number);
}

void Admin::restart_next() {
  Node& node = world_.node(next_restart_++ % world_.file.size());
  if (!node.process.alive) return;
  world_.trace("ADMIN: restart node {}", node.id);
  ++world_.counts["restarts in turn"];
  const Millis stop = node.office().step_down() ? world_.random.between(1ms, 300ms) : 0ms;
  const Millis start = stop + world_.random.between(1ms, 700ms);
  restarted_at_ = world_.now() + start;
  world_.schedule.after(world_.outside, stop, [&node] { node.crash(true); });
  world_.schedule.after(world_.outside, start, [&node] {
    if (!node.process.alive) node.start();
  });
}

}  // namespace cairn::sim
