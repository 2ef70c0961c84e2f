#include "sim/faults.hpp"

#include "sim/job.hpp"
#include "sim/node.hpp"
#include "sim/user.hpp"

namespace cairn::sim {

Faults::Faults(World& world) : world_(world), kinds_{&Faults::crash} {
  for (const auto kind :
       {&Faults::crash, &Faults::wipe, &Faults::roll_back, &Faults::rot, &Faults::pause_node,
        &Faults::isolate_node, &Faults::partition, &Faults::reset_connection, &Faults::bad_weather,
        &Faults::slow_member, &Faults::fail_store, &Faults::archive_outage, &Faults::harm_writer,
        &Faults::rival_job, &Faults::slow_node, &Faults::crash_two}) {
    if (world.random.percent(50)) kinds_.insert(kinds_.end(), 2, kind);
  }
  for (const auto kind : {&Faults::power_cut, &Faults::wipe_many, &Faults::fail_disk, &Faults::archive_taken,
                          &Faults::forgetful_vote, &Faults::rival_recoveries}) {
    if (world.random.percent(20)) kinds_.push_back(kind);
  }
  if (world.plan.is_large() && world.random.percent(50))
    kinds_.insert(kinds_.end(), 8, &Faults::stop_in_turn);
}

void Faults::strike() {
  ++world_.counts["faults"];
  (this->*kinds_[world_.random.below(kinds_.size())])();
  world_.oracle.check_data();
}

void Faults::fail_one_node() {
  if (world_.plan.restarts) return;
  ++world_.counts["single failures"];
  (this->*world_.random.one_of({&Faults::crash, &Faults::wipe, &Faults::pause_node, &Faults::isolate_node,
                                &Faults::fail_disk}))();
}

void Faults::heal() {
  mend_network();
  world_.schedule.weather = {};
  for (const auto& node : world_.nodes) {
    node->slow = {};
    if (world_.tiers.disks[node->id].failed) node->crash(true);
    if (!node->process.alive) node->start();
  }
}

void Faults::undo(Schedule::Action action) {
  const Millis longest = world_.random.one_of({200ms, 1500ms, 1500ms, 6000ms});
  if (world_.plan.single_failure && world_.random.percent(30)) return;
  world_.schedule.after(world_.outside, world_.random.between(1ms, longest),
                        [this, action = std::move(action)] {
                          if (!world_.calm) action();
                        });
}

// The coordinator, more often than its share.
Node& Faults::victim() {
  Node& node = world_.any_node();
  return node.process.alive && world_.random.percent(40) ? world_.node(node.followed().coordinator) : node;
}

void Faults::bounce(Node& node) {
  node.crash(world_.random.percent(60));
  undo([&node] {
    if (!node.process.alive) node.start();
  });
}

void Faults::restore(Node& node, const Snapshot& snapshot) {
  bounce(node);
  world_.tiers.replace(node.id, snapshot.disk);
  node.catalog.replace_disk(snapshot.catalog);
  const auto bad = [](const auto& other) { return other->catalog.bad(); };
  world_.oracle.beyond_one_failure |= std::ranges::count_if(world_.nodes, bad) > 1;
}

void Faults::crash() { bounce(victim()); }

// For long enough that open versions must do without them.
void Faults::crash_two() {
  for (Node* node : {&victim(), &world_.any_node()}) {
    node->crash(world_.random.percent(60));
    world_.schedule.after(world_.outside, world_.random.between(2000ms, 6000ms), [this, node] {
      if (!world_.calm && !node->process.alive) node->start();
    });
  }
}

// So slots change hands again and again, while too few nodes are up to move their shards.
void Faults::stop_in_turn() {
  world_.trace("FAULT: the nodes stop in turn");
  ++world_.counts["slow shutdowns"];
  std::erase(kinds_, &Faults::stop_in_turn);
  for (const auto& node : world_.nodes) {
    const Millis delay = world_.random.percent(25) ? 1ms : world_.random.between(1ms, 5000ms);
    world_.schedule.after(world_.outside, delay, [this, stopped = node.get()] {
      if (!world_.calm) stopped->crash(true);
    });
  }
}

void Faults::power_cut() {
  world_.trace("FAULT: power cut");
  const bool reboots = world_.now().count() % 2 == 0;
  for (const auto& node : world_.nodes) {
    bounce(*node);
    if (reboots) node->catalog.memory = {};
  }
}

void Faults::wipe() {
  Node& node = victim();
  world_.trace("FAULT: node {} is wiped", node.id);
  restore(node, {});
}

void Faults::wipe_many() {
  const unsigned share = world_.random.one_of({40, 100});
  for (const auto& node : world_.nodes) {
    if (!world_.random.percent(share)) continue;
    world_.trace("FAULT: node {} loses its catalog, and perhaps all", node->id);
    node->config = world_.file;
    restore(*node, {world_.random.percent(50) ? world_.tiers.disks[node->id] : Disk{}});
  }
}

// The first call copies a disk, and the second puts the copy back. The catalog outvotes one such disk.
void Faults::roll_back() {
  if (rolled_back_) return;
  if (!snapshot_) {
    const Node& node = world_.any_node();
    snapshot_ = {node.id, {world_.tiers.disks[node.id], node.catalog.disk()}};
    return undo([this] { roll_back(); });
  }
  world_.trace("FAULT: node {} goes back in time", snapshot_->first);
  ++world_.counts["disks rolled back"];
  rolled_back_ = true;
  restore(world_.node(snapshot_->first), snapshot_->second);
  if (world_.random.percent(50)) power_cut();
}

// The case that loses a record under elections by majority: a minority lags, and then only it and one disk
// from the past come back from a power cut.
void Faults::forgetful_vote() {
  Node& node = world_.node(world_.random.below(4));
  if (rolled_back_ || !node.process.alive) return;
  rolled_back_ = true;
  std::vector<NodeId> laggards;
  const catalog::Nodes& seats = node.catalog.disk().state.latest().seats.current;
  for (auto seat = seats.rbegin(); seat != seats.rend() && laggards.size() < seats.size() / 2; ++seat) {
    if (*seat == node.id) continue;
    laggards.push_back(*seat);
    world_.node(*seat).catalog.slow_until = world_.now() + 800ms;
  }
  const Snapshot past{world_.tiers.disks[node.id], node.catalog.disk()};
  world_.schedule.after(world_.outside, world_.random.between(100ms, 800ms), [this, &node, past, laggards] {
    if (world_.calm) return;
    world_.trace("FAULT: power cut, and node {} goes back in time", node.id);
    ++world_.counts["disks rolled back"];
    for (const auto& other : world_.nodes) other->crash(false);
    restore(node, past);
    node.start();
    for (const NodeId id : laggards) world_.node(id).start();
  });
}

void Faults::rot() {
  const NodeId node = world_.any_node().id;
  Disk disk = world_.tiers.disks[node];
  if (disk.txns.empty()) return;
  const auto held = std::next(disk.txns.begin(), world_.random.below(disk.txns.size()));
  world_.trace("FAULT: node {} finds a shard of {} damaged", node, label(held->first));
  held->second.shards.erase(held->second.shards.begin());
  if (!held->second.evictable) {
    ++disk.damage;
    disk.committed_damage += disk.testimonies.count(held->first);
  }
  if (held->second.shards.empty()) disk.txns.erase(held);
  world_.tiers.replace(node, std::move(disk));
}

void Faults::fail_disk() {
  Node& node = victim();
  world_.trace("FAULT: the disk of node {} fails", node.id);
  world_.tiers.disks[node.id].failed = true;
}

void Faults::pause(Process& process) {
  const Millis end = world_.now() + world_.random.between(100ms, world_.random.one_of({1000ms, 5000ms}));
  process.paused_until = std::max(process.paused_until, end);
}

void Faults::pause_node() {
  Node& node = victim();
  pause(node.process);
  world_.trace("FAULT: node {} pauses until {}", node.id, node.process.paused_until.count());
}

void Faults::cut_off(Process& process) {
  const auto way = world_.random.below(4);
  process.mute = way != 0;
  process.deaf = way != 1;
  undo([this, &process] {
    world_.trace("a cut ends");
    process.mute = process.deaf = false;
  });
}

void Faults::isolate_node() {
  Node& node = victim();
  cut_off(node.process);
  world_.trace("FAULT: node {} is cut off: mute {}, deaf {}", node.id, node.process.mute, node.process.deaf);
}

void Faults::partition() {
  std::string sides;
  const std::uint64_t least = world_.random.below(2);
  for (const auto& node : world_.nodes) {
    node->process.side = static_cast<int>(world_.random.between(least, 2));
    sides += std::to_string(node->process.side);
  }
  world_.trace("FAULT: partition {}", sides);
  undo([this] { mend_network(); });
}

void Faults::mend_network() {
  world_.trace("the network is whole");
  for (const auto& node : world_.nodes) {
    node->process.side = 0;
    node->process.mute = node->process.deaf = false;
  }
}

void Faults::reset_connection() {
  Node& node = world_.any_node();
  if (!node.process.alive) return;
  world_.trace("FAULT: the connections of node {} are reset", node.id);
  Node& coordinator = world_.node(node.followed().coordinator);
  world_.schedule.after(coordinator.process, 0ms, [&coordinator, id = node.id, boot = node.boot()] {
    coordinator.office().disconnected(id, boot);
  });
  Rank& rank = world_.jobs[world_.jobs.size() - 1 - world_.random.below(world_.plan.runs)]->any_rank();
  for (const auto& home : world_.nodes) {
    world_.schedule.after(home->process, 0ms,
                          [to = home.get(), &rank, stay = rank.stay()] { to->disconnected(rank, stay); });
  }
  world_.schedule.after(rank.process, 50ms, [&rank, stay = rank.stay()] { rank.broken(stay); });
}

void Faults::bad_weather() {
  const Weather weather = Weather::draw(world_.random);
  world_.trace("FAULT: {}% lost, {}% repeated, {}% late by up to {} ms", weather.lost, weather.repeated,
               weather.late, weather.latest.count());
  world_.schedule.weather = weather;
  undo([this] { world_.schedule.weather = {}; });
}

void Faults::slow_member() {
  for (int i = 0; i < 2; ++i) {
    const NodeId node = world_.random.below(std::min(world_.plan.nodes, 5U));
    world_.trace("FAULT: the member on node {} lags", node);
    world_.node(node).catalog.slow_until = world_.now() + world_.random.between(100ms, 3000ms);
  }
}

void Faults::slow_node() {
  Node& node = victim();
  using Parts = commit::SlowParts;
  world_.trace("FAULT: node {} turns slow", node.id);
  ++world_.counts["nodes slowed"];
  node.slow.*world_.random.one_of({&Parts::disk, &Parts::link, &Parts::archive}) = true;
  undo([&node] { node.slow = {}; });
}

void Faults::fail_store() {
  if (Node& node = victim(); node.process.alive) node.catalog.fail_store();
}

void Faults::archive_outage() {
  world_.trace("FAULT: the archive is down");
  world_.tiers.archive_up = false;
  if (world_.random.percent(50)) undo([this] { world_.tiers.archive_up = true; });
}

void Faults::archive_taken() {
  std::vector<LogEntry>& log = world_.tiers.log;
  if (log.back().incarnation != world_.oracle.incarnation() || log.size() == 1) return;
  world_.trace("FAULT: another cluster is recovered from the archive");
  world_.oracle.beyond_one_failure = true;
  log.push_back({++world_.tiers.reserved, encode_stored(commit::LogPayload{world_.random.next()})});
}

// The network splits down the middle, and on each side someone gives up waiting for the catalog.
void Faults::rival_recoveries() {
  if (world_.file.size() < 2 * catalog::quorum || world_.oracle.incarnation() == 0) return;
  world_.trace("FAULT: a recovery on each side of a partition");
  world_.oracle.beyond_one_failure = true;
  for (const auto& node : world_.nodes) node->process.side = static_cast<int>(node->id % 2);
  undo([this] { mend_network(); });
  for (const NodeId id : {0, 1}) {
    world_.schedule.after(world_.outside, world_.random.between(1ms, 400ms),
                          [this, id] { recover_catalog(world_, world_.node(id), true); });
  }
}

void Faults::harm_writer() {
  Job& job = *world_.jobs[world_.jobs.size() - 1 - world_.random.below(world_.plan.runs)];
  Rank& rank = job.any_rank();
  const auto way = world_.random.below(4);
  world_.trace("FAULT: process {} {}", rank.number,
               std::array{"dies", "dies with its job", "pauses", "is cut off"}[way]);
  if (way == 0) rank.die(world_.random.percent(50));
  if (way == 1) job.kill(world_.random.percent(50));
  if (way == 2) pause(rank.process);
  if (way == 3) {
    rank.process.mute = true;
    world_.schedule.after(world_.outside, world_.random.between(100ms, 5000ms),
                          [&rank] { rank.process.mute = false; });
  }
}

void Faults::rival_job() {
  Job::launch(world_,
              {static_cast<std::uint32_t>(world_.random.below(world_.plan.runs)), world_.random.percent(60)});
}

}  // namespace cairn::sim
