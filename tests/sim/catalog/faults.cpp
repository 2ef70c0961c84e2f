#include "sim/catalog/faults.hpp"

#include <algorithm>

namespace cairn::sim {

using namespace catalog;

CatalogFaults::CatalogFaults(Simulation& simulation, BareCluster& cluster)
    : simulation_(simulation),
      random_(simulation.random),
      cluster_(cluster),
      kinds_{&CatalogFaults::crash},
      longest_fault_(random_.one_of({30ms, 300ms, 1500ms})),
      spoiled_restarts_(random_.one_of({0, 30, 100})),
      fatal_syncs_(random_.one_of({0, 0, 1, 5})),
      held_requests_(random_.one_of({0, 0, 5, 30})),
      split_changes_(random_.one_of({0, 70})),
      has_recoveries_(random_.percent(30)),
      past_disks_(cluster.nodes.size(), {CatalogDisk{}}) {
  using F = CatalogFaults;
  for (const auto kind :
       {&F::crash, &F::bad_disk, &F::pause, &F::partition, &F::isolate, &F::bad_weather, &F::replay,
        &F::slow_disk, &F::fail_store, &F::fast_clock, &F::resign, &F::reseat}) {
    if (random_.percent(50)) kinds_.insert(kinds_.end(), 3, kind);
  }
  for (const auto kind : {&F::power_cut, &F::leave, &F::long_outage, &F::archive_outage}) {
    if (random_.percent(40)) kinds_.push_back(kind);
  }
  if (has_recoveries_) {
    kinds_.insert(kinds_.end(), 2 + kinds_.size() / 3, &F::recover_without_members);
    kinds_.insert(kinds_.end(), {&F::recover, &F::end_recovery});
  }
  cluster.catalog.failing_syncs = random_.one_of({0, 0, 3, 20});
  cluster.catalog.failing_calls = random_.one_of({0, 0, 10, 100});
  cluster.catalog.on_stored = [this](NodeId id) { stored(id); };
  cluster.catalog.intercept = [this](const Request& request, const Schedule::Action& deliver) {
    intercept(request, deliver);
  };
}

void CatalogFaults::strike() {
  ++simulation_.counts["faults"];
  (this->*kinds_[random_.below(kinds_.size())])();
}

void CatalogFaults::calm() {
  calm_ = true;
  absent_.clear();
  mend_network();
  simulation_.schedule.weather = {};
  cluster_.catalog.failing_syncs = cluster_.catalog.failing_calls = 0;
  cluster_.archive_up = true;
  for (auto& node : cluster_.nodes) {
    node.host.clock_rate = 1;
    if (node.process.alive) node.host.end_recovery();
  }
  cluster_.set_tenure(0, cluster_.members[0].tenure);
}

void CatalogFaults::start(NodeId id) {
  if (cluster_.members[id].retired() || absent_.contains(id)) return;
  if (!cluster_[id].host.bad() || cluster_.catalog.bad_nodes() == 0) return cluster_.start(id);
  if (!calm_) undo([this, id] { start(id); });
}

void CatalogFaults::spoil(NodeId id) {
  const std::vector<CatalogDisk>& past = past_disks_[id];
  const std::size_t reach = std::min(past.size(), random_.one_of<std::size_t>({3, 10, SIZE_MAX}));
  cluster_.replace_disk(id,
                        random_.percent(20) ? CatalogDisk{} : past[past.size() - 1 - random_.below(reach)]);
}

void CatalogFaults::undo(Schedule::Action action, Millis longest) {
  if (longest == 0ms) longest = random_.percent(5) ? 6s : longest_fault_;
  simulation_.schedule.after(simulation_.outside, random_.between(1ms, longest),
                             [this, action = std::move(action)] {
                               if (!calm_) action();
                             });
}

NodeId CatalogFaults::victim() {
  return random_.percent(40) ? cluster_.coordinator().value_or(any_node()) : any_node();
}

// A second bad node is allowed while the first is down, which then counts as dead.
bool CatalogFaults::may_spoil(NodeId id) const {
  int others = 0;
  for (const auto& node : cluster_.nodes) {
    if (node.host.id != id && node.host.bad()) others += node.process.alive ? 2 : 1;
  }
  return others <= (cluster_.filled_but_for(id) ? 1 : 0);
}

void CatalogFaults::bounce(NodeId id) {
  cluster_.crash(id);
  undo([this, id] {
    if (cluster_[id].process.alive) return;
    if (may_spoil(id) && random_.percent(spoiled_restarts_)) spoil(id);
    start(id);
  });
}

// The crash comes before the reply, or just after it.
void CatalogFaults::stored(NodeId id) {
  past_disks_[id].push_back(cluster_[id].host.disk());
  const Seats& seats = cluster_[id].host.disk().state.head.seats;
  if (!calm_ && seats.changing() && std::exchange(last_split_, seats) != seats &&
      random_.percent(split_changes_)) {
    std::uint64_t side = 0;
    for (const NodeId node : seats.current)
      side |= !seats.next.contains(node) || random_.percent(30) ? 1U << node : 0;
    simulation_.schedule.after(simulation_.outside, random_.one_of({0ms, 0ms, 5ms, 30ms}), [this, side] {
      if (!calm_) split(side);
    });
  }
  if (calm_ || !random_.percent(fatal_syncs_)) return;
  ++simulation_.counts["crashes at a sync"];
  const Millis delay = random_.between(0ms, 2 * cluster_.catalog.disk_time);
  simulation_.schedule.after(cluster_[id].process, delay, [this, id] {
    if (!calm_) bounce(id);
  });
}

// Unlike the weather, this lets a request reach a later life of the process.
void CatalogFaults::intercept(const Request& request, const Schedule::Action& deliver) {
  if (calm_ || std::holds_alternative<Poll>(request.body)) return deliver();
  const bool is_check = std::holds_alternative<Check>(request.body);
  const auto deliver_later = [this, to = request.to, deliver] {
    simulation_.schedule.after(cluster_[to].process, 0ms, deliver);
  };
  if (!is_check || random_.percent(10)) past_requests_.emplace_back(deliver_later);
  if (is_check || !random_.percent(held_requests_)) return deliver();
  simulation_.schedule.after(simulation_.outside, random_.between(1ms, longest_fault_), deliver_later);
}

void CatalogFaults::replay() {
  simulation_.trace("FAULT: old requests arrive again");
  const std::size_t reach = std::min(past_requests_.size(), random_.one_of<std::size_t>({10, 100, SIZE_MAX}));
  for (int i = 0; i < 8 && reach > 0; ++i) past_requests_[past_requests_.size() - 1 - random_.below(reach)]();
}

void CatalogFaults::power_cut() {
  simulation_.trace("FAULT: power cut");
  ++simulation_.counts["restarts of all"];
  for (NodeId id = 0; id < cluster_.nodes.size(); ++id) bounce(id);
}

void CatalogFaults::bad_disk() {
  const NodeId id = victim();
  if (!may_spoil(id)) return;
  spoil(id);
  start(id);
}

void CatalogFaults::pause() {
  const NodeId id = victim();
  Process& process = cluster_[id].process;
  process.paused_until =
      std::max(process.paused_until, simulation_.now() + random_.between(1ms, 2 * longest_fault_));
  simulation_.trace("FAULT: node {} pauses until {}", id, process.paused_until.count());
}

void CatalogFaults::split(std::uint64_t side, Millis longest) {
  const bool both_ways = random_.percent(60);
  const auto inside = [&](const auto& node) { return (side >> node.host.id & 1) != 0; };
  for (auto& one : cluster_.nodes) {
    for (auto& other : cluster_.nodes) {
      if (!inside(one) || inside(other)) continue;
      one.process.deaf_to.insert(&other.process);
      if (both_ways) other.process.deaf_to.insert(&one.process);
    }
  }
  simulation_.trace("FAULT: nodes {:08b} hear no others{}", side & 0xff,
                    both_ways ? ", nor are they heard" : "");
  undo([this] { mend_network(); }, longest);
}

void CatalogFaults::isolate() {
  const NodeId id = victim();
  Process& process = cluster_[id].process;
  const auto way = random_.below(4);
  process.mute = way != 0;
  process.deaf = way != 1;
  simulation_.trace("FAULT: node {} is cut off: mute {}, deaf {}", id, process.mute, process.deaf);
  undo([&process] { process.mute = process.deaf = false; });
}

void CatalogFaults::mend_network() {
  simulation_.trace("the network is whole");
  for (auto& node : cluster_.nodes) {
    node.process.mute = node.process.deaf = false;
    node.process.deaf_to.clear();
  }
}

void CatalogFaults::bad_weather() {
  simulation_.trace("FAULT: bad weather");
  simulation_.schedule.weather = Weather::draw(random_);
  undo([this] { simulation_.schedule.weather = {}; });
}

void CatalogFaults::slow_disk() {
  const NodeId id = any_node();
  simulation_.trace("FAULT: the disk of node {} is slow", id);
  cluster_[id].host.slow_until = simulation_.now() + random_.between(1ms, 2 * longest_fault_);
}

void CatalogFaults::fail_store() {
  if (auto& node = cluster_[victim()]; node.process.alive) node.host.fail_store();
}

// It then takes a live coordinator for dead, and live members too.
void CatalogFaults::fast_clock() {
  CatalogHost& host = cluster_[any_node()].host;
  host.clock_rate = random_.one_of({1, 4, 10});
  simulation_.trace("FAULT: the clock of node {} runs at {} times the speed", host.id, host.clock_rate);
}

void CatalogFaults::resign() {
  if (const auto id = cluster_.coordinator())
    cluster_[*id].host.feed([](Proposer& proposer) { proposer.hand_over(); });
}

// Safety must not depend on who is thought to be leaving, and this makes the seats change often.
void CatalogFaults::reseat() {
  Membership believed = cluster_.members;
  std::uint64_t side = 0;
  for (const NodeId id : cluster_.catalog.oracle.latest().seats.current) {
    if (believed[id].active() && active_nodes(believed).size() > fewest_seats && random_.percent(60))
      believed[id].tenure = Tenure::leaving;
    if (!believed[id].active() || random_.percent(20)) side |= 1U << id;
  }
  if (!cluster_.coordinator()) return;
  simulation_.trace("FAULT: the coordinator wants other seats");
  cluster_[*cluster_.coordinator()].members = std::make_shared<Membership>(std::move(believed));
  if (random_.percent(split_changes_ / 2)) split(side);
}

void CatalogFaults::leave() {
  const NodeId id = victim();
  if (!cluster_.coordinator() || active_nodes(cluster_.members).size() <= fewest_seats ||
      !cluster_.members[id].active())
    return;
  simulation_.trace("node {} begins to leave", id);
  cluster_.set_tenure(id, Tenure::leaving);
}

// Its disk may then be many sets of members old.
void CatalogFaults::long_outage() {
  if (absent_.size() + fewest_seats >= cluster_.nodes.size()) return;
  const NodeId id = any_node();
  cluster_.crash(id);
  absent_.insert(id);
  simulation_.schedule.after(simulation_.outside, random_.between(1ms, 8000ms), [this, id] {
    if (absent_.erase(id) > 0) start(id);
  });
}

void CatalogFaults::archive_outage() {
  simulation_.trace("FAULT: the archive is down");
  cluster_.archive_up = false;
  undo([this] { cluster_.archive_up = true; });
}

void CatalogFaults::recover() {
  const NodeId id = any_node();
  if (simulation_.schedule.awake(cluster_[id].process))
    cluster_.recover(id, random_.between(0ms, longest_fault_));
}

// The members return at some point of the recovery, perhaps behind a partition, and it may pause or have a
// rival.
void CatalogFaults::recover_without_members() {
  if (!absent_.empty()) return;
  std::vector<NodeId> others = present_nodes(cluster_.members);
  std::uint64_t side = 0;
  const Millis wait = random_.one_of({0ms, 300ms, 3000ms});
  for (const NodeId id : cluster_.catalog.oracle.latest().seats.current) {
    if (others.size() <= quorum || random_.percent(15)) continue;
    std::erase(others, id);
    side |= 1U << id;
    if (random_.percent(15)) continue;
    cluster_.crash(id);
    absent_.insert(id);
  }
  simulation_.trace("FAULT: nodes {:08b} are given up", side);
  for (int commands = random_.one_of({1, 1, 2}); commands > 0; --commands) {
    const NodeId id = others[random_.below(others.size())];
    if (simulation_.schedule.awake(cluster_[id].process)) cluster_.recover(id, wait);
  }
  simulation_.schedule.after(simulation_.outside, random_.between(1ms, 5000ms), [this, side] {
    if (calm_) return;
    if (random_.percent(70)) split(side, 6s);
    for (NodeId id = 0; id < cluster_.nodes.size(); ++id) {
      if ((side >> id & 1) != 0 && absent_.erase(id) > 0) start(id);
    }
  });
}

void CatalogFaults::end_recovery() {
  for (auto& node : cluster_.nodes) {
    if (!node.process.alive || !node.host.recovering()) continue;
    simulation_.trace("FAULT: the recovery on node {} dies", node.host.id);
    return random_.percent(50) ? node.host.end_recovery() : bounce(node.host.id);
  }
}

}  // namespace cairn::sim
