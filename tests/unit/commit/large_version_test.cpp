#include <gmock/gmock.h>
#include <malloc.h>

#include <random>

#include "commit/core/party_table.hpp"
#include "commit/protocol/timing.hpp"
#include "unit/commit/rig.hpp"

namespace cairn::commit {
namespace {

struct LargeVersion : testing::Test, Rig {};

TEST_F(LargeVersion, DrainsInStretchesOfWhichOnlyAFailedOneIsRepeated) {
  std::deque<std::tuple<NodeId, TaskId, format::Stretch>> running;
  watch = [&](NodeId node, const Relay::Effects& effects) {
    for (const auto& [id, task] : effects.started) {
      if (const auto* drain = std::get_if<DrainTask>(&task))
        running.emplace_back(node, id, drain->portion.stretch);
    }
  };
  log_answers = true;
  fail_over();
  report(0, writer_of(1, 1));
  settle();
  Report writer = finished(writer_of(1, 1));
  writer.writing->receipt->totals = {.stored_bytes = 200 * MiB, .segments = 5'000'000};
  report(0, writer);
  settle();

  std::multiset<std::uint32_t> tried;
  for (; !running.empty(); running.pop_front()) {
    ASSERT_LE(running.size(), 2 * nodes);
    const auto [node, id, stretch] = running.front();
    EXPECT_EQ(stretch.count, 32 * nodes);
    tried.insert(stretch.number);
    const bool fails = tried.size() == 20;
    relays[node].finished(id, fails ? TaskResult{failure(Errc::unavailable, "silent")} : TaskResult{});
    pass(100ms);
  }
  settle();
  EXPECT_EQ(tried.size(), 32 * nodes + 1);
  EXPECT_EQ(std::set(tried.begin(), tried.end()).size(), 32 * nodes);
  EXPECT_EQ(ask(query::ByTxn{verdicts.at(1).txn}).records.at(0).state, State::persisted);
}

TEST_F(LargeVersion, TakesLittleMemoryForRanksThatHaveNotCome) {
  constexpr std::uint32_t versions = 16;
  const auto allocated = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  ask(query::SetQuota{{"run", {}, GiB}});
  const std::size_t before = allocated();
  for (VersionId version = 1; version <= versions; ++version) {
    Report last = writer_of(version, 1, 799'999, 800'000);
    last.run = fmt::format("run/{}", version);
    report(0, last);
    pass(200ms);
    ASSERT_FALSE(verdicts.at(version).final());
  }
  EXPECT_LT(allocated(), before + versions * 64 * KiB);
}

TEST_F(LargeVersion, NeedsNoSurveyForDamageToAnother) {
  report(0, writer_of(1, 1));
  settle();
  facts[2].damage = facts[2].committed_damage = 1;
  pass(100ms);
  report(0, finished(writer_of(1, 1)));
  settle();
  EXPECT_EQ(verdicts.at(1).state, State::committed);
  EXPECT_EQ(repairs, 0);
}

TEST_F(LargeVersion, SendsAHomesReceiptsTogetherAndWithoutTheirHoldings) {
  constexpr std::uint32_t ranks = 20;
  for (std::uint32_t rank = 0; rank < ranks; ++rank) report(0, writer_of(ranks - rank, 1, rank, ranks));
  settle();
  int batches = 0;
  watch = [&](NodeId, const Relay::Effects& effects) {
    if (!effects.batch || effects.batch->reports.empty()) return;
    ++batches;
    for (const Report& one : effects.batch->reports) EXPECT_TRUE(one.writing->receipt->holdings.empty());
  };
  for (std::uint32_t rank = 0; rank < ranks; ++rank) {
    report(0, finished(writer_of(ranks - rank, 1, rank, ranks)));
    settle();
  }
  EXPECT_EQ(batches, 1);
  const Record record = ask(query::ByTxn{verdicts.at(1).txn}).records.at(0);
  EXPECT_EQ(record.state, State::committed);
  EXPECT_EQ(record.times.last_rank, ranks - 1);
}

TEST_F(LargeVersion, IsAbortedByAReceiptWithAnImpossibleHolder) {
  report(0, writer_of(1, 1));
  settle();
  Report writer = finished(writer_of(1, 1));
  writer.writing->receipt->holdings.front().holders.front().slot = 200;
  report(0, writer);
  settle();
  EXPECT_THAT(verdicts.at(1).ending.message, testing::HasSubstr("a slot that has no shard"));
}

TEST(PartyTables, AgreeWithAMap) {
  std::mt19937_64 random(1);
  PartyTable<int> table;
  std::map<PartyId, int> model;
  for (int step = 0; step < 100'000; ++step) {
    const PartyId id = random() % (10 + step / 100);
    const int* found = table.find(id);
    ASSERT_EQ(found != nullptr ? *found : -1, model.contains(id) ? model[id] : -1);
    if (found != nullptr && random() % 2 == 0) {
      table.erase(id);
      model.erase(id);
    } else {
      *table.find_or_add(id).first.value = model[id] = step;
    }
    ASSERT_EQ(table.size(), model.size());
  }
}

}  // namespace
}  // namespace cairn::commit
