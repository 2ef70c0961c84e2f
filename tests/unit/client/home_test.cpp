// What a process asks of the nodes while none of them has a coordinator.
#include "client/cluster/home.hpp"

#include "client/cluster/protocol.hpp"
#include "unit/commit/rig.hpp"
#include "unit/net/support.hpp"

namespace cairn::client {
namespace {

class Election : public testing::Test {
 protected:
  static constexpr NodeId nodes = 30;

  ~Election() override {
    session.network.stop();
    network.stop();
  }

  std::vector<Address> listen() {
    const Status electing{Errc::unavailable, "there is no coordinator"};
    std::vector<Address> addresses;
    for (NodeId node = 0; node < nodes; ++node) {
      const auto in_touch = [this, node] { return over && node != cut_off; };
      net::Router router;
      router.on_call<commit::Ask>([=](const commit::Ask&, const auto& call) { call.reply(electing); });
      router.on_call<protocol::InTouch>([=](protocol::InTouch, const auto& call) {
        call.reply(in_touch() ? Result<Done>(Done{}) : electing);
      });
      router.on_notice<commit::ReportNotice>([=](const commit::ReportNotice& notice, const auto& peer) {
        const auto verdict = in_touch() ? std::optional(commit::Verdict{}) : std::nullopt;
        peer->notify(
            net::pack(commit::VerdictNotice{notice.report.party, verdict, verdict.has_value(), 10s}));
      });
      const net::ServerHooks hooks{.on_message = std::bind_front(&net::Router::route, router),
                                   .admit = [this](CredentialId) { ++handshakes; }};
      addresses.push_back(net::test::loopback(network.listen(net::test::loopback(0), hooks)));
    }
    return addresses;
  }

  std::atomic<bool> over = false;
  std::atomic<NodeId> cut_off = nodes;
  std::atomic<int> handshakes = 0;
  net::Network network{net::test::secret, 1};
  Session session{{net::test::secret, listen()}, 1};
  Home home{session};
};

TEST_F(Election, AWriterLeavesItsHomeOnlyForANodeThatIsInTouch) {
  session.links.adopt({{1}, 0, std::vector<commit::NodeView>(nodes, {.up = true}), {{{0}}}});
  cut_off = session.contact();
  Home::Seat seat(home, commit::claim_of(0, "job"));
  EXPECT_EQ(attempt([&] { return seat.admission(2s); }).code(), Errc::unavailable);
  EXPECT_EQ(seat.standing().moves, 0U);
  over = true;
  EXPECT_NO_THROW(seat.admission(60s));
  EXPECT_NE(seat.standing().home, cut_off);
}

TEST_F(Election, AQuestionDoesNotGoRoundAllNodes) {
  session.links.adopt({{1}, 0, std::vector<commit::NodeView>(nodes, {.up = true}), {{{0}}}});
  EXPECT_EQ(attempt([&] { return session.ask({commit::query::Health{}}, {2s}); }).code(), Errc::unavailable);
  EXPECT_LE(handshakes, 14);
}

TEST(SearchForAHome, TriesEachRackBeforeAnyAgain) {
  Membership members(14);
  for (NodeId node = 0; node < members.size(); ++node)
    members[node].rack = std::to_string(std::max(node / 2, 3U));
  for (std::uint64_t random = 0; random < 20; ++random) {
    NodeSearch search;
    std::set<std::string> racks{members[0].rack};
    for (NodeId node = 0; racks.size() < 4;) {
      node = search.next(node, members, [](NodeId) { return true; }, random);
      ASSERT_TRUE(racks.insert(members[node].rack).second);
    }
  }
}

}  // namespace
}  // namespace cairn::client
