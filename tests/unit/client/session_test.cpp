// A process whose map is out of date: the nodes that it shows as up have retired since.
#include "client/cluster/session.hpp"

#include "client/cluster/home.hpp"
#include "unit/commit/rig.hpp"
#include "unit/net/support.hpp"

namespace cairn::client {
namespace {

/// The last node serves, and the map has it down. The others no longer reach a coordinator.
class StaleMap : public testing::Test {
 protected:
  static constexpr NodeId serving = 4;

  StaleMap() {
    map.nodes[serving].up = false;
    session.links.adopt(map);
    while (session.contact() == serving) session.leave_contact(serving);
  }
  ~StaleMap() override { network.stop(); }

  std::vector<Address> listen() {
    std::vector<Address> addresses;
    for (NodeId node = 0; node <= serving; ++node) {
      net::Router router;
      router.on_call<commit::Ask>([node](const commit::Ask&, const auto& call) {
        if (node != serving) return call.reply(Status{Errc::unavailable, "there is no coordinator"});
        call.reply(commit::Answer{});
      });
      router.on_notice<commit::ReportNotice>([node](const commit::ReportNotice& notice, const auto& peer) {
        if (node == serving)
          peer->notify(net::pack(commit::VerdictNotice{notice.report.party, commit::Verdict{}, true, 10s}));
      });
      const net::ServerHooks hooks{.on_message = std::bind_front(&net::Router::route, router)};
      addresses.push_back(net::test::loopback(network.listen(net::test::loopback(0), hooks)));
    }
    return addresses;
  }

  net::Network network{net::test::secret, 1};
  commit::ClusterMap map{{1}, 0, std::vector<commit::NodeView>(serving + 1, {.up = true}), {{{0}}}};
  Session session{{net::test::secret, listen()}, 1};
};

TEST_F(StaleMap, AQuestionReachesTheNodeThatServes) {
  EXPECT_NO_THROW(session.ask({commit::query::Health{}}, {30s}));
  EXPECT_EQ(session.contact(), serving);
}

TEST_F(StaleMap, AWriterFindsTheNodeThatServes) {
  Home home(session);
  {
    Home::Seat seat(home, commit::claim_of(0, "job"));
    EXPECT_NO_THROW(seat.admission(30s));
    EXPECT_EQ(seat.standing().home, serving);
    EXPECT_EQ(session.contact(), serving);
  }
  session.network.stop();
}

TEST_F(StaleMap, OnlyOtherGroupsOrMembersAreWaitedFor) {
  ++map.stamp.serial;
  EXPECT_NO_THROW(session.await_map(map.stamp, {0s}));

  map.set_groups({{{serving}}});
  EXPECT_EQ(attempt([&] { session.await_map(map.stamp, {10ms}); }).code(), Errc::unavailable);
  network.schedule(10ms, [this] { session.links.adopt(map); });
  session.await_map(map.stamp, {30s});
  EXPECT_EQ(session.links.map()->groups, map.groups);
  network.stop();
}

}  // namespace
}  // namespace cairn::client
