// The real Placer and Flight, between seeded ranks and nodes that are only queues.
#include "client/segments/flight.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <list>
#include <random>

#include "client/segments/placement.hpp"
#include "commit/ledger/groups.hpp"

namespace cairn::client {
namespace {

constexpr Millis model_step = 10ms;
constexpr Millis shard_time = 20ms;

class Checkpoint {
 public:
  struct Offer {
    Flight* flight;
    std::size_t place;
  };
  struct Node {
    enum class Condition : std::uint8_t { well, hung, dead, full };

    Condition state = Condition::well;
    Millis fails_at{0};
    int slowness = 1;
    std::size_t window = 2;  ///< So many bodies it asks for at once.
    std::deque<Offer> line;
    std::deque<Offer> taken;
    Millis worked{0};
  };

  Checkpoint(std::uint64_t seed, std::uint32_t count, std::uint32_t in_a_rack, Protection protection = {})
      : random(seed), nodes(count) {
    Membership members(count);
    for (NodeId node = 0; node < count; ++node) members[node].rack = std::to_string(node / in_a_rack);
    map.nodes.assign(count, {.up = true});
    map.groups = commit::first_groups(members);
    map.set_members(members);
    map.domains.protection = protection;
  }

  /// Each rank has one segment. Returns when the last was settled.
  Millis run(std::uint32_t ranks) {
    for (std::uint32_t rank = 0; rank < ranks; ++rank) {
      const format::SegmentId id{{.rank = rank, .nonce = static_cast<std::uint32_t>(random())}};
      Placer placer(map, [](NodeId) { return false; }, rank, ranks);
      flights_.emplace_back(map, format::SegmentRef{id, 4 * MiB, placer.place(map, id, 4 * MiB).value()},
                            now());
    }
    if (on_placed) on_placed();
    for (; !flights_.empty() && clock_ < 120s; clock_ += model_step) {
      for (auto flight = flights_.begin(); flight != flights_.end();)
        flight = advance(*flight) ? flights_.erase(flight) : std::next(flight);
      for (NodeId node = 0; node < nodes.size(); ++node) serve(node);
    }
    EXPECT_TRUE(flights_.empty());
    return clock_;
  }

  std::mt19937_64 random;
  commit::ClusterMap map;
  std::vector<Node> nodes;
  bool shuffled = false;  ///< Each node serves the ranks in another order.
  std::function<void()> on_placed;
  int detours = 0;
  int repeats = 0;
  int left_out = 0;
  int placed_anew = 0;

 private:
  Instant now() const { return Instant() + 1h + clock_; }
  bool is(NodeId node, Node::Condition state) const {
    return nodes[node].state == state && clock_ >= nodes[node].fails_at;
  }

  /// Returns whether it is over.
  bool advance(Flight& flight) {
    for (std::size_t number = 0; const Flight::Place& place : flight.places())
      flight.note_silence(map, number++, is(place.node, Node::Condition::hung) && now() - place.since > 500ms,
                          now());
    if (const auto holding = flight.settle(map, now())) {
      check(flight, *holding);
    } else if (auto shunned = flight.failed_nodes(map, now())) {
      format::SegmentRef segment = flight.segment();
      segment.placement = Placer::place_anew(map, segment, *shunned).value();
      flights_.emplace_back(map, segment, now(), std::move(*shunned));
      ++placed_anew;
    } else {
      for (const std::size_t place : flight.make_offers(map, now())) {
        std::deque<Offer>& line = nodes[flight.places()[place].node].line;
        const auto passed = static_cast<std::ptrdiff_t>(shuffled ? random() % (line.size() + 1) : 0);
        line.insert(flight.is_urgent(place) ? line.begin() : line.end() - passed, {&flight, place});
      }
      return false;
    }
    for (Node& node : nodes) {
      std::erase_if(node.line, [&](const Offer& offer) { return offer.flight == &flight; });
      for (Offer& offer : node.taken) offer.flight = offer.flight == &flight ? nullptr : offer.flight;
    }
    sent_.erase(&flight);
    stored_.erase(&flight);
    return true;
  }

  void serve(NodeId id) {
    Node& node = nodes[id];
    if (is(id, Node::Condition::hung)) return;
    if (is(id, Node::Condition::dead)) {
      map.nodes[id].up = clock_ < node.fails_at + 1s;
      for (std::deque<Offer>* offers : {&node.line, &node.taken}) {
        for (const auto& [flight, place] : std::exchange(*offers, {})) {
          if (flight != nullptr) flight->take_answer(place, Status{Errc::unavailable, "reset"}, now());
        }
      }
    }
    for (; !node.line.empty() && node.taken.size() < node.window; node.line.pop_front()) {
      const auto [flight, place] = node.line.front();
      const auto shard = flight->take_turn(map, place, now());
      if (!shard) continue;
      const std::uint32_t before =
          std::exchange(sent_[flight].try_emplace(map.domains.of(id), *shard).first->second, *shard);
      EXPECT_TRUE(before == *shard || stored_[flight].contains(flight->places()[before].node))
          << "a failure domain got two shards, and the first is not on its own node";
      node.taken.push_back(node.line.front());
    }
    if (node.taken.empty()) return;
    node.worked += model_step;
    if (node.worked < shard_time * node.slowness) return;
    node.worked = 0ms;
    const auto [flight, place] = node.taken.front();
    node.taken.pop_front();
    if (flight == nullptr) return;
    const bool full = is(id, Node::Condition::full);
    if (!full) stored_[flight][id] = flight->shard_of(place).value();
    flight->take_answer(place, protocol::Stored{full ? BootId{0} : BootId{id + 1}}, now());
  }

  void check(const Flight& flight, const commit::Holding& holding) {
    const format::SegmentRef& segment = flight.segment();
    const std::vector<NodeId> spares = map.spare_holders(segment);
    std::set<std::uint32_t> shards;
    std::set<std::uint32_t> domains;
    for (const commit::Holder& holder : holding.holders) {
      ASSERT_TRUE(stored_[&flight].contains(holder.node));
      const std::uint32_t shard = stored_[&flight][holder.node];
      EXPECT_TRUE(shards.insert(shard).second);
      EXPECT_TRUE(domains.insert(map.domains.of(holder.node)).second);
      EXPECT_EQ(holder.boot, holder.node + 1);
      EXPECT_EQ(map.node_in(segment, holder.slot), holder.node);
      EXPECT_NE(holding.placement.slots >> holder.slot & 1, 0);
      if (holder.slot == segment.slot_of(shard)) continue;
      EXPECT_EQ(std::ranges::count(spares, holder.node), 1) << "no reader would look there";
      ++detours;
    }
    EXPECT_EQ(holding.placement.shards(), segment.placement.shards());
    EXPECT_EQ(holding.placement.protection(), segment.placement.protection());
    EXPECT_GE(shards.size() + Protection::left_out, segment.placement.shards());
    left_out += static_cast<int>(segment.placement.shards() - shards.size());
    repeats += static_cast<int>(flight.repeats());
  }

  Millis clock_{0};
  std::list<Flight> flights_;
  std::map<const Flight*, std::map<std::uint32_t, std::uint32_t>> sent_;  ///< The shard of each domain.
  std::map<const Flight*, std::map<NodeId, std::uint32_t>> stored_;
};

using Condition = Checkpoint::Node::Condition;

TEST(Flights, EverySegmentSettlesOnDistinctDomainsWhereReadersLook) {
  std::array<int, 4> seen{};
  for (std::uint64_t seed = 0; seed < 150 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    constexpr std::array<std::pair<std::uint32_t, std::uint32_t>, 8> shapes{
        {{8, 1}, {12, 1}, {16, 1}, {40, 1}, {16, 2}, {20, 2}, {24, 3}, {15, 2}}};
    const auto [count, in_a_rack] = shapes[seed % shapes.size()];
    Checkpoint checkpoint(seed, count, in_a_rack, {seed % 3 == 0 ? 3U : 2U});
    auto& random = checkpoint.random;
    checkpoint.map.tight = random() % 5 == 0;
    for (Checkpoint::Node& node : checkpoint.nodes) {
      node.slowness = random() % 8 == 0 ? 10 : 1;
      node.window = 1 + random() % 8;
    }
    for (std::uint64_t faults = random() % 4; faults > 0; --faults) {
      Checkpoint::Node& node = checkpoint.nodes[random() % count];
      node.state = random() % 2 == 0 ? Condition::hung : Condition::dead;
      node.fails_at = model_step * (random() % 40);
    }
    checkpoint.run(20);
    seen = {seen[0] + checkpoint.detours, seen[1] + checkpoint.repeats, seen[2] + checkpoint.left_out,
            seen[3] + checkpoint.placed_anew};
  }
  for (const int count : seen) EXPECT_GT(count, 20);
}

// The times are those of the model, so this does not depend on the machine.
TEST(Flights, TheStallFollowsTheSumOfTheNodesSpeeds) {
  const Millis healthy = Checkpoint(1, 32, 1).run(256);
  for (const std::size_t window : {2, 4}) {
    Checkpoint checkpoint(1, 32, 1);
    for (const NodeId node : {3, 11, 20}) checkpoint.nodes[node] = {.slowness = 4, .window = window};
    EXPECT_LE(checkpoint.run(256).count(), (healthy * 5 / 4).count()) << window;
    EXPECT_EQ(checkpoint.left_out, 0);
  }
}

// A stripe that lacks a shard is lost with any two nodes, and among many nodes most pairs share a stripe.
TEST(Flights, NoShardIsLeftOutWhileTheGroupHasEnoughPromptNodes) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Checkpoint checkpoint(seed, 16, 1);
    for (int slow = 0; slow < 3; ++slow) checkpoint.nodes[checkpoint.random() % 16].slowness = 400;
    checkpoint.run(128);
    EXPECT_EQ(checkpoint.left_out + checkpoint.placed_anew, 0) << seed;
  }
}

// With two speeds alone, any late shard is a slow node's.
TEST(Flights, SparesAreKeptForTheSlowestOfNodesOfAllSpeeds) {
  for (std::uint64_t seed = 0; seed < 3; ++seed) {
    Checkpoint checkpoint(seed, 32, 1);
    checkpoint.shuffled = true;
    double speeds = 0;
    for (Checkpoint::Node& node : checkpoint.nodes) {
      node.slowness = &node == &checkpoint.nodes[7] ? 12 : 2 + static_cast<int>(checkpoint.random() % 3);
      speeds += 1.0 / node.slowness;
    }
    const double sum = 256 * 13 * static_cast<double>(shard_time.count()) / speeds;
    EXPECT_LE(static_cast<double>(checkpoint.run(256).count()) / sum, 1.3) << seed;
    EXPECT_EQ(checkpoint.left_out, 0) << seed;
  }
}

// They answer, so nothing calls them failed, and no spare suffices for all of their shards.
TEST(Flights, OneMoreCrawlingNodeThanSparesDoesNotSetTheStall) {
  for (const auto& [count, spares] : {std::pair(8U, 1U), {12, 2}, {16, 3}}) {
    Checkpoint checkpoint(1, count, 1);
    for (NodeId node = 0; node <= spares; ++node) checkpoint.nodes[node].slowness = 1000;
    EXPECT_LT(checkpoint.run(32).count(), 10'000) << count;
  }
}

TEST(Flights, SparesStandInForNodesThatHangDieOrAreFull) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    Checkpoint checkpoint(seed, 16, 1);
    checkpoint.nodes[2].state = Condition::hung;
    checkpoint.nodes[5].state = Condition::dead;
    checkpoint.nodes[9].state = Condition::full;
    checkpoint.run(1);
    EXPECT_EQ(checkpoint.left_out + checkpoint.placed_anew, 0) << seed;
  }
}

TEST(Flights, ThreeOfTwelveNodesThatHangCostNoSecondPlacement) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    Checkpoint checkpoint(seed, 12, 1);
    for (const NodeId node : {0, 1, 2}) checkpoint.nodes[node].state = Condition::hung;
    checkpoint.run(12);
    EXPECT_EQ(checkpoint.placed_anew, 0) << seed;
  }
}

// They ask for shards, and answer pulses. One is needed, and so keeps its shards.
TEST(Flights, NodesThatAreCalledSlowAreNotAwaitedAsSparesOrHomes) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Checkpoint checkpoint(seed, 12, 1);
    const Millis healthy = Checkpoint(seed, 12, 1).run(32);
    for (const NodeId node : {1, 2, 4}) checkpoint.nodes[node].slowness = 100'000;
    checkpoint.on_placed = [&] {
      for (const NodeId node : {1, 2, 4}) checkpoint.map.nodes[node].slow.disk = true;
      checkpoint.map.nodes[2].needed = true;
    };
    EXPECT_LE(checkpoint.run(32).count(), 2 * healthy.count()) << seed;
  }
}

TEST(Flights, InATightBufferOnlyAFailureMakesADetour) {
  for (const Condition state : {Condition::well, Condition::dead}) {
    Checkpoint checkpoint(1, 16, 2);
    checkpoint.map.tight = true;
    checkpoint.nodes[2] = {.state = state, .slowness = 4};
    checkpoint.run(40);
    EXPECT_EQ(checkpoint.detours > 0, state == Condition::dead);
  }
}

}  // namespace
}  // namespace cairn::client
