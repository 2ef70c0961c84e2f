#include <gmock/gmock.h>

#include "cli/job/countdown.hpp"
#include "cli/job/layout.hpp"

namespace cairn::cli::job {
namespace {

using testing::ElementsAre;

TEST(HostList, ExpandsAsSchedulersWrite) {
  EXPECT_THAT(
      expand_hosts("c[08-10,2],login\nr[1-2]n[0-1].lab"),
      ElementsAre("c08", "c09", "c10", "c2", "login", "r1n0.lab", "r1n1.lab", "r2n0.lab", "r2n1.lab"));
  for (const char* bad :
       {"c[1-", "c[]", "c[3-1]", "c[a-b]", "-c", "c;d", "c[0-99999999999]", "c[0-9999]d[0-9999]"})
    EXPECT_THROW(expand_hosts(bad), Invalid) << bad;
  EXPECT_TRUE(same_host("c1", "c1.lab"));
  EXPECT_FALSE(same_host("10.0.0.1", "10.0.0.2"));
}

TEST(Allocation, ReadsEachSchedulersTimeLeft) {
  EXPECT_EQ(parse_time_left(Scheduler::slurm, "2-03:04:05\n"), 51h + 4min + 5s);
  EXPECT_EQ(parse_time_left(Scheduler::slurm, "4:05\n"), 4min + 5s);
  EXPECT_EQ(parse_time_left(Scheduler::slurm, "UNLIMITED\n"), std::nullopt);
  EXPECT_EQ(parse_time_left(Scheduler::pbs, "    Resource_List.walltime = 120:00:00\n"), 120h);
  EXPECT_EQ(parse_time_left(Scheduler::lsf, "11:29 L\n"), 11h + 29min);
  EXPECT_EQ(parse_time_left(Scheduler::lsf, "11:29 E\n"), std::nullopt);
  EXPECT_EQ(parse_time_left(Scheduler::flux, "4294967295\n"), std::nullopt);
}

std::vector<Offer> offers_of(std::size_t hosts) {
  std::vector<Offer> offers;
  for (std::size_t host = 0; host < hosts; ++host) {
    const std::string name = fmt::format("c{}", host);
    offers.push_back({name, "", {name, 10'000}, "/nvme/job", 100 * GiB, 64 * GiB});
  }
  return offers;
}

TEST(Layout, GivesEveryCountOfHostsAValidCluster) {
  for (const auto& [hosts, nodes] :
       std::map<std::size_t, std::size_t>{{1, 4}, {2, 4}, {3, 6}, {5, 5}, {3000, 1024}}) {
    const Layout layout = lay_out(offers_of(hosts), {});
    std::set<Address> addresses;
    std::uint64_t bytes = 0;
    for (const NodeConfig& node : layout.nodes) {
      addresses.insert({node.address, {node.address.host, node.http_port.value()}});
      bytes += node.capacity_bytes;
    }
    EXPECT_EQ(addresses.size(), 2 * nodes);
    EXPECT_EQ(bytes, layout.hosts * 50 * GiB);
  }
}

TEST(Layout, KeepsToItsShareOfMemoryAndLeavesOutFullHosts) {
  std::vector<Offer> offers = offers_of(5);
  offers[0].in_memory = true;
  offers[1].free_bytes = MiB;
  offers[2].memory_bytes = 4 * GiB;
  const Layout layout = lay_out(offers, {});
  EXPECT_EQ(layout.nodes.at(0).capacity_bytes, 16 * GiB);
  EXPECT_TRUE(layout.nodes_of_hosts.at(1).empty());
  EXPECT_THAT(layout.unusable.begin()->second, ElementsAre("c1"));
  EXPECT_EQ(layout.node_memory_bytes, 256 * MiB);
}

TEST(Margins, LeaveTimeForTheBacklogAndOneMoreVersion) {
  Activity activity{.drain = {.left_bytes = 400'000'000, .bytes_per_s = 1'000'000}};
  activity.timeline.push_back(
      {"sim",
       {.state = State::committed, .stored_bytes = 200'000'000, .times = {.opened = 1s, .decided = 21s}}});
  const Margins margins = margins_for(activity, 1min, 1h);
  EXPECT_EQ(margins.stop, 510s);
  EXPECT_EQ(margins.hurry, 910s);
  EXPECT_EQ(margins.warn, 510s + 1min + 330s);
  EXPECT_EQ(margins_for({}, 1min, 1h).warn, 10s + 1min + 90min);
}

TEST(Margins, AFirstVersionWhoseDrainIsNotMeasuredEndsNoCommandEarly) {
  Activity activity{.now = 25s, .drain = {.left_bytes = GiB}};
  activity.timeline.push_back(
      {"sim", {.state = State::committed, .stored_bytes = GiB, .times = {.decided = 21s}}});
  EXPECT_EQ(margins_for(activity, 1min, 1h).stop, 15s);
}

}  // namespace
}  // namespace cairn::cli::job
