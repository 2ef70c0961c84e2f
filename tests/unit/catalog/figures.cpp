// Prints the figures in docs/catalog.md. It has no goals, and runs only when asked for by name.
#include <algorithm>
#include <csignal>

#include "cluster.hpp"

namespace cairn::catalog {
namespace {

void measure(std::string_view what, int times, const std::function<void()>& work) {
  std::vector<double> ms;
  for (int i = 0; i < times; ++i) {
    const Instant start = Clock::now();
    persevere(work);
    ms.push_back(std::chrono::duration<double, std::milli>(Clock::now() - start).count());
  }
  std::ranges::sort(ms);
  fmt::print("{:<44} median {:8.2f} ms, p99 {:8.2f}, worst {:8.2f}\n", what, ms[times / 2],
             ms[times * 99 / 100], ms.back());
}

TEST(Figures, DISABLED_Print) {
  Cluster cluster(6);
  measure("found", 1, [&] { cluster.found(); });
  {
    const auto catalog = cluster.claim(5).first;
    const auto write = [&] { catalog->write({{"version", std::string(200, 'x')}}, {}); };
    measure("write", 1000, write);
    measure("confirm", 1000, [&] { catalog->confirm({}); });
    for (NodeId node = 0; node < 5; ++node) {
      cluster.signal_member(node, SIGSTOP);
      measure(fmt::format("write, member {} paused", node), 200, write);
      cluster.signal_member(node, SIGCONT);
      cluster.await_full_strength();
    }
    std::vector<Change> changes(200'000, {"", std::string(200, 'x')});
    for (std::size_t i = 0; i < changes.size(); ++i) changes[i].key = fmt::format("version/{}", i);
    measure("write 200,000 records", 1, [&] { catalog->write(changes, {}); });
  }
  measure("claim with 200,000 records", 1, [&] { EXPECT_EQ(cluster.records(0).size(), 200'001U); });
  measure("heal a wiped member, with those records", 3, [&] {
    cluster.stop(2);
    cluster.wipe(2);
    cluster.start(2);
    cluster.await_full_strength();
  });
  cluster.stop_all();
  measure("restart all, with those records", 1, [&] {
    cluster.start_all();
    cluster.await_full_strength();
  });
}

// As large as the bundles of 200,000 versions that each have 4 KiB of attributes.
TEST(Figures, DISABLED_LargeCatalog) {
  Cluster cluster(4);
  cluster.found();
  constexpr std::size_t bundles = 3125;
  {
    const auto catalog = cluster.claim(0).first;
    for (std::size_t i = 0; i < bundles; ++i)
      persevere([&] { catalog->write({{fmt::format("bundle/{}", i), std::string(270'000, 'x')}}, {}); });
  }
  measure("claim with 844 MB", 1, [&] { EXPECT_EQ(cluster.records(1).size(), bundles); });
}

}  // namespace
}  // namespace cairn::catalog
