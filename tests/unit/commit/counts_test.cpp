// The protocol's messages at the counts of the lab and of its headroom.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "commit/ledger/lookups.hpp"
#include "commit/protocol/holding_set.hpp"
#include "commit/repair/decision.hpp"
#include "rig.hpp"

namespace cairn::commit {
namespace {

// Beyond this much that waits to be sent, the network drops a notice.
constexpr std::size_t most_queued_bytes = 4 * MiB;

Attributes largest_attributes() { return {{"a", std::string(limits::attribute_bytes - 1, 'x')}}; }

/// Leaves committed versions in the catalog for the next coordinator.
void add_unpersisted(Rig& rig, std::uint64_t count, const Attributes& attributes) {
  Ledger ledger(rig.catalog);
  for (VersionId version = 1; version <= count; ++version) {
    Record record{make_txn(1, mix(version)), "run", version, "job", 0, 1, State::committed,
                  ledger.next_order()};
    record.root = {{{{record.txn}}, 100, Rig::everywhere}, 0, 100};
    record.attributes = PackedAttributes(attributes);
    record.revision = 1;
    ledger.save(record);
  }
  rig.store(ledger.take_changes());
  rig.repairs_end = false;
  rig.fail_over();
}

TEST(Counts, TheOrderForABuildNamesTheMostRanksInOneMessage) {
  BuildTask task;
  for (NodeId home = 0; home < limits::nodes; ++home)
    task.sources.push_back({home, std::vector((limits::ranks / limits::nodes) + 1, ~PartyId{0})});
  // A ruling has other items beside it.
  EXPECT_LT(serial::encode(task).size() + SendWindow::most_bytes, limits::message_head_bytes);
}

TEST(Counts, EveryNodeLearnsEveryUnpersistedVersionAtOnce) {
  for (const auto& [count, attributes] : {std::pair{5000U, largest_attributes()}, {100'000U, {}}}) {
    Rig rig;
    add_unpersisted(rig, count, attributes);
    std::map<NodeId, std::vector<std::size_t>> learned;
    rig.watch = [&](NodeId node, const Relay::Effects& effects) {
      if (!effects.committed.empty()) learned[node].push_back(effects.committed.size());
    };
    for (int beat = 0; beat < 1000 && learned.size() < Rig::nodes; ++beat) {
      rig.pass(100ms);
      rig.settle();
    }
    EXPECT_THAT(learned,
                testing::AllOf(testing::SizeIs(Rig::nodes),
                               testing::Each(testing::Pair(testing::_, testing::ElementsAre(count)))));
    EXPECT_LT(rig.most_bytes_at_once, most_queued_bytes);
  }
}

TEST(Counts, ANodeReturnsWithAMillionVersionsInItsBuffer) {
  Rig rig;
  NodeFacts facts = rig.facts[1];
  for (std::uint64_t number = 1; number <= 1'000'000; ++number)
    facts.open_bytes[facts.unsettled.emplace_back(make_txn(1, mix(number)))] = MiB;
  EXPECT_LT(serial::encode(rig.relays[1].take(facts).batch.value()).size(), most_queued_bytes / 2);
}

TEST(Counts, HeartbeatsNameUnsettledVersionsInTurns) {
  constexpr std::uint64_t count = 100'000;
  Rig rig;
  NodeFacts& facts = rig.facts[1];
  for (std::uint64_t number = 1; number <= count; ++number)
    facts.unsettled.push_back(make_txn(1, mix(number)));
  const TxnId open = make_txn(1, mix(count / 2));
  facts.open_bytes[open] = 1;
  std::set<TxnId> named;
  for (int beat = 0; beat < 200; ++beat) {
    const std::vector<TxnId> unsettled = rig.relays[1].take(facts).batch.value().facts.value().unsettled;
    ASSERT_LT(unsettled.size(), 1000);
    ASSERT_THAT(unsettled, testing::Contains(open));
    named.insert(unsettled.begin(), unsettled.end());
  }
  EXPECT_EQ(named.size(), count);
}

TEST(Counts, OneHomeCarriesAllWritersThroughAFailoverAndAnAbort) {
  constexpr std::uint32_t ranks = 8000;
  Rig rig;
  const auto writer = [&](std::uint32_t rank) {
    Report report = writer_of(rank + 1, 1, rank, ranks);
    report.writing->options.agreed = largest_attributes();
    return report;
  };
  for (std::uint32_t rank = 0; rank < ranks; ++rank) rig.report(1, writer(rank));
  rig.settle(50);
  rig.verdicts.clear();
  rig.fail_over();
  rig.settle(50);
  ASSERT_EQ(rig.verdicts.size(), ranks);

  rig.ask(query::Abort{rig.verdicts.at(1).txn, std::string(limits::reason_bytes, 'x')});
  rig.settle(50);
  for (const auto& [party, verdict] : rig.verdicts) ASSERT_EQ(verdict.state, State::aborted);
  EXPECT_LT(rig.most_bytes_at_once, most_queued_bytes);
}

TEST(Counts, ANewCoordinatorReadsAHomesWholeBacklogBeforeItServes) {
  Rig rig;
  rig.fail_over();
  for (std::uint32_t rank = 0; rank < 1000; ++rank) {
    Report report = writer_of(rank + 1, 1, rank, 1000);
    report.writing->options.agreed = largest_attributes();
    rig.report(1, report);
  }
  rig.settle(2);
  EXPECT_LT(rig.coordinator->parties(), 1000);
  EXPECT_TRUE(rig.verdicts.empty());
  rig.settle();
  EXPECT_EQ(rig.verdicts.size(), 1000);

  // The same for the reports that the home has from the last term.
  rig.verdicts.clear();
  rig.fail_over();
  rig.settle(2);
  EXPECT_LT(rig.coordinator->parties(), 1000);
  EXPECT_TRUE(rig.verdicts.empty());
  rig.settle();
  EXPECT_EQ(rig.verdicts.size(), 1000);
}

TEST(Counts, AnswersAboutAllVersionsFitInAMessage) {
  Rig rig;
  add_unpersisted(rig, 100'000, {});
  rig.settle();
  for (const Query& query : {Query{query::PlanPrune{"run", {.keep_last = 1}}},
                             Query{query::Health{{.runs = UINT32_MAX, .timeline = UINT32_MAX}}},
                             Query{query::Versions{"run"}}, Query{query::Unpersisted{}}}) {
    const Answer answer = rig.ask(query);
    EXPECT_TRUE(answer.status.ok()) << answer.status.message;
    EXPECT_LT(serial::encode(answer).size(), limits::message_head_bytes / 2);
  }
}

TEST(Counts, APageOfTheLargestRecordsFitsInAMessage) {
  Record record{TxnId{UINT64_MAX}, std::string(limits::run_name_bytes, 'r'), UINT64_MAX,
                std::string(limits::job_token_bytes, 'j')};
  record.ending = {Errc::lost, std::string(limits::reason_bytes + 2 * limits::run_name_bytes, 'x')};
  // The shortest names make the most of the limit on attributes.
  Attributes attributes;
  for (std::size_t name = 0; name < limits::attribute_bytes / 2; ++name)
    attributes[{static_cast<char>(name >> 8), static_cast<char>(name)}];
  record.attributes = PackedAttributes(attributes);
  EXPECT_LT((page_size + 1) * serial::encode(record).size(), limits::message_head_bytes);
}

TEST(Counts, ARecordKeepsItsAttributesInTheBytesThatTheirMapIsStoredIn) {
  Attributes attributes;
  for (int name = 0; name < 200; ++name) {
    const std::string stored = serial::encode(attributes);
    const auto record =
        serial::decode<Record>(serial::encode(Record{.attributes = PackedAttributes(attributes)}));
    ASSERT_EQ(record.attributes.encoded(), stored);
    ASSERT_EQ(serial::encode(record.attributes), stored);
    ASSERT_EQ(record.attributes.unpack(), attributes);
    const std::string cut = stored.substr(0, stored.size() - 1);
    ASSERT_EQ(attempt([&] { return serial::decode<PackedAttributes>(cut); }).code(), Errc::corrupt);
    attributes[std::to_string(name)] = std::string(name % 3, 'x');
  }
  EXPECT_EQ(PackedAttributes(), PackedAttributes(Attributes{}));
}

TEST(Counts, AnUnfinishedPassOfTheLogGoesOnWhereItStopped) {
  Rig rig;
  std::vector<std::uint64_t> positions;
  rig.log = [&](const Task& task) -> TaskResult {
    const auto* order = std::get_if<PublishTask>(&task);
    if (order == nullptr) return {};
    positions.push_back(order->position);
    if (positions.size() < 3) return {.position = order->position + 4, .unfinished = true};
    return {.met = {Record{make_txn(1, mix(1)), "run", 1}}};
  };
  rig.fail_over();
  rig.settle(20);
  EXPECT_THAT(positions, testing::ElementsAre(0, 4, 8));
  EXPECT_THAT(rig.ask(query::Health{}).status.message, testing::HasSubstr("behind the archive"));
}

/// Over eight racks, each with two of the group's slots.
Holding racked(std::uint16_t group, std::uint8_t choice, std::uint16_t missing = 0) {
  Holding holding{{group}};
  for (std::uint8_t rack = 0; rack < 8; ++rack) {
    const auto slot = static_cast<std::uint8_t>(2 * rack + (choice >> rack & 1));
    holding.placement.slots |= 1U << slot;
    if ((missing >> slot & 1) == 0) holding.holders.push_back({slot, slot, mix(slot + 1)});
  }
  return holding;
}

TEST(Counts, HoldingsTakeAFewBytesForEachPlacement) {
  HoldingSet of_rank;
  HoldingSet of_index;
  for (unsigned choice = 0; choice < 256; ++choice) {
    of_rank.add(racked(0, choice));
    for (std::uint16_t group = 0; group < limits::nodes; ++group) of_index.add(racked(group, choice));
  }
  EXPECT_LT(serial::encode(of_rank.joined()).size(), 1100);
  EXPECT_LT(serial::encode(of_index.joined()).size(), 1100 * limits::nodes);
}

TEST(Counts, JoinedHoldingsHaveTheSpareShardsOfTheirWorstSegment) {
  Group group;
  for (NodeId node = 0; node < 16; ++node) group.push_back({node});
  std::mt19937_64 random(1);
  const auto few_slots = [&] {
    const std::uint64_t bits = random();
    return static_cast<std::uint16_t>(bits & bits >> 16 & bits >> 32 & bits >> 48);
  };
  for (int trial = 0; trial < 2000; ++trial) {
    NodeSessions roster(Membership(16), 1, 0, {group});
    const std::uint16_t down = few_slots();
    for (NodeId node = 0; node < 16; ++node) {
      if ((down >> node & 1) == 0) roster.arrive({node, 1, {mix(node + 1)}, NodeFacts{}}, 0ms);
    }
    HoldingSet holdings;
    int least = Protection::least_parity;
    for (auto segments = 1 + random() % 6; segments > 0; --segments) {
      const std::uint16_t missing = random() % 4 == 0 ? few_slots() : 0;
      const Holding holding = racked(0, random(), missing);
      holdings.add(holding);
      least = std::min(least, 2 - std::popcount(unsigned{holding.placement.slots} & (missing | down)));
    }
    HoldingSet twice;
    for (const Holding& holding : holdings.joined()) twice.add(holding);
    int joined = Protection::least_parity;
    for (const Holding& holding : twice.joined()) joined = std::min(joined, spare_shards(roster, holding));
    ASSERT_EQ(joined, least) << "trial " << trial;
  }
}

TEST(HoldingSet, KeepsEachStripesProtection) {
  const Holding usual = racked(0, 1, 0);
  Holding stronger = usual;
  stronger.placement = format::Placement::of(0, usual.placement.slots, {Protection::most_parity});
  HoldingSet holdings;
  holdings.add(stronger);
  EXPECT_FALSE(holdings.covers(usual));
  holdings.add(usual);
  const std::vector<Holding> joined = holdings.joined();
  ASSERT_EQ(joined.size(), 2);
  EXPECT_TRUE(joined[0].placement == usual.placement && joined[1].placement == stronger.placement);
}

}  // namespace
}  // namespace cairn::commit
