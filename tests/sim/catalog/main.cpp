// cairn-catalog-sim: runs the catalog alone through seeded faults, and then demands progress.
#include <fmt/format.h>

#include <algorithm>

#include "sim/campaign.hpp"
#include "sim/catalog/faults.hpp"

namespace cairn::sim {
namespace {

using namespace catalog;

constexpr Millis beat = 50ms;
/// Calls of the storm may still have to time out, and an election may then wait for a silent node.
constexpr Millis longest_wait = 30s;

class Scenario {
 public:
  explicit Scenario(Simulation& simulation)
      : simulation_(simulation),
        random_(simulation.random),
        cluster_(simulation, random_.one_of({4, 4, 5, 5, 5, 6, 7, 8}), random_.one_of({1, 1, 4})),
        faults_(simulation, cluster_) {
    cluster_.catalog.replace_after = random_.one_of({1s, 3s, 600s});
    cluster_.catalog.tick = random_.one_of({20ms, 50ms, 50ms, 100ms});
    cluster_.catalog.disk_time = random_.one_of({0ms, 2ms, 20ms});
    if (const Protection most{Protection::most_parity};
        cluster_.members.size() >= most.fewest_nodes() && random_.percent(60))
      cluster_.set_protection(most);
    cluster_.on_idle = [this](NodeId id) { work(id); };
  }

  void run() {
    simulation_.trace("{} nodes, history of {} bytes, pages of {}, ticks of {} ms", cluster_.nodes.size(),
                      cluster_.catalog.sizes.history_bytes, cluster_.catalog.sizes.page_bytes,
                      cluster_.catalog.tick.count());
    storm();
    simulation_.trace("HEALING");
    faults_.calm();
    pace_ = 300ms;
    if (random_.percent(50)) restart_all();
    heal();
    (this->*random_.one_of({&Scenario::stay_quiet, &Scenario::restart_all, &Scenario::lose_two,
                            &Scenario::cut_for_good}))();
  }

 private:
  void work(NodeId id) {
    BareCluster::Node& node = cluster_[id];
    const Millis delay = random_.percent(50) ? random_.between(0ms, 3ms) : random_.between(0ms, pace_);
    simulation_.schedule.after(node.process, delay, [this, id, &node] {
      if (!node.idle) return;
      std::vector<Change> changes(random_.one_of({0, 1, 1, 3}));
      for (Change& change : changes) {
        change.key = std::string(1, static_cast<char>('a' + random_.below(8)));
        if (random_.percent(80)) change.value = std::to_string(++values_);
      }
      cluster_.submit(id, std::move(changes));
    });
  }

  void storm() {
    for (NodeId id = 0; id < cluster_.nodes.size(); ++id) faults_.start(id);
    if (random_.percent(70)) simulation_.schedule.run_until(600ms);
    const Millis gap = random_.one_of({30ms, 100ms, 300ms, 1000ms}) * (faults_.has_recoveries() ? 3 : 1);
    for (const Millis end = random_.between(1500ms, faults_.has_recoveries() ? 15s : 7s);
         simulation_.now() < end;) {
      advance(random_.between(0ms, 2 * gap));
      faults_.strike();
    }
  }

  void advance(Millis time) {
    simulation_.schedule.run_until(simulation_.now() + time);
    for (auto& node : cluster_.nodes) {
      if (!node.process.alive) continue;
      const CatalogStatus status = node.host.status();
      demand(!status.needs_recovery || cluster_.incarnation() > 1, "node {} asks for a recovery: {}",
             node.host.id, status.problem);
      demand(!status.proven || !node.host.bad(), "node {} shows as proven, and has a bad disk", node.host.id);
      if (node.host.id == cluster_.coordinator() && node.idle) retire_unseated(node, status);
    }
  }

  // The real order to leave is a write, so it comes after any change of seats that was under way.
  void retire_unseated(BareCluster::Node& coordinator, const CatalogStatus& status) {
    for (NodeId id = 0; id < cluster_.members.size(); ++id) {
      if (cluster_.members[id].tenure != Tenure::leaving || id == coordinator.host.id) continue;
      const auto ordered =
          ordered_at_.try_emplace({coordinator.host.claim()->term, id}, coordinator.writes).first;
      if (coordinator.writes < ordered->second + 2 || status.seats.empty() ||
          cluster_.catalog.oracle.latest().seats.contains(id) || std::ranges::count(status.seats, id) > 0 ||
          cluster_.entered != cluster_.incarnation())
        continue;
      simulation_.trace("node {} retires", id);
      ++simulation_.counts["nodes retired"];
      cluster_.set_tenure(id, Tenure::retired);
      cluster_.crash(id);
    }
    if (!cluster_.members[coordinator.host.id].active())
      coordinator.host.feed([](Proposer& proposer) { proposer.hand_over(); });
  }

  /// Only a seed in which a recovery has won may need another.
  void recover_if_needed() {
    if (cluster_.incarnation() <= 1 || simulation_.now() < recovered_ + 8s) return;
    for (auto& node : cluster_.nodes) {
      if (!simulation_.schedule.awake(node.process)) continue;
      if (!node.host.status().needs_recovery) continue;
      recovered_ = simulation_.now();
      return cluster_.recover(node.host.id);
    }
  }

  /// `complaint` says what is still wrong, or nothing.
  void await(const char* stage, const std::function<std::string()>& complaint) {
    const Millis begun = simulation_.now();
    const std::size_t ballots = cluster_.catalog.oracle.ballots_won();
    for (std::string left; !(left = complaint()).empty(); advance(beat)) {
      if (simulation_.now() >= begun + longest_wait)
        throw Violation{fmt::format("no progress in {}: {}{}", stage, left, problems())};
      recover_if_needed();
    }
    // Each node may come late, and need a ballot of its own.
    const std::size_t won = cluster_.catalog.oracle.ballots_won() - ballots;
    demand(won <= 2 * cluster_.nodes.size(), "a duel: {} takes {} ballots", stage, won);
    simulation_.trace("done with {}, in {} ballots", stage, won);
    ++simulation_.counts["calm stages"];
    simulation_.counts["ballots won in calm stages"] += won;
    if (simulation_.now() > begun + 5s) ++simulation_.counts["calm stages of over 5 s"];
  }

  std::string problems() {
    std::set<std::string> all;
    for (auto& node : cluster_.nodes) {
      if (node.process.alive) all.insert(node.host.status().problem);
      simulation_.trace("node {} is {}, and holds {}", node.host.id, node.process.alive ? "up" : "down",
                        text_of(node.host.disk().state.head));
    }
    all.erase("");
    return fmt::format("{}{}", all.empty() ? "" : "; ", fmt::join(all, "; "));
  }

  void await_write(const char* stage) {
    std::vector<std::uint64_t> before;
    before.reserve(cluster_.nodes.size());
    for (const auto& node : cluster_.nodes) before.push_back(node.writes);
    await(stage, [&]() -> std::string {
      const auto id = cluster_.coordinator();
      return id && cluster_[*id].writes > before[*id] ? "" : "nothing is written";
    });
  }

  std::string unhealed() {
    const auto coordinator = cluster_.coordinator();
    if (!coordinator) return "no coordinator";
    for (const NodeId id : present_nodes(cluster_.members)) {
      const BareCluster::Node& node = cluster_[id];
      if (!simulation_.schedule.awake(node.process)) return "a node waits for another's repair";
      if (!cluster_.members[id].active() && cluster_.entered == cluster_.incarnation())
        return "a node has yet to leave";
      const CatalogStatus status = node.host.status();
      if (status.leader != coordinator || !status.problem.empty())
        return "a node does not hear the coordinator";
      if (!status.full_strength) return "it is not at full strength";
      if (!status.proven) return "a node is unproven";
    }
    return {};
  }

  // The status lags by a heartbeat, so it must stay good for longer than that.
  void heal() {
    await("healing", [this, amiss = simulation_.now()]() mutable -> std::string {
      for (NodeId id = 0; id < cluster_.nodes.size(); ++id) faults_.start(id);
      std::string left = unhealed();
      if (!left.empty()) amiss = simulation_.now();
      return left.empty() && simulation_.now() <= amiss + timing::vacancy ? "it does not stay healthy" : left;
    });
    await_write("writing again");
  }

  NodeId any_of(const std::vector<NodeId>& nodes) { return nodes[random_.below(nodes.size())]; }

  void expect_no_ballots(const char* when, Millis time) {
    const std::size_t before = cluster_.catalog.oracle.ballots_won();
    advance(time);
    demand(cluster_.catalog.oracle.ballots_won() == before, "a needless ballot {}", when);
  }

  // A heartbeat that the storm lost holds up the next one until it times out, and that may cost a ballot.
  void stay_quiet() {
    advance(timing::call);
    heal();
    expect_no_ballots("in a quiet cluster", 2500ms);
  }

  // All lose power. One comes back with a bad disk, and one never does.
  void restart_all() {
    simulation_.trace("all nodes restart");
    const std::vector<NodeId> present = present_nodes(cluster_.members);
    const NodeId dead = any_of(present);
    std::vector<NodeId> bad;
    for (const NodeId id : present) {
      cluster_.crash(id);
      if (id != dead && cluster_[id].host.bad()) bad.push_back(id);
    }
    const NodeId spoiled = bad.empty() ? any_of(present) : bad.front();
    // Two empty members and a dead one elect nobody, though one of the two may never have been written to.
    if (bad.size() > 1 || !cluster_.filled_but_for(spoiled)) return;
    ++simulation_.counts["restarts of all with a bad disk and a dead node"];
    faults_.spoil(spoiled);
    const Incarnation entered = cluster_.entered;
    for (const NodeId id : present) {
      if (id != dead) faults_.start(id);
    }
    await_write("a restart of all, with a bad disk and a dead node");
    demand(cluster_[*cluster_.coordinator()].host.claim()->incarnation >= entered,
           "P6: a catalog that was replaced serves again");
  }

  // The coordinator dies, and with five seats another member, or with seven two. Three of the four seats that
  // are left suffice.
  void lose_two() {
    const NodeId first = cluster_.coordinator().value();
    Nodes seats = cluster_.catalog.oracle.latest().seats.current;
    const bool five = seats.size() >= first_seats;
    const bool seven = seats.size() == Protection{Protection::most_parity}.catalog_seats();
    simulation_.schedule.weather.distance = random_.one_of({0ms, 0ms, 30ms, 100ms});
    cluster_.crash(first);
    seats.erase(first);
    if (seven) {
      ++simulation_.counts["three of seven members lost"];
      cluster_.crash(seats.extract(any_of({seats.begin(), seats.end()})).value());
    }
    if (five) cluster_.crash(any_of({seats.begin(), seats.end()}));
    if (const NodeId id = any_of({seats.begin(), seats.end()}); five && random_.percent(30))
      cluster_.set_tenure(id, Tenure::leaving);
    await_write("outliving the coordinator");
    if (!five) return;
    await("replacing the dead", [this] {
      const Seats& now = cluster_.catalog.oracle.latest().seats;
      const auto dead =
          std::ranges::count_if(now.current, [this](NodeId id) { return !cluster_[id].process.alive; });
      return !now.changing() && dead <= 1 ? "" : "two dead nodes have seats";
    });
    for (auto& node : cluster_.nodes) {
      if (!node.process.alive) continue;
      cluster_.crash(node.host.id);
      cluster_.start(node.host.id);
    }
    await_write("a restart of those that are left");
  }

  // One node stops hearing another, or all others. The cluster must settle on a coordinator all the same.
  void cut_for_good() {
    const std::vector<NodeId> present = present_nodes(cluster_.members);
    const NodeId one = cluster_.coordinator().value();
    const NodeId other = any_of(present);
    const auto way = random_.below(6);
    simulation_.trace("a lasting cut of kind {} between nodes {} and {}", way, one, other);
    if (way == 0 || way == 2) cluster_[one].process.deaf_to.insert(&cluster_[other].process);
    if (way == 1 || way == 2) cluster_[other].process.deaf_to.insert(&cluster_[one].process);
    cluster_[other].process.deaf = way == 3 || way == 5;
    cluster_[other].process.mute = way == 4 || way == 5;
    await_write("outliving a lasting cut");
    advance(timing::call + 1s);
    await_write("writing despite a lasting cut");
    expect_no_ballots("during a lasting cut", 2500ms);
  }

  Simulation& simulation_;
  Random& random_;
  BareCluster cluster_;
  CatalogFaults faults_;
  Millis pace_ = random_.one_of({30ms, 100ms, 400ms});  ///< The longest gap between two writes.
  Millis recovered_ = -8s;
  std::uint64_t values_ = 0;
  std::map<std::pair<Term, NodeId>, std::uint64_t>
      ordered_at_;  ///< The coordinator's writes when it saw the node leaving.
};

Outcome run_seed(std::uint64_t seed, std::string* trace) {
  Simulation simulation(seed, trace);
  Scenario scenario(simulation);
  return simulation.play([&] { scenario.run(); });
}

}  // namespace
}  // namespace cairn::sim

int main(int argc, char** argv) { return cairn::sim::run_campaign(argc, argv, cairn::sim::run_seed); }
