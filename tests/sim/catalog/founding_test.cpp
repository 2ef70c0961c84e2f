// A job's catalog, whose first seats each found it for themselves.
#include "sim/catalog/races.hpp"

namespace cairn::sim {
namespace {

// Any two of the first seats are late, by up to twice the wait for them, or never come. The oracle watches.
TEST(JobFounding, AnyThreeOfTheFirstFiveSufficeAndLateOnesLoseNoWrite) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    Simulation simulation(seed, nullptr);
    Random& random = simulation.random;
    BareCluster cluster(simulation, random.one_of({5, 6, 8}), 1);
    cluster.catalog.founding = Founding::by_each;
    cluster.catalog.failing_calls = random.one_of({0, 0, 50});
    cluster.on_idle = [&](NodeId id) {
      simulation.schedule.after(cluster[id].process, 100ms, [&, id] {
        if (cluster[id].idle) cluster.submit(id, {{"key", std::to_string(simulation.now().count())}});
      });
    };
    const Nodes late{static_cast<NodeId>(random.below(5)), static_cast<NodeId>(random.below(5))};
    try {
      for (NodeId id = 0; id < cluster.nodes.size(); ++id) {
        if (!late.contains(id)) cluster.start(id);
      }
      for (const NodeId id : late) {
        simulation.schedule.run_until(simulation.now() + random.between(0ms, 6s));
        if (random.percent(40)) cluster.start(id);
      }
      cluster.catalog.failing_calls = 0;
      simulation.schedule.run_until(simulation.now() + 15s);
    } catch (const Violation& violation) {
      FAIL() << seed << ": " << violation.what;
    }
    const std::optional<NodeId> coordinator = cluster.coordinator();
    EXPECT_TRUE(coordinator && cluster[*coordinator].writes > 0) << seed;
  }
}

TEST_F(Races, ThreeBlankSeatsDoNotFoundAJobsCatalogThatHasServed) {
  founding = Founding::by_each;
  found(5);
  ASSERT_TRUE(write(0, "kept"));
  crash({0, 1});
  for (const NodeId id : {2, 3, 4}) put_back(id, {});
  EXPECT_FALSE(elects(2, everyone));
}

}  // namespace
}  // namespace cairn::sim
