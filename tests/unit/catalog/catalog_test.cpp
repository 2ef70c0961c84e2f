// Claims, writes and the guard, on a healthy cluster and with members paused.
#include <csignal>

#include "catalog/gateway.hpp"
#include "catalog/guarded_catalog.hpp"
#include "cluster.hpp"

namespace cairn::catalog {
namespace {

TEST(Catalog, ANewTermFencesTheOldOneAndLoadsItsRecords) {
  Cluster cluster(6);
  cluster.found();
  EXPECT_TRUE(cluster.status(4).member);
  EXPECT_FALSE(cluster.status(5).member);

  const auto first = cluster.keeper(5).open();
  Office vacant;
  persevere([&] { vacant = first->office({}); });
  EXPECT_EQ(vacant.term, Term{1} << 32);
  EXPECT_FALSE(vacant.node);
  EXPECT_THROW(first->write({{"early", "1"}}, {}), Refused);
  persevere([&] { EXPECT_EQ(first->claim(vacant, {}).first.term, vacant.term + 1); });
  EXPECT_THROW(cluster.keeper(5).open()->claim(vacant, {}), Refused);

  const std::string binary("\0\xff/\n", 4);
  persevere([&] { first->write({{"a", "1"}, {"gone", "2"}, {binary, binary}, {"", ""}, {"a", "3"}}, {}); });
  persevere([&] { first->write({{"gone", std::nullopt}}, {}); });
  persevere([&] { first->confirm({}); });

  const auto [second, records] = cluster.claim(1);
  EXPECT_EQ(records, (Records{{"", ""}, {binary, binary}, {"a", "3"}}));
  EXPECT_THROW(first->confirm({}), Refused);
  EXPECT_THROW(first->write({{"a", "late"}}, {}), Refused);
  EXPECT_EQ(first->office({}).node, 1U);
  EXPECT_EQ(cluster.records(2), records);
}

TEST(Catalog, AConfirmationIsAnEntryInTheLogThatChangesNothing) {
  Cluster cluster(4);
  cluster.found();
  const auto catalog = cluster.claim(0).first;
  Gateway gateway(cluster.config, cluster.book(), 0, cluster.memory(0).roster.catalog);
  const auto status = [&] {
    etcd::Json reply;
    persevere([&] {
      gateway.call(0, etcd::write_nothing(), 5s).value();  // This member has then caught up.
      reply = gateway.call(0, etcd::status(), 5s).value();
    });
    return reply;
  };
  const etcd::Json before = status();
  for (int i = 0; i < 50; ++i) persevere([&] { catalog->confirm({}); });
  const etcd::Json now = status();
  EXPECT_GE(etcd::number_field(now, "raftIndex"), etcd::number_field(before, "raftIndex") + 50);
  EXPECT_EQ(etcd::revision_of(now), etcd::revision_of(before));
}

TEST(Catalog, LongListsAndLargeValuesSurviveAndReachANewMember) {
  Cluster cluster(4);
  cluster.found();
  Records expected{{"large", std::string(atomic_bytes - 5, 'x')}};
  {
    const auto catalog = cluster.claim(0).first;
    persevere([&] { catalog->write({{"large", expected["large"]}}, {}); });
    EXPECT_THROW(catalog->write({{"larger", expected["large"]}}, {}), Invalid);
    std::vector<Change> changes;
    for (int i = 0; i < 20'050; ++i) {
      changes.push_back({fmt::format("version/{}", i), std::to_string(i)});
      expected[changes.back().key] = *changes.back().value;
    }
    persevere([&] { catalog->write(changes, {}); });
  }
  cluster.stop(0);
  cluster.wipe(0);
  cluster.start(0);
  cluster.await_full_strength();
  EXPECT_TRUE(cluster.records(0) == expected);
}

TEST(Catalog, PagesAreSizedByTheirBytes) {
  EXPECT_EQ(next_page(256, 64 * MiB), 32U);
  EXPECT_EQ(next_page(1, atomic_bytes + 1), 1U);
  EXPECT_EQ(next_page(256, 50 * KiB), 10'000U);
}

TEST(Catalog, OnePausedMemberStopsNoWrite) {
  Cluster cluster(5);
  cluster.found();
  const auto catalog = cluster.claim(0).first;
  for (NodeId paused = 0; paused < 5; ++paused) {
    cluster.signal_member(paused, SIGSTOP);
    for (int i = 0; i < 3; ++i)
      persevere([&] { catalog->write({{"last", fmt::format("{} {}", paused, i)}}, {}); });
    persevere([&] { catalog->confirm({}); });
    cluster.signal_member(paused, SIGCONT);
  }
  // The paused members have woken with copies of old requests in their sockets.
  cluster.await_full_strength();
  EXPECT_EQ(cluster.records(3), (Records{{"last", "4 2"}}));
}

TEST(Catalog, AWriteOnThreeDisksOfFiveIsNotConfirmed) {
  Cluster cluster(5);
  cluster.found();
  const auto catalog = cluster.claim(0).first;
  cluster.signal_member(3, SIGSTOP);
  cluster.signal_member(4, SIGSTOP);
  persevere([&] { catalog->confirm({}); });
  EXPECT_THROW(catalog->write({{"a", "1"}}, {}), Unavailable);
  EXPECT_THROW(catalog->write({{"b", "2"}}, {}), Invalid);

  Gateway gateway(cluster.config, cluster.book(), 0, cluster.memory(0).roster.catalog);
  persevere([&] { EXPECT_EQ(etcd::value_of(gateway.call(0, etcd::read("r/a"), 5s).value()), "1"); });
  const auto rival = cluster.keeper(1).open();
  Office seen;
  persevere([&] { seen = rival->office({}); });
  EXPECT_THROW(rival->claim(seen, {}), Unavailable);

  cluster.signal_member(3, SIGCONT);
  persevere([&] { EXPECT_EQ(rival->claim(seen, {}).second, (Records{{"a", "1"}})); });
}

TEST(Catalog, ARepeatedWriteIsReadBackAndAStopEndsTheWait) {
  Cluster cluster(4);
  cluster.found();
  const auto catalog = cluster.claim(0).first;
  std::stop_source stopped;
  stopped.request_stop();
  EXPECT_THROW(catalog->confirm(stopped.get_token()), Unavailable);

  cluster.signal_member(2, SIGSTOP);
  cluster.signal_member(3, SIGSTOP);
  EXPECT_THROW(catalog->write({{"a", "1"}}, {}), Unavailable);
  EXPECT_THROW(catalog->confirm({}), Unavailable);
  cluster.signal_member(2, SIGCONT);
  cluster.signal_member(3, SIGCONT);
  persevere([&] { catalog->write({{"a", "1"}}, {}); });
  persevere([&] { catalog->write({{"a", "2"}}, {}); });
  EXPECT_EQ(cluster.records(1), (Records{{"a", "2"}}));
}

}  // namespace
}  // namespace cairn::catalog
