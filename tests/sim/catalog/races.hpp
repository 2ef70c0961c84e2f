// Runs scripts on the real Replica and Proposer. The oracle watches too.
#pragma once

#include <gtest/gtest.h>

#include "sim/catalog/cluster.hpp"

namespace cairn::sim {

using namespace catalog;

inline const Nodes everyone{0, 1, 2, 3, 4, 5, 6, 7};

template <class Body>
bool is(const Request& request) {
  return std::holds_alternative<Body>(request.body);
}

class Races : public testing::Test {
 protected:
  using Filter = std::function<bool(const Request&)>;

  /// Starts the nodes. Each answers, but makes no calls until `reach` lets it.
  void start(std::uint32_t count, Sizes sizes = {}) {
    cluster_.emplace(simulation_, count, 1);
    cluster().catalog.sizes = sizes;
    cluster().catalog.founding = founding;
    cluster().catalog.intercept = [this](const Request& request, const Schedule::Action& deliver) {
      if (!reach[request.from].contains(request.to)) return;
      arrived_.emplace_back(request, deliver);
      if (!held || !held(request)) deliver();
    };
    for (NodeId id = 0; id < count; ++id) cluster().start(id);
  }

  /// The same, and node 0 founds the catalog and leads it.
  void found(std::uint32_t count, Sizes sizes = {}) {
    start(count, sizes);
    ASSERT_TRUE(elects(0, everyone));
    run(1s);
  }

  void run(Millis time) {
    try {
      simulation_.schedule.run_until(simulation_.now() + time);
    } catch (const Violation& violation) {
      throw std::runtime_error(violation.what);
    }
  }

  bool eventually(const std::function<bool()>& condition, Millis wait = 30s) {
    for (const Millis end = simulation_.now() + wait; !condition(); run(5ms)) {
      if (simulation_.now() > end) return false;
    }
    return true;
  }

  /// Lets the node call those nodes, and says whether it then wins and loads a term.
  bool elects(NodeId id, const Nodes& nodes) {
    reach[id] = nodes;
    return eventually([&] { return cluster()[id].idle; });
  }

  /// Whether the coordinator's write is acknowledged.
  bool write(NodeId id, const std::string& key) {
    const std::uint64_t before = cluster()[id].writes;
    cluster().submit(id, {{key, "value"}});
    return eventually([&] { return cluster()[id].writes > before; }, 500ms);
  }

  /// The last such request arrives again, or at last.
  void deliver(const Filter& filter) {
    const auto last = std::find_if(arrived_.rbegin(), arrived_.rend(),
                                   [&](const auto& entry) { return filter(entry.first); });
    ASSERT_NE(last, arrived_.rend());
    Schedule::Action(last->second)();
    run(50ms);
  }

  void crash(const Nodes& nodes) {
    for (const NodeId id : nodes) cluster().crash(id);
  }

  void restart(const Nodes& nodes) {
    crash(nodes);
    for (const NodeId id : nodes) cluster().start(id);
  }

  void put_back(NodeId id, const CatalogDisk& old) {
    cluster().replace_disk(id, old);
    cluster().start(id);
  }

  BareCluster& cluster() { return *cluster_; }
  const CatalogDisk& disk(NodeId id) { return cluster()[id].host.disk(); }
  bool has(NodeId id, const std::string& key) { return disk(id).records->contains(key); }

  Founding founding = Founding::by_first;
  std::map<NodeId, Nodes> reach;  ///< Whom each node's calls arrive at.
  Filter held;                    ///< Such requests wait for `deliver`.

 private:
  Simulation simulation_{1, nullptr};
  std::optional<BareCluster> cluster_;
  std::vector<std::pair<Request, Schedule::Action>> arrived_;
};

}  // namespace cairn::sim
