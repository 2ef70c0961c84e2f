// What `cairn recover` concludes from nodes that hold, lack or do not answer.
#include "node/recovery/unreadable.hpp"

#include "unit/node/fake_nodes.hpp"

namespace cairn::node {
namespace {

enum class Reply : std::uint8_t { all, nothing, all_but_last, failure, doubt };

/// Each segment has one data shard, so it is readable while any of the three nodes holds it.
class Readability : public testing::Test {
 protected:
  static constexpr NodeId nodes = 3;

  Readability() {
    map.groups = {{{0}, {1}, {2}}};
    map.nodes.assign(nodes, {.up = true});
    publish();
  }

  void serve(NodeId node, net::Router& router) {
    serve_now<protocol::FindShards>(router, [this, node](const protocol::FindShards& request) {
      asked_bytes[node] += serial::encode(request).size();
      if (replies[node] == Reply::failure) fail(Errc::invalid, "too large");
      std::vector<std::uint32_t> places;
      for (std::uint32_t place = 0; place < request.shards.size() && replies[node] != Reply::nothing;
           ++place) {
        if (replies[node] != Reply::all_but_last || request.shards[place].segment != segment(count - 1).id)
          places.push_back(place);
      }
      return replies[node] == Reply::doubt ? protocol::FindShards::Reply{.doubtful = places}
                                           : protocol::FindShards::Reply{places};
    });
  }

  void publish() {
    ++map.stamp.serial;
    cluster.links.adopt(map);
  }

  // The IDs are as long as any, so that fewer of them pass the limit of a message.
  static format::SegmentRef segment(std::uint32_t number) {
    return {{{TxnId{UINT64_MAX}, 999'999, UINT32_MAX, UINT32_MAX - number / 4}, (4 + number % 4) << 23},
            1,
            {0, 0b111}};
  }

  Errc check(const std::function<void()>& once_begun = [] {}) {
    const auto in_archive = [this](const std::string&) { return ++archive_requests, archived; };
    const auto relist = [this](const commit::query::Relist& found) {
      for (const auto& [slot, node] : found.holders) map.groups.at(found.group).at(slot).push_back(node);
      publish();
    };
    ReadabilityCheck check(cluster.links, in_archive, relist, {0ms}, {0, 1, 2}, disks_gone);
    once_begun();
    return attempt([&] {
             for (std::uint32_t number = 0; number < count; ++number) check.add(segment(number));
             check.settle();
           })
        .code();
  }

  std::uint32_t count = 5000;
  std::array<std::atomic<Reply>, nodes> replies{Reply::all, Reply::nothing, Reply::nothing};
  std::array<std::atomic<std::size_t>, nodes> asked_bytes{};
  bool archived = false;
  bool disks_gone = false;
  std::atomic<std::uint32_t> archive_requests = 0;
  commit::ClusterMap map;
  test::FakeNodes cluster{nodes, std::bind_front(&Readability::serve, this)};
};

TEST_F(Readability, ANodeMayHoldMoreShardsThanAMessageCanName) {
  count = 560'000;
  map.nodes[1].up = map.nodes[2].up = false;
  publish();
  EXPECT_EQ(check(), Errc::ok);
  EXPECT_GT(asked_bytes[0], limits::message_head_bytes);
  EXPECT_EQ(archive_requests, 0);
}

TEST_F(Readability, OneMissingSegmentIsALoss) {
  replies[0] = Reply::all_but_last;
  EXPECT_EQ(check(), Errc::lost);
}

TEST_F(Readability, TheArchiveIsAskedOnceForEachPack) {
  replies[0] = Reply::nothing;
  archived = true;
  EXPECT_EQ(check(), Errc::ok);
  EXPECT_EQ(archive_requests, count / 4);
}

TEST_F(Readability, AFailedQuestionIsNoLoss) {
  replies[0] = Reply::failure;
  EXPECT_EQ(check(), Errc::unavailable);
}

TEST_F(Readability, ADiskThatHasFailedIsNoLossAlsoOnANodeThatIsDown) {
  count = 2;
  replies[0] = Reply::doubt;
  map.nodes[0].up = false;
  publish();
  EXPECT_EQ(check(), Errc::unavailable);
  disks_gone = true;
  EXPECT_EQ(check(), Errc::lost);
}

TEST_F(Readability, AFailedQuestionDoesNotMatterIfOthersHoldEnough) {
  replies[1] = Reply::failure;
  EXPECT_EQ(check(), Errc::ok);
}

TEST_F(Readability, ANodeThatGoesDownMeanwhileIsNoLoss) {
  const auto go_down = [this] {
    replies[0] = Reply::failure;
    map.nodes[0].up = false;
    publish();
  };
  EXPECT_EQ(check(go_down), Errc::unavailable);
}

TEST_F(Readability, ANodeThatIsNamedAsStoppedCountsIfItAnswers) {
  map.nodes[0].up = false;
  publish();
  EXPECT_EQ(check(), Errc::ok);
  replies[0] = Reply::failure;
  EXPECT_EQ(check(), Errc::lost);
}

TEST_F(Readability, ANodeThatNoSlotListsIsAskedAndListed) {
  map.groups = {{{1}, {1}, {2}}};
  publish();
  EXPECT_EQ(check(), Errc::ok);
  EXPECT_EQ(map.groups[0][0], (commit::Slot{1, 0}));
}

}  // namespace
}  // namespace cairn::node
