#include "commit/protocol/gaps.hpp"

#include <gtest/gtest.h>

#include <random>

#include "commit/ledger/groups.hpp"

namespace cairn::commit {
namespace {

/// A stripe of the usual width, of which so many nodes are dead, and some shards lie on spares.
struct Case {
  Case(std::mt19937_64& random, std::uint32_t nodes, Protection protection, std::uint32_t dead,
       bool detours) {
    map.set_members(Membership(nodes, {.protection = protection}));
    map.set_groups(first_groups(map.members));
    for (NodeView& node : map.nodes) node.up = true;
    const StripeChoice choice(map, map.groups.front());
    segment = {{{TxnId{random()}}},
               4 * MiB,
               format::Placement::of(0, choice.draw(choice.width(), random()), protection)};
    while (map.down_nodes().size() < dead)
      map.nodes[map.groups[0][random() % map.groups[0].size()].front()].up = false;
    std::vector<std::uint32_t> spares = map.spare_slots(segment);
    found = {segment.placement};
    const auto shards = static_cast<std::uint8_t>(segment.placement.shards());
    for (std::uint8_t index = 0; index < shards; ++index) {
      std::uint8_t slot = segment.slot_of(index);
      if (detours && !spares.empty() && random() % 8 == 0) {
        slot = spares.back();
        spares.pop_back();
      }
      const NodeId node = map.node_in(segment, slot).value();
      if (!map.up(node)) continue;
      slots[index] = slot;
      fill_gap(found, {index, static_cast<std::uint8_t>(segment.slot_of(index)), slot, node}, 1);
    }
  }

  /// The slots of the dead pass to different live nodes, as their second ones.
  void lend_slots(std::mt19937_64& random) {
    std::vector<Group> groups = map.groups;
    std::vector<NodeId> live;
    for (const Slot& slot : groups[0]) {
      if (map.up(slot.front())) live.push_back(slot.front());
    }
    std::ranges::shuffle(live, random);
    for (auto next = live.begin(); Slot & slot : groups[0]) {
      if (!map.up(slot.front())) slot.insert(slot.begin(), *next++);
    }
    map.set_groups(groups);
  }

  /// Returns the holding that the repair reports. The next one, like a survey, finds a shard in its own slot
  /// first.
  Holding repair(Mend mend, std::optional<NodeId> silent = {}) {
    std::map<std::uint8_t, std::uint8_t> heard = slots;
    std::erase_if(heard, [&](const auto& one) {
      const auto [index, slot] = one;
      return map.node_in(segment, slot) == silent ||
             (slot != segment.slot_of(index) && !Seating(segment).admits(map, slot, index));
    });
    Holding holding{segment.placement};
    for (const auto& [index, slot] : heard) {
      const auto own = static_cast<std::uint8_t>(segment.slot_of(index));
      fill_gap(holding, {index, own, slot, map.node_in(segment, slot).value()}, 1);
    }
    const auto is_silent = [&](NodeId node) { return node == silent; };
    for (const Gap& gap : choose_gaps(map, segment, holding, heard, mend, is_silent)) {
      EXPECT_TRUE(map.up(gap.node) && gap.node != silent && map.node_in(segment, gap.slot) == gap.node);
      fill_gap(holding, gap, 1);
      std::erase_if(slots, [&](const auto& one) { return one.second == gap.slot; });
      if (!slots.contains(gap.index) || slots[gap.index] != segment.slot_of(gap.index))
        slots[gap.index] = gap.slot;
      heard[gap.index] = gap.slot;
    }
    std::set<std::uint8_t> claimed;
    for (const Holder& holder : holding.holders) claimed.insert(holder.slot);
    std::set<std::uint8_t> stored;
    for (const auto& [index, slot] : heard) stored.insert(slot);
    EXPECT_EQ(claimed, stored);
    EXPECT_EQ(stored.size(), heard.size()) << "one slot counts for two shards";
    return holding;
  }

  ClusterMap map;
  format::SegmentRef segment;
  Holding found;
  std::map<std::uint8_t, std::uint8_t> slots;
};

TEST(Gaps, TheMarginComesBackWithTheFewestShardsOnDistinctLiveNodes) {
  std::mt19937_64 random(testing::UnitTest::GetInstance()->random_seed());
  int on_spares = 0;
  for (int round = 0; round < 3000; ++round) {
    const Protection protection{2 + static_cast<std::uint32_t>(random() % 2)};
    const Case given(random, 10 + random() % 14, protection, random() % (protection.parity + 1),
                     round % 2 == 0);
    const std::vector<Gap> gaps =
        choose_gaps(given.map, given.segment, given.found, given.slots, Mend::margin);
    Holding after = given.found;
    std::set<NodeId> nodes;
    int rebuilt = 0;
    for (const Gap& gap : gaps) {
      ASSERT_TRUE(given.map.up(gap.node) && std::ranges::count(gaps, gap.index, &Gap::index) == 1);
      rebuilt += given.slots.contains(gap.index) ? 0 : 1;
      ASSERT_EQ(gap.borrowed, gap.slot != given.segment.slot_of(gap.index));
      on_spares += gap.borrowed ? 1 : 0;
      fill_gap(after, gap, 1);
    }
    for (const Holder& holder : after.holders) ASSERT_TRUE(nodes.insert(holder.node).second);
    ASSERT_EQ(after.placement.shards(), given.segment.placement.shards());
    ASSERT_EQ(rebuilt, std::max(0, protection.margin() - spare_nodes(given.found)));
    ASSERT_TRUE(has_margin(after)) << round;
    // Whichever puts fail, it claims no more than the shards that it has.
    Holding partial = given.found;
    for (const Gap& gap : gaps) {
      if (random() % 2 == 0) fill_gap(partial, gap, 1);
    }
    ASSERT_EQ(spare_nodes(partial), std::ssize(partial.holders) - given.segment.placement.data_shards());
    for (const Gap& gap : choose_gaps(given.map, given.segment, given.found, given.slots, Mend::own_slots))
      ASSERT_EQ(gap.slot, given.segment.slot_of(gap.index));
  }
  EXPECT_GT(on_spares, 500);
}

// With three of twelve dead, the margin needs every one of the nine.
TEST(Gaps, SecondSlotsAndANodeThatWasSilentDoNotStandInTheMarginsWay) {
  std::mt19937_64 random(testing::UnitTest::GetInstance()->random_seed());
  for (int round = 0; round < 5000 && !HasFailure(); ++round) {
    const Protection protection{2 + static_cast<std::uint32_t>(random() % 2)};
    Case given(random, 10 + random() % 7, protection, protection.parity, round % 2 == 0);
    const NodeId silent = random() % given.map.nodes.size();
    if (random() % 2 == 0) given.repair(Mend::margin, silent);
    given.lend_slots(random);
    if (random() % 2 == 0) given.repair(random() % 2 == 0 ? Mend::margin : Mend::all, silent);
    EXPECT_TRUE(has_margin(given.repair(random() % 2 == 0 ? Mend::margin : Mend::all))) << round;
  }
}

TEST(SpareNodes, TwoNodesWithTwoShardsEachAreNoMarginOfTwo) {
  Holding holding{format::Placement::of(0, 0x1ff, {3})};
  for (std::uint8_t slot = 0; slot < 9; ++slot) holding.holders.push_back({slot, slot, 1});
  EXPECT_EQ(spare_nodes(holding), 3);
  holding.holders[8].node = 0;
  EXPECT_EQ(spare_nodes(holding), 2);
  holding.holders[7].node = 1;
  EXPECT_EQ(spare_nodes(holding), 1);
}

}  // namespace
}  // namespace cairn::commit
