// Ranks on several hosts that all read the same shards, from nodes that count what they send.
#include "client/cluster/common_reads.hpp"

#include <random>

#include "client/segments/shard_fetch.hpp"
#include "format/parity.hpp"
#include "unit/net/support.hpp"

namespace cairn::client {
namespace {

using protocol::ReadCommon;
using protocol::ReadShard;

/// Node I holds shard I. Hosts differ by the version that their ranks name to the sharer.
class Common : public testing::Test {
 protected:
  static constexpr std::uint32_t width = 9;
  static constexpr std::uint32_t length = 4 * MiB + 1;

  struct Rank {
    Rank(const Common& test, std::uint64_t host, const std::string& secret, bool has_node)
        : session({.secret = secret, .nodes = test.addresses, .local_home = has_node}, 1),
          sharer(std::make_shared<HostSharer>(session, TxnId{test.version + host}, 32 * MiB, true)) {
      session.links.adopt(test.map);
    }
    Session session;
    std::shared_ptr<HostSharer> sharer;
  };

  Common() {
    std::ranges::copy(whole.span(), padded.data());
    shards = format::cut(segment, padded);
    for (NodeId node = 0; node < width; ++node) {
      map.groups[0][segment.slot_of(node)] = {node};
      relays[node] = std::make_shared<CommonReads>(links, 32 * MiB);
    }
  }
  ~Common() override { network.stop(); }

  std::vector<Address> listen() {
    std::vector<Address> listening;
    for (NodeId node = 0; node < width; ++node) {
      net::Router router;
      router.on_call<ReadShard>([this, node](const ReadShard& read, const net::Call<ReadShard>& call) {
        ++asked[node];
        if (hung[node]) return held.put(call);
        if (missing[node]) return call.reply(Status{Errc::not_found, "missing"});
        if (read.stands_in) return held.put(call);
        if (read.most_copies > 0 && copies[node] >= read.most_copies) return call.reply(Buffer());
        ++copies[node];
        call.reply(shards[node].slice(read.offset, read.length));
      });
      router.on_call<ReadCommon>([this, node](const ReadCommon& read, const net::Call<ReadCommon>& call) {
        ++(read.for_hosts ? relayed : shared_by_nodes);
        if (refuses[node]) return call.reply(Status{Errc::unavailable, "busy"});
        relays[node]->serve(read, call);
      });
      listening.push_back(net::test::loopback(network.listen(
          net::test::loopback(0), {.on_message = std::bind_front(&net::Router::route, router)})));
    }
    return listening;
  }

  Rank& add(std::uint64_t host, bool has_node = false, const std::string& secret = net::test::secret) {
    return ranks.emplace_back(*this, host, secret, has_node);
  }
  ShardFetch start(Rank& rank, bool likely_common, std::uint32_t offset = 0, std::uint32_t size = length) {
    return {rank.session.links,
            {segment, offset, size},
            {.sharer = rank.sharer, .likely_common = likely_common, .silence = net::test::long_wait}};
  }
  bool reads(Rank& rank, bool likely_common = false) {
    return text_of(start(rank, likely_common).finish().value()) == text_of(whole);
  }

  const std::uint64_t version = random_u64();
  const format::SegmentRef segment{{}, length, {0, (1 << width) - 1}};
  const Buffer whole = net::test::random_bytes(length);
  const Buffer padded = Buffer::allocate(length + format::cut_padding_bytes);
  std::vector<Buffer> shards;
  std::array<std::atomic<int>, width> asked{}, copies{};
  std::array<std::atomic<bool>, width> hung{}, missing{}, refuses{};
  std::atomic<int> relayed = 0, shared_by_nodes = 0;
  net::test::Mailbox<net::Call<ReadShard>> held;
  commit::ClusterMap map{.stamp = {.serial = 1},
                         .nodes = std::vector<commit::NodeView>(width, {.up = true}),
                         .groups = {commit::Group(width)}};
  net::Network network{net::test::secret, 2};
  const std::vector<Address> addresses = listen();
  Links links{network, addresses};
  std::array<std::shared_ptr<CommonReads>, width> relays;
  std::list<Rank> ranks;
};

TEST_F(Common, AfterTwoCopiesEachHostFetchesOne) {
  for (const std::uint64_t host : {0, 1}) {
    for (int rank = 0; rank < 5; ++rank) EXPECT_TRUE(reads(add(host)));
  }
  EXPECT_EQ(copies[0], 2 + 2);
}

TEST_F(Common, ThoseWhoExpectItDoNotEvenAskTheHolder) {
  std::list<ShardFetch> fetches;
  for (int rank = 0; rank < 5; ++rank) fetches.push_back(start(add(0), true));
  for (ShardFetch& fetch : fetches) EXPECT_TRUE(text_of(fetch.finish().value()) == text_of(whole));
  EXPECT_EQ(asked[0], 1);
}

TEST_F(Common, AHostsOwnNodeSharesInPlaceOfARank) {
  Rank& rank = add(0, true);
  for (int round = 0; round < 3; ++round) EXPECT_TRUE(reads(rank, true));
  EXPECT_EQ(copies[0], 1);
  EXPECT_GE(shared_by_nodes, 3 * (width - 2));
}

TEST_F(Common, FurtherHostsGetItFromAFewRelays) {
  for (int host = 0; host < 20; ++host) EXPECT_TRUE(reads(add(host), true));
  EXPECT_THAT(copies[0].load(), testing::AllOf(testing::Gt(6), testing::Le(6 + 3)));
  EXPECT_GE(relayed, (20 - 6) * (width - 2));
}

TEST_F(Common, AnotherCredentialGetsNothingFromTheSharer) {
  EXPECT_TRUE(reads(add(0), true));
  EXPECT_TRUE(reads(add(0, false, issue_credential(net::test::secret, CredentialId::owner)), true));
  EXPECT_EQ(copies[0], 2);
}

TEST_F(Common, RanksOutliveTheirSharer) {
  Rank& first = add(0);
  Rank& second = add(0);
  EXPECT_TRUE(reads(first, true) && reads(second, true));
  ranks.pop_front();
  EXPECT_TRUE(reads(second, true));
}

TEST_F(Common, ALoadIsWithdrawnOnlyWhenNobodyWantsIt) {
  hung[0] = true;
  Rank& rank = add(0);
  std::optional<ShardFetch> first = start(rank, true, 0, 100);
  std::optional<ShardFetch> second = start(rank, true, 0, 100);
  const auto call = held.take();
  first.reset();
  EXPECT_TRUE(start(rank, true, segment.shard_bytes(), 1).finish().ok());
  EXPECT_FALSE(call.withdrawn.stop_requested());
  second.reset();
  EXPECT_TRUE(net::test::eventually([&] { return call.withdrawn.stop_requested(); }));
}

TEST_F(Common, AnyMixOfRanksRangesAndFailuresGivesTheBytes) {
  std::mt19937 random(GTEST_FLAG_GET(random_seed));
  for (int rank = 0; rank < 12; ++rank) add(random() % 4, random() % 3 == 0);
  for (int round = 0; round < 12; ++round) {
    for (NodeId node = 0; node < width; ++node) {
      missing[node] = false;
      refuses[node] = random() % 4 == 0;
      copies[node] = static_cast<int>(random() % 8);
    }
    for (auto bad = random() % 3; bad > 0; --bad) missing[random() % width] = true;
    const std::uint32_t offset = random() % length;
    const std::uint32_t size = 1 + random() % (length - offset);
    std::list<ShardFetch> fetches;
    for (Rank& rank : ranks) fetches.push_back(start(rank, random() % 2 == 0, offset, size));
    fetches.remove_if([&](const ShardFetch&) { return random() % 4 == 0; });
    for (ShardFetch& fetch : fetches)
      EXPECT_TRUE(text_of(fetch.finish().value()) == text_of(whole.slice(offset, size))) << round;
  }
}

}  // namespace
}  // namespace cairn::client
