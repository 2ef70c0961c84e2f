// Which node a reader takes for an evicted segment's owner, while that node pauses or after it has gone.
#include "client/segments/segment_reader.hpp"
#include "unit/net/support.hpp"

namespace cairn::client {
namespace {

/// A node that is asked stands still until `resume`, and gives no sign of life.
class Owners : public testing::Test {
 protected:
  ~Owners() override {
    resume();
    network.stop();
    servers.stop();
  }

  std::vector<Address> listen() {
    net::Router router;
    router.on_call<protocol::StageSegment>([this](const auto&, const auto& call) {
      resumed.wait(false);
      call.reply(false);
    });
    const net::ServerHooks hooks{.on_message = std::bind_front(&net::Router::route, router)};
    const auto one = [&] { return net::test::loopback(servers.listen(net::test::loopback(0), hooks)); };
    return {one(), one()};
  }

  void resume() {
    resumed = true;
    resumed.notify_all();
  }
  Errc ask(Wait wait) {
    return links.start(owner, Lane::bulk_read, protocol::StageSegment{}, wait).get().code();
  }

  const format::SegmentId segment{};
  std::atomic<bool> resumed = false;
  net::Network servers{net::test::secret, 1};
  net::Network network{net::test::secret, 1};
  Links links{network, listen()};
  const NodeId owner = owner_of(links, segment);
};

TEST_F(Owners, ASilentOneKeepsItsStagingAndHasAStandInOnlyUntilItIsHeard) {
  ASSERT_EQ(ask({}), Errc::unavailable);
  links.suspect(owner, net::test::long_wait);
  EXPECT_NE(owner_of(links, segment), owner);
  EXPECT_EQ(stager_of(links, segment), owner);

  resume();
  ASSERT_EQ(ask({.silence = net::test::long_wait}), Errc::ok);
  EXPECT_EQ(owner_of(links, segment), owner);
}

TEST_F(Owners, OneWhoseConnectionBreaksLosesItsStaging) {
  servers.stop();
  ASSERT_EQ(ask({.silence = net::test::long_wait}), Errc::unavailable);
  links.suspect(owner, net::test::long_wait);
  EXPECT_TRUE(net::test::eventually([&] { return stager_of(links, segment) != owner; }));
}

TEST_F(Owners, OneThatIsDownByTheMapLosesItsStaging) {
  commit::ClusterMap map{.nodes = std::vector<commit::NodeView>(2, {.up = true})};
  map.nodes[owner].up = false;
  ++map.stamp.serial;
  links.adopt(map);
  EXPECT_NE(stager_of(links, segment), owner);
}

}  // namespace
}  // namespace cairn::client
