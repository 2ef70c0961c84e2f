// Reads of one segment from nodes that each fail in a chosen way.
#include "client/segments/shard_fetch.hpp"

#include <random>

#include "format/frame.hpp"
#include "format/parity.hpp"
#include "unit/net/support.hpp"

namespace cairn::client {
namespace {

using net::test::random_bytes;

enum class Reply : std::uint8_t { bytes, missing, damaged, busy, redirect, none, wrong, garbled };

/// Node I holds shard I. The last node is in no slot.
class Fetch : public testing::Test {
 protected:
  static constexpr std::uint32_t width = 6;
  static constexpr NodeId spare = width;
  static constexpr std::uint32_t length = 200'001;

  Fetch() {
    const Buffer frame = Buffer::allocate(length + format::frame_overhead_bytes);
    format::FrameEncoder().encode(whole.slice(0, length - format::frame_header_bytes), {},
                                  format::Effort::none, format::frame_seed(segment.id, 0), frame.span());
    std::copy_n(frame.data(), length, whole.data());
    std::ranges::copy(whole.span(), padded.data());
    shards = format::cut(segment, padded);
    map.read_waits.resize(width);
    map.groups = {commit::Group(width)};
    for (NodeId node = 0; node < width; ++node) slot_of(node) = {node};
    publish();
  }
  ~Fetch() override { network.stop(); }

  std::vector<Address> listen() {
    std::vector<Address> listening;
    for (NodeId node = 0; node <= spare; ++node) {
      net::Router router;
      router.on_call<protocol::ReadShard>([this, node](const auto& request, const auto& call) {
        if (const auto last = readers[node].exchange(call.peer); last != 0 && last != call.peer)
          second_reader = true;
        serve(node, request, call);
      });
      const net::ServerHooks hooks{.on_message = std::bind_front(&net::Router::route, router),
                                   .admit = [this, node](CredentialId) { ++connections[node]; }};
      listening.push_back(net::test::loopback(network.listen(net::test::loopback(0), hooks)));
    }
    return listening;
  }

  void serve(NodeId node, const protocol::ReadShard& request, const net::Call<protocol::ReadShard>& call) {
    if (request.stands_in) ++offers[node];
    precedences[node] = request.precedence;
    serve_when_idle(node, request, call);
  }

  void serve_when_idle(NodeId node, const protocol::ReadShard& request,
                       const net::Call<protocol::ReadShard>& call) {
    const Callback<Buffer>& reply = call.reply;
    if (request.stands_in && !idle[node]) {
      if (!call.withdrawn.stop_requested())
        network.schedule(5ms, [=, this] { serve_when_idle(node, request, call); });
      return;
    }
    asked_bytes[node] += request.length;
    const Reply kind = replies[node];
    switch (kind) {
      case Reply::bytes:
      case Reply::wrong:
      case Reply::garbled: {
        Buffer bytes = Buffer::copy_of(shards[request.id.index].slice(request.offset, request.length));
        if (kind == Reply::wrong) bytes.data()[20 + node] ^= std::byte{1};
        if (request.with_checksum) bytes = append_checksum(bytes);
        if (kind == Reply::garbled) bytes.data()[20 + node] ^= std::byte{1};
        if (delays[node] == 0) return reply(bytes);
        return void(network.schedule(Millis(delays[node]), [reply, bytes] { reply(bytes); }));
      }
      case Reply::missing:
        return reply(Status{Errc::not_found, "missing"});
      case Reply::damaged:
        return reply(Status{Errc::corrupt, "damaged"});
      case Reply::busy:
        return reply(Status{Errc::unavailable, "busy"});
      case Reply::redirect:
        return reply(Buffer());
      case Reply::none:
        return held[node].put(call);
    }
  }

  commit::Slot& slot_of(std::uint32_t shard) { return map.groups[0][segment.slot_of(shard)]; }
  void publish() {
    ++map.stamp.serial;
    links.adopt(map);
  }

  ShardFetch start(std::uint32_t offset, std::uint32_t size, Priority priority = Priority::checkpoint) {
    return {links,
            {segment, offset, size},
            {.priority = priority,
             .silence = net::test::long_wait,
             .proxy = proxy,
             .idle_trip = idle_trip,
             .archive = archive}};
  }
  bool reads(std::uint32_t offset, std::uint32_t size, Priority priority = Priority::checkpoint) {
    return text_of(start(offset, size, priority).finish().value()) == text_of(whole.slice(offset, size));
  }
  Errc verified_read() {
    auto read =
        ShardFetch(links, {segment, 0, length}, {.verify = true, .silence = net::test::long_wait}).finish();
    EXPECT_TRUE(!read.ok() || text_of(read.value()) == text_of(whole));
    return read.code();
  }
  std::vector<std::uint32_t> take_asked_bytes() {
    std::vector<std::uint32_t> bytes(asked_bytes.size());
    std::ranges::transform(asked_bytes, bytes.begin(), [](auto& count) { return count.exchange(0); });
    return bytes;
  }

  const format::SegmentRef segment{{}, length, {0, (1 << width) - 1}};
  const std::uint32_t shard_bytes = segment.shard_bytes();
  const Buffer whole = random_bytes(length);
  const Buffer padded = Buffer::allocate(length + format::cut_padding_bytes);
  std::vector<Buffer> shards;
  std::array<std::atomic<Reply>, spare + 1> replies{};
  std::array<std::atomic<std::uint32_t>, spare + 1> asked_bytes{};
  std::array<std::atomic<int>, spare + 1> connections{};
  std::array<std::atomic<int>, spare + 1> delays{};  ///< Of its bytes, in ms.
  std::array<std::atomic<bool>, spare + 1> idle{};
  std::array<std::atomic<int>, spare + 1> offers{};       ///< Requests that wait until it is idle.
  std::array<std::atomic<int>, spare + 1> precedences{};  ///< Of its last request.
  std::array<std::atomic<std::uint64_t>, spare + 1> readers{};
  std::atomic<bool> second_reader = false;  ///< A node has been asked for shards on two connections.
  std::array<net::test::Mailbox<net::Call<protocol::ReadShard>>, spare + 1> held;
  commit::ClusterMap map{.nodes = std::vector<commit::NodeView>(spare + 1, {.up = true})};
  net::Network network{net::test::secret, 2};
  const std::vector<Address> addresses = listen();
  Links links{network, addresses};
  std::shared_ptr<HostProxy> proxy;
  Millis idle_trip = 200ms;
  FetchOptions::Archive archive;
};

TEST_F(Fetch, OnlyTheWantedBytesAreAskedFor) {
  EXPECT_TRUE(reads(2 * shard_bytes - 10, 30));
  EXPECT_THAT(take_asked_bytes(), testing::ElementsAre(0, 10, 20, 0, 0, 0, 0));
}

TEST_F(Fetch, ASmallReadUsesTheConnectionsThatWereDialledAhead) {
  const auto one_each = [&] {
    return std::ranges::all_of(connections, [](const auto& count) { return count == 1; });
  };
  for (int call = 0; call < 3; ++call) links.dial_ahead(4);
  ASSERT_TRUE(net::test::eventually(one_each));
  EXPECT_TRUE(reads(0, length, Priority::small_read));
  EXPECT_TRUE(one_each());
}

TEST_F(Fetch, ASlowNodeIsAskedOnlyIfItIsNeeded) {
  map.nodes[1].slow.disk = true;
  publish();
  EXPECT_TRUE(reads(0, length));
  EXPECT_EQ(take_asked_bytes()[1], 0);
  replies[0] = replies[2] = Reply::missing;
  EXPECT_TRUE(reads(0, length));
}

TEST_F(Fetch, NodesThatTurnSlowAreNotWaitedFor) {
  replies[0] = replies[3] = Reply::none;
  ShardFetch fetch = start(0, length);
  map.nodes[0].slow.link = map.nodes[3].slow.disk = true;
  publish();
  EXPECT_EQ(text_of(fetch.finish().value()), text_of(whole));
}

TEST_F(Fetch, AnyRangeSurvivesTheLossOfAnyTwoShards) {
  const std::vector<std::uint32_t> edges = {0, 1, shard_bytes, shard_bytes + 7, 3 * shard_bytes - 1, length};
  for (NodeId first = 0; first < width; ++first) {
    for (NodeId second = first; second < width; ++second) {
      replies[first] = Reply::damaged;
      replies[second] = Reply::busy;
      for (auto begin = edges.begin(); begin != edges.end(); ++begin) {
        for (auto end = begin + 1; end != edges.end(); ++end) {
          for (const Priority priority : {Priority::small_read, Priority::checkpoint, Priority::background})
            EXPECT_TRUE(reads(*begin, *end - *begin, priority))
                << first << second << " " << *begin << " " << *end;
        }
      }
      replies[first] = replies[second] = Reply::bytes;
    }
  }
}

TEST_F(Fetch, ASegmentIsCalledGoneOnlyWhenThreeShardsSurelyAre) {
  replies[0] = Reply::missing;
  replies[1] = Reply::damaged;
  replies[2] = Reply::busy;
  const Result<Buffer> unsure = start(0, length).finish();
  ASSERT_EQ(unsure.code(), Errc::unavailable);
  EXPECT_THAT(unsure.failure().message, testing::HasSubstr("busy"));
  replies[2] = Reply::missing;
  EXPECT_EQ(start(0, length).finish().code(), Errc::not_found);
}

TEST_F(Fetch, EverySetOfShardsIsTried) {
  for (NodeId first = 0; first < width; ++first) {
    for (NodeId second = 0; second < width; ++second) {
      for (const Reply other : {Reply::wrong, Reply::garbled, Reply::busy}) {
        replies[second] = other;
        replies[first] = Reply::wrong;
        EXPECT_EQ(verified_read(), Errc::ok) << first << " " << second;
      }
      replies[first] = replies[second] = Reply::bytes;
    }
  }
}

TEST_F(Fetch, DamageOnTheWayProvesNothing) {
  replies[0] = replies[1] = replies[2] = Reply::wrong;
  EXPECT_EQ(verified_read(), Errc::corrupt);
  replies[2] = Reply::garbled;
  EXPECT_EQ(verified_read(), Errc::unavailable);
}

TEST_F(Fetch, ALiveNodeThatNeverAnswersIsReadAround) {
  replies[1] = Reply::none;
  EXPECT_TRUE(reads(0, length));
  EXPECT_TRUE(reads(shard_bytes + 5, 100, Priority::small_read));
}

TEST_F(Fetch, AStragglerThatBeatsItsStandInIsUsed) {
  replies[1] = replies[4] = replies[5] = Reply::none;
  ShardFetch fetch = start(shard_bytes - 10, 2 * shard_bytes);
  const auto straggler = held[1].take();
  auto read = std::async(std::launch::async, [&] { return fetch.finish(); });
  const auto stand_in = held[4].take();
  straggler.reply(Buffer::copy_of(shards[1]));
  EXPECT_TRUE(text_of(read.get().value()) == text_of(whole.slice(shard_bytes - 10, 2 * shard_bytes)));
  EXPECT_TRUE(net::test::eventually([&] { return stand_in.withdrawn.stop_requested(); }));
  EXPECT_EQ(take_asked_bytes()[1], shard_bytes);
}

TEST_F(Fetch, AStandInThatHangsTooIsReplaced) {
  replies[1] = replies[4] = Reply::none;
  EXPECT_TRUE(reads(0, length));
}

TEST_F(Fetch, AStragglerThatLosesIsWithdrawn) {
  replies[1] = Reply::none;
  ShardFetch fetch = start(0, length);
  const auto call = held[1].take();
  EXPECT_TRUE(text_of(fetch.finish().value()) == text_of(whole));
  EXPECT_TRUE(net::test::eventually([&] { return call.withdrawn.stop_requested(); }));
}

// Nothing but an idle node is asked to stand in for two.
TEST_F(Fetch, IdleNodesStandInForAnyTwoLateOnes) {
  for (auto& node : idle) node = true;
  for (const auto& [first, second] : {std::pair(0, 1), {1, 2}, {0, 2}}) {
    replies[first] = replies[second] = Reply::none;
    EXPECT_TRUE(reads(shard_bytes - 10, shard_bytes + 30)) << first << second;
    replies[first] = replies[second] = Reply::bytes;
  }
}

TEST_F(Fetch, BusyNodesStandInOnceTheyHaveTime) {
  replies[0] = replies[1] = Reply::none;
  auto read = std::async(std::launch::async, [&] { return reads(0, 2 * shard_bytes); });
  EXPECT_TRUE(net::test::eventually([&] { return offers[2] + offers[3] > 1; }));
  for (NodeId node = 2; node < width; ++node) EXPECT_EQ(asked_bytes[node], 0U);
  for (auto& node : idle) node = true;
  EXPECT_TRUE(read.get());
}

TEST_F(Fetch, NothingIsAddedToALinkOnWhichAByteIsLate) {
  idle_trip = 100ms;
  for (auto& node : idle) node = true;
  for (auto& reply : replies) reply = Reply::none;
  auto read = std::async(std::launch::async, [&] { return reads(0, 2 * shard_bytes); });
  EXPECT_TRUE(net::test::eventually([&] { return offers[2] + offers[3] > 1; }));
  for (NodeId node = 2; node < width; ++node) EXPECT_LT(asked_bytes[node], shard_bytes);
  for (NodeId node = 0; node < 2; ++node) held[node].take().reply(Buffer::copy_of(shards[node]));
  EXPECT_TRUE(read.get());
}

TEST_F(Fetch, AWholeSegmentLeavesLongLinesAndCostsNoMore) {
  map.read_waits[1] = map.read_waits[2] = {10s, true};
  publish();
  EXPECT_TRUE(reads(0, length));
  const std::uint32_t one = shard_bytes;
  EXPECT_THAT(take_asked_bytes(), testing::ElementsAre(one, 0, 0, one, one, one, 0));
}

TEST_F(Fetch, AReadInALineThatProvesLongIsWithdrawn) {
  replies[1] = Reply::none;
  ShardFetch fetch = start(0, length);
  const auto call = held[1].take();
  map.read_waits[1] = {10s, true};
  publish();
  fetch.steer();
  EXPECT_TRUE(net::test::eventually([&] { return call.withdrawn.stop_requested(); }));
  EXPECT_TRUE(text_of(fetch.finish().value()) == text_of(whole));
}

TEST_F(Fetch, APartStaysInALongLineAndGoesAheadOfWhatIsCheaperToRebuild) {
  map.read_waits[1] = {10s, true};
  publish();
  int last = 0;
  for (const std::uint32_t count : {3, 2, 1}) {
    EXPECT_TRUE(reads(shard_bytes, count * shard_bytes - (count == 3 ? shard_bytes / 2 : 0)));
    EXPECT_EQ(take_asked_bytes()[1], shard_bytes);
    EXPECT_GT(precedences[1], std::exchange(last, precedences[1]));
  }
}

TEST_F(Fetch, TheShardThatParityCannotReplaceGoesFirst) {
  map.nodes[0].up = false;
  map.read_waits[1] = map.read_waits[2] = {10s, true};
  publish();
  EXPECT_TRUE(reads(0, length));
  EXPECT_THAT((std::array<int, 2>{precedences[1], precedences[2]}),
              testing::UnorderedElementsAre(0, UINT8_MAX));
}

TEST_F(Fetch, TheArchiveSendsOnlyTheShardsThatParityCannotReplace) {
  std::atomic<std::uint32_t> archived = 0;
  archive = [&](const format::FrameRef& range, const Callback<Buffer>& done, const std::stop_token&) {
    archived += range.length;
    done(whole.slice(range.offset, range.length));
  };
  std::mt19937 random(GTEST_FLAG_GET(random_seed));
  for (int round = 0; round < 300; ++round) {
    int dead = 0;
    for (NodeId node = 0; node < width; ++node) {
      const bool dies = random() % 2 == 0;
      dead += dies ? 1 : 0;
      replies[node] = dies ? Reply::busy : Reply::bytes;
      map.nodes[node].up = !dies || random() % 2 == 0;
    }
    publish();
    const bool all = random() % 3 == 0;
    const std::uint32_t offset = all ? 0 : random() % length;
    const std::uint32_t size = all ? length : 1 + random() % (length - offset);
    ASSERT_TRUE(reads(offset, size, random() % 2 == 0 ? Priority::checkpoint : Priority::small_read))
        << round;
    // A span is asked for again if it must grow to rebuild another.
    EXPECT_LE(archived.exchange(0), std::max(dead - 2, 0) * shard_bytes * (all ? 1 : 2)) << round;
  }
}

TEST_F(Fetch, WhatTheArchiveLacksIsNotGoneFromTheBuffer) {
  archive = [](const format::FrameRef&, const Callback<Buffer>& done, const std::stop_token&) {
    done(Status{Errc::not_found, "no such pack"});
  };
  replies[0] = Reply::busy;
  replies[1] = replies[2] = Reply::missing;
  EXPECT_EQ(start(0, length).finish().code(), Errc::unavailable);
  replies[0] = Reply::bytes;
  map.nodes[0].up = map.nodes[1].up = map.nodes[2].up = false;
  publish();
  EXPECT_TRUE(reads(0, length));
}

TEST_F(Fetch, OfThreeLateNodesOneIsEnough) {
  for (auto& node : idle) node = true;
  replies[0] = replies[1] = Reply::none;
  delays[2] = 500;
  EXPECT_TRUE(reads(0, length));
}

TEST_F(Fetch, AStandInThatFailsIsReplaced) {
  replies[1] = Reply::none;
  replies[4] = Reply::missing;
  EXPECT_TRUE(reads(0, length));
}

TEST_F(Fetch, AStragglerThatNothingCanReplaceIsAwaited) {
  replies[1] = Reply::none;
  replies[4] = replies[5] = Reply::missing;
  auto read = std::async(std::launch::async, [&] { return reads(0, length); });
  EXPECT_TRUE(net::test::eventually([&] { return asked_bytes[5] > shard_bytes; }));
  held[1].take().reply(Buffer::copy_of(shards[1]));
  EXPECT_TRUE(read.get());
}

TEST_F(Fetch, AnyMixOfLateShardsAndTwoBadOnesGivesTheBytes) {
  std::mt19937 random(GTEST_FLAG_GET(random_seed));
  for (int round = 0; round < 20; ++round) {
    for (NodeId node = 0; node < width; ++node) {
      replies[node] = Reply::bytes;
      idle[node] = random() % 8 != 0;
      delays[node] = random() % 3 == 0 ? static_cast<int>(random() % 1600) : 0;
      map.read_waits[node] = {Millis(random() % 3 == 0 ? random() % 9000 : 0), true};
    }
    publish();
    for (auto bad = random() % 3; bad > 0; --bad) {
      const Reply kind = std::array{Reply::missing, Reply::damaged, Reply::busy}.at(random() % 3);
      replies[random() % width] = kind;
    }
    const bool all = random() % 3 == 0;
    const std::uint32_t offset = all ? 0 : random() % length;
    const std::uint32_t size = all ? length : 1 + random() % (length - offset);
    ShardFetch fetch = start(offset, size);
    std::ranges::shuffle(map.read_waits, random);
    publish();
    EXPECT_TRUE(text_of(fetch.finish().value()) == text_of(whole.slice(offset, size))) << round;
  }
}

/// Another rank has come first, and is the host's proxy.
class ProxiedFetch : public Fetch {
 protected:
  ProxiedFetch() { proxy = std::make_shared<HostProxy>(links, version, 32 * MiB, 1); }
  ~ProxiedFetch() override { first_network.stop(); }

  static constexpr std::size_t memory_bytes = MiB;
  const TxnId version{random_u64()};
  net::Network first_network{net::test::secret, 1};
  Links first_links{first_network, addresses};
  const HostProxy first{first_links, version, memory_bytes, 1};
};

TEST_F(ProxiedFetch, NodesSeeOnlyTheProxysConnections) {
  first_links.adopt(map);
  EXPECT_TRUE(ShardFetch(first_links, {segment, 0, length}, {.silence = net::test::long_wait}).finish().ok());
  replies[2] = Reply::missing;
  EXPECT_TRUE(reads(7, length - 9));
  EXPECT_FALSE(second_reader);
}

TEST_F(ProxiedFetch, AnEvictionPassesThrough) {
  for (auto& reply : replies) reply = Reply::missing;
  EXPECT_EQ(start(0, length).finish().code(), Errc::not_found);
}

TEST_F(ProxiedFetch, ANodesFailureIsNotTheProxys) {
  replies[1] = Reply::busy;
  EXPECT_TRUE(reads(0, length));
  EXPECT_TRUE(proxy->usable());
}

TEST_F(ProxiedFetch, ADroppedOneIsWithdrawnAtTheNode) {
  replies[0] = Reply::none;
  std::optional<ShardFetch> fetch = start(0, shard_bytes);
  const auto call = held[0].take();
  fetch.reset();
  EXPECT_TRUE(net::test::eventually([&] { return call.withdrawn.stop_requested(); }));
}

TEST_F(ProxiedFetch, OneNodeTakesOnlyItsPartOfTheProxysMemory) {
  replies[0] = Reply::none;
  std::optional<ShardFetch> ahead = start(0, shard_bytes);
  const auto call = held[0].take();
  start(1, shard_bytes - 1);
  ShardFetch behind = start(2, shard_bytes - 2);
  EXPECT_TRUE(reads(shard_bytes, shard_bytes));
  EXPECT_EQ(held[0].size(), 0U);
  replies[0] = Reply::bytes;
  ahead.reset();
  EXPECT_TRUE(behind.finish().ok());
  EXPECT_EQ(take_asked_bytes()[0], 2 * shard_bytes - 2);
}

TEST_F(ProxiedFetch, ThoseOfARankThatHasGoneAreWithdrawnAtTheNode) {
  replies[0] = Reply::none;
  proxy->call(0, {segment.shard(0), 0, shard_bytes, Priority::checkpoint},
              {.silence = 10 * net::test::long_wait}, [](const Result<Buffer>&) {}, {}, {});
  const auto call = held[0].take();
  proxy.reset();
  EXPECT_TRUE(net::test::eventually([&] { return call.withdrawn.stop_requested(); }));
}

TEST_F(ProxiedFetch, ItAsksTheNodesItselfOnceTheProxyHasEnded) {
  for (auto& reply : replies) reply = Reply::none;
  ShardFetch fetch = start(0, length);
  const std::array calls{held[0].take(), held[1].take(), held[2].take(), held[3].take()};
  first_network.stop();
  ASSERT_TRUE(net::test::eventually([&] { return !proxy->usable(); }));
  // Those that wait behind another must not ask one after another.
  fetch.steer();
  for (NodeId node = 0; node < calls.size(); ++node) held[node].take().reply(Buffer::copy_of(shards[node]));
  EXPECT_TRUE(text_of(fetch.finish().value()) == text_of(whole));
}

TEST_F(ProxiedFetch, APausedProxyIsNotAskedForStandIns) {
  std::promise<void> paused;
  std::promise<void> resume;
  first_network.schedule(0ms, [&paused, resumed = resume.get_future().share()] {
    paused.set_value();
    resumed.wait();
  });
  paused.get_future().wait();
  std::array fetches{start(0, 100), start(100, 100), start(200, 100)};
  for (ShardFetch& fetch : fetches) EXPECT_EQ(fetch.finish().code(), Errc::ok);
  resume.set_value();
  first_network.stop();
}

/// Two other ranks have come first, to four cores.
class FetchByTeam : public Fetch {
 protected:
  struct Rank {
    Rank(const std::vector<Address>& addresses, TxnId version)
        : links(network, addresses), proxy(links, version, MiB, 4) {}
    ~Rank() { network.stop(); }

    net::Network network{net::test::secret, 1};
    Links links;
    const HostProxy proxy;
  };

  FetchByTeam() { proxy = std::make_shared<HostProxy>(links, version, MiB, 4); }

  const TxnId version{random_u64()};
  std::array<Rank, 2> team{{{addresses, version}, {addresses, version}}};
};

TEST_F(FetchByTeam, EachProxyAsksHalfOfTheNodes) {
  EXPECT_TRUE(reads(0, length));
  for (NodeId node = 0; node < segment.placement.data_shards(); ++node) {
    const auto has_asked = [&](Links& rank) {
      return rank.channel(node, Lane::bulk_read)->last_heard() != Instant();
    };
    EXPECT_TRUE(has_asked(team[node % 2].links)) << node;
    EXPECT_FALSE(has_asked(team[1 - node % 2].links) || has_asked(links)) << node;
  }
}

TEST_F(FetchByTeam, ItAsksTheNodesItselfOnceEitherHasEnded) {
  team[1].network.stop();
  EXPECT_TRUE(reads(0, length));
  EXPECT_FALSE(proxy->usable());
}

TEST_F(Fetch, ANodeThoughtToBeDownIsALastResort) {
  map.nodes[0].up = false;
  publish();
  EXPECT_TRUE(reads(5, 100));
  EXPECT_THAT(take_asked_bytes(), testing::ElementsAre(0, 100, 100, 100, 100, 0, 0));
  replies[4] = replies[5] = Reply::missing;
  EXPECT_TRUE(reads(5, 100));
}

TEST_F(Fetch, ASlotsEarlierHolderServesAndItsSilenceProvesNothing) {
  slot_of(0) = {spare, 0};
  publish();
  replies[spare] = replies[4] = replies[5] = Reply::missing;
  EXPECT_TRUE(reads(0, length));
  replies[0] = Reply::busy;
  EXPECT_EQ(start(0, length).finish().code(), Errc::unavailable);
  replies[0] = Reply::missing;
  replies[spare] = Reply::busy;
  EXPECT_EQ(start(0, length).finish().code(), Errc::unavailable);
}

TEST_F(Fetch, NoMixOfSilentAndEarlierHoldersMakesASegmentSeemGone) {
  for (std::uint32_t seed = 0; seed < 600; ++seed) {
    std::mt19937 random(seed);
    replies[spare] = random() % 2 == 0 ? Reply::busy : Reply::missing;
    std::uint32_t gone = 0;
    for (NodeId node = 0; node < width; ++node) {
      replies[node] = std::array{Reply::bytes, Reply::bytes, Reply::missing, Reply::busy}[random() % 4];
      map.nodes[node].up = random() % 3 > 0;
      slot_of(node) = std::array<commit::Slot, 3>{{{node}, {spare, node}, {node, spare}}}[random() % 3];
      const bool sure = slot_of(node).size() == 1 || replies[spare] == Reply::missing;
      gone += sure && replies[node] == Reply::missing ? 1 : 0;
    }
    publish();
    const std::uint32_t offset = random() % length;
    const auto read = start(offset, 1 + random() % (length - offset)).finish();
    ASSERT_TRUE(gone > 2 || !surely_gone(read.code())) << "seed " << seed;
    ASSERT_TRUE(gone > 2 || !surely_gone(verified_read())) << "seed " << seed;
  }
}

TEST_F(Fetch, AnEmptyReplyThatNobodyAskedForIsReadAround) {
  replies[1] = Reply::redirect;
  EXPECT_TRUE(reads(0, length));
}

TEST_F(Fetch, BackgroundReadsPassANodeThatNeverAnswersAndEndWithTheNetwork) {
  constexpr std::size_t count = 100;
  replies[0] = Reply::none;
  std::deque<ShardFetch> fetches;
  for (std::size_t i = 0; i < count; ++i) fetches.push_back(start(0, shard_bytes, Priority::background));
  const std::size_t one_window = divide_up(links.inflow()->size(), shard_bytes);
  EXPECT_TRUE(net::test::eventually([&] { return held[0].size() > one_window; }));
  network.stop();
  for (ShardFetch& fetch : fetches) EXPECT_EQ(fetch.finish().code(), Errc::unavailable);
}

}  // namespace
}  // namespace cairn::client
