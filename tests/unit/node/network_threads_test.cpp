#include "node/network_threads.hpp"

#include <gtest/gtest.h>

#include <future>

namespace cairn::node {
namespace {

/// What node 0 chooses when it is confined to that many cores. Nothing if the test has fewer.
std::optional<unsigned> threads_on(int cores, const ClusterConfig& config) {
  const auto confined = [&]() -> std::optional<unsigned> {
    cpu_set_t set;
    EXPECT_EQ(sched_getaffinity(0, sizeof set, &set), 0);
    if (CPU_COUNT(&set) < cores) return std::nullopt;
    for (int core = 0; CPU_COUNT(&set) > cores; ++core) CPU_CLR(core, &set);
    EXPECT_EQ(sched_setaffinity(0, sizeof set, &set), 0);
    return network_threads(config, 0);
  };
  return std::async(std::launch::async, confined).get();
}

TEST(NetworkThreads, ANodeWithOneCoreHasTwo) { EXPECT_EQ(threads_on(1, {.nodes = {{}}}), 2U); }

TEST(NetworkThreads, TheActiveNodesOfAHostDivideItsCores) {
  ClusterConfig config{.nodes = {{.address = {"a", 1}}, {.address = {"b", 1}}}};
  if (!threads_on(6, config)) GTEST_SKIP() << "it needs six cores";
  EXPECT_EQ(threads_on(6, config), 6U);
  config.nodes.push_back({.address = {"a", 2}, .retired = true});
  EXPECT_EQ(threads_on(6, config), 6U);
  config.nodes.push_back({.address = {"a", 3}});
  EXPECT_EQ(threads_on(6, config), 3U);
}

}  // namespace
}  // namespace cairn::node
