// Prints the catalog's figures. It has no goals, and runs only when asked for by name.
#include <algorithm>

#include "cluster.hpp"

namespace cairn::catalog {
namespace {

void measure(
    std::string_view what, int times, const std::function<void()>& work,
    const std::function<void()>& between = [] {}) {
  std::vector<double> ms;
  for (int i = 0; i < times; ++i) {
    const Instant start = Clock::now();
    work();
    ms.push_back(std::chrono::duration<double, std::milli>(Clock::now() - start).count());
    between();
  }
  std::ranges::sort(ms);
  fmt::print("{:<44} median {:8.2f} ms, p99 {:8.2f}, worst {:8.2f}\n", what, ms[times / 2],
             ms[times * 99 / 100], ms.back());
}

void measure_failover(Cluster& cluster, std::string_view what, std::size_t records) {
  const auto fail_over = [&] {
    cluster.stop({cluster.leader()});
    EXPECT_EQ(cluster.records().size(), records);
  };
  measure(what, 3, fail_over, [&] { cluster.found(); });
}

TEST(Figures, DISABLED_Print) {
  Cluster cluster(6);
  measure("found", 1, [&] { cluster.found(); });
  Catalog& catalog = cluster.at(cluster.leader());
  measure("write", 1000, [&] { catalog.write({{"version", std::string(200, 'x')}}, {}); });
  measure("confirm", 1000, [&] { catalog.write({}, {}); });
  measure_failover(cluster, "kill the leader, elect and load", 1);

  std::vector<Change> changes(200'000, {"", std::string(200, 'x')});
  for (std::size_t i = 0; i < changes.size(); ++i) changes[i].key = fmt::format("version/{}", i);
  measure("write 200,000 records", 1, [&] { cluster.write(changes); });
  measure_failover(cluster, "the same failover, with those records", 200'001);
  measure("heal a wiped member, with those records", 3, [&] {
    cluster.stop({2});
    cluster.wipe(2);
    cluster.found();
  });
  cluster.stop_all();
  measure("restart all, with those records", 1, [&] { cluster.found(); });
}

// As large as the bundles of 200,000 versions that each have 4 KiB of attributes.
TEST(Figures, DISABLED_LargeCatalog) {
  Cluster cluster(4);
  cluster.found();
  constexpr std::size_t bundles = 3125;
  for (std::size_t i = 0; i < bundles; ++i)
    cluster.write({{fmt::format("bundle/{}", i), std::string(270'000, 'x')}});
  measure_failover(cluster, "failover with 844 MB", bundles);
}

}  // namespace
}  // namespace cairn::catalog
