#include "client/tiers/census.hpp"
#include "node/shards/shard_service.hpp"
#include "unit/node/fake_nodes.hpp"

namespace cairn::node {
namespace {

TEST(Held, ANodesVersionsAreListedInPagesAndAListThatBreaksOffIsAFailure) {
  constexpr std::uint64_t count = 100'000;
  std::vector<store::TxnUsage> txns;
  for (std::uint64_t number = 1; number <= count; ++number) txns.push_back({TxnId{number}, number});
  const auto serve = [&](NodeId node, net::Router& router) {
    serve_now<protocol::ListHeld>(router, [&txns, node](const protocol::ListHeld& request) {
      if (node == 1 && request.from != TxnId::none) fail(Errc::unavailable, "down");
      return held_page(txns, request);
    });
  };
  test::FakeNodes cluster(2, serve);

  auto lists = client::list_held(cluster.links, {.silence = net::test::long_wait});
  EXPECT_TRUE(std::ranges::equal(lists[0].value(), txns, {}, &protocol::Held::txn, &store::TxnUsage::txn));
  EXPECT_EQ(lists[1].code(), Errc::unavailable);
}

}  // namespace
}  // namespace cairn::node
