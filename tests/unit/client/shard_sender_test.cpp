// One segment on its way to nodes of which the first is late.
#include "client/segments/shard_sender.hpp"

#include "format/parity.hpp"
#include "unit/net/support.hpp"

namespace cairn::client {
namespace {

// ThreadSanitizer notes what a send has read only after the call, when the bytes may long have arrived.
__attribute__((no_sanitize("thread"))) void flip_sent(const std::byte* sent) {
  *reinterpret_cast<unsigned char*>(const_cast<std::byte*>(sent)) ^= 1U;
}

class LateShard : public testing::Test {
 protected:
  static constexpr std::uint32_t width = 4;

  LateShard() {
    map.groups = {commit::Group(width)};
    for (NodeId node = 0; node < width; ++node) map.groups[0][segment.slot_of(node)] = {node};
    publish();
  }
  ~LateShard() override {
    sender->close();
    network.stop();
  }

  std::vector<Address> listen() {
    std::vector<Address> listening;
    for (NodeId node = 0; node < width; ++node) {
      net::Router router;
      router.on_call<protocol::PutShard>(
          [this, node](const auto&, const auto& call) { puts[node].put(call.reply); });
      listening.push_back(net::test::loopback(network.listen(
          net::test::loopback(0), {.on_message = std::bind_front(&net::Router::route, router)})));
    }
    return listening;
  }
  void publish() {
    ++map.stamp.serial;
    links.adopt(map);
  }
  /// Returns the first shard, whose memory is the sender's.
  Buffer start() {
    const auto shards =
        format::cut(segment, net::test::random_bytes(segment.length + format::cut_padding_bytes));
    std::vector<format::ShardRecord> records(width);
    for (std::uint32_t index = 0; index < width; ++index)
      records[index] = shard_record(segment, index, shards[index]);
    sender->send(segment, records, memory.take(1, MemoryPool::open_account(), {}));
    return records[0].at(1);
  }
  void start_and_overwrite() {
    const Buffer shard = start();
    for (NodeId node = 0; node < width; ++node) replies[node] = puts[node].take();
    flip_sent(shard.data());
  }
  /// The other nodes sync theirs. Returns the first node's reply.
  Callback<protocol::Stored> send(bool last) {
    start();
    if (last) sender->settles_within(0ms);
    auto late = puts[0].take();
    for (NodeId node = 1; node < width; ++node) puts[node].take()(protocol::Stored{1});
    return late;
  }
  bool memory_is_freed() {
    return net::test::eventually([this] { return memory.pieces() == 0; });
  }

  const format::SegmentRef segment{{}, 1000, {0, (1 << width) - 1}};
  MemoryPool memory{MiB};
  std::array<net::test::Mailbox<Callback<protocol::Stored>>, width> puts;
  std::array<Callback<protocol::Stored>, width> replies;
  commit::ClusterMap map{.nodes = std::vector<commit::NodeView>(width, {.up = true})};
  net::Network network{net::test::secret, 2};
  const std::vector<Address> addresses = listen();
  Links links{network, addresses};
  const std::shared_ptr<ShardSender> sender = std::make_shared<ShardSender>(
      links, ShardSender::Limits{.unavailable = 10 * net::test::long_wait, .may_move = true},
      std::make_shared<Gauge>(), nullptr);
};

TEST_F(LateShard, IsLeftOutOfTheReceiptButStillSent) {
  send(true)(Status{Errc::unavailable, "the connection broke"});
  EXPECT_EQ(sender->finish({}).at(0).holders.size(), width - 1);
  puts[0].take()(protocol::Stored{1});
  EXPECT_TRUE(memory_is_freed());
}

TEST_F(LateShard, CannotFailASegmentThatIsSettled) {
  const auto reply = send(true);
  sender->finish({});
  reply(Status{Errc::invalid, "other bytes"});
  EXPECT_TRUE(memory_is_freed());
  EXPECT_TRUE(sender->close().ok());
}

TEST_F(LateShard, IsGivenUpWhenItsNodeIsFoundSlow) {
  const auto reply = send(true);
  sender->finish({});
  EXPECT_EQ(memory.pieces(), 1U);
  map.nodes[0].slow.disk = true;
  publish();
  EXPECT_TRUE(memory_is_freed());
}

TEST_F(LateShard, KeepsNoMemoryFromTheNextSegment) {
  send(false)(Status{Errc::unavailable, "the connection broke"});
  EXPECT_TRUE(memory_is_freed());
}

TEST_F(LateShard, IsNotSentAgainFromOverwrittenMemory) {
  start_and_overwrite();
  replies[0](Status{Errc::corrupt, "a bad checksum"});
  EXPECT_THROW(sender->finish({}), Invalid);
}

TEST_F(LateShard, IsNotPlacedAnewFromOverwrittenMemory) {
  start_and_overwrite();
  for (const NodeId node : {0, 1}) map.nodes[node].up = false;
  map.nodes.resize(width + 2, {.up = true});
  for (const NodeId node : {width, width + 1}) map.groups[0].push_back({node});
  Membership members(width + 2);
  for (NodeId node = 0; node < members.size(); ++node) members[node].address = addresses[node % width];
  map.set_members(members);
  publish();
  EXPECT_THROW(sender->finish({}), Invalid);
}

}  // namespace
}  // namespace cairn::client
