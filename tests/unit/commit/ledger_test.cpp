#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "commit/ledger/ledger.hpp"

namespace cairn::commit {
namespace {

TEST(Ledger, BundlingLosesNoRecordAfterAnyPrefixOfItsChanges) {
  std::mt19937_64 random(1);
  std::map<std::string, std::string> catalog;
  std::map<TxnId, Record> written;
  Ledger ledger(catalog);
  for (int step = 0; step < 400; ++step) {
    const VersionId version = 1 + random() % 30;
    Record record{
        .txn = make_txn(1, mix(version)), .run = "run", .version = version, .ranks = 1, .order = version};
    record.state = random() % 4 == 0 ? State::committed : State::persisted;
    record.root = {{{{record.txn}}, 100, {0, 0b111}}, 0, 100};
    record.revision = record.published = step;
    ledger.save(written[record.txn] = record);
    ledger.bundle(5);

    const std::vector<catalog::Change> changes = ledger.take_changes();
    const std::size_t before_crash = random() % 3 == 0 ? 1 + random() % changes.size() : changes.size();
    for (std::size_t i = 0; i < before_crash; ++i) {
      catalog.erase(changes[i].key);
      if (changes[i].value) catalog[changes[i].key] = *changes[i].value;
    }
    const Ledger loaded(catalog);
    for (const auto& [txn, expected] : written) ASSERT_EQ(loaded.at(txn), expected) << "step " << step;
    if (before_crash < changes.size()) ledger = loaded;
  }
  const auto own_key = [](const auto& entry) { return entry.first.starts_with("txn/"); };
  EXPECT_LT(std::ranges::count_if(catalog, own_key), 20);
}

TEST(RecordStore, GivesWhatAPlainMapWouldAndKeepsFewThatHaveEnded) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    std::mt19937_64 random(seed);
    RecordStore store;
    std::map<TxnId, Record> model;
    const Record* kept = nullptr;
    for (std::uint32_t step = 0; step < 3000; ++step) {
      const TxnId txn = make_txn(1, 1 + random() % 800);
      const auto draw = random() % 100;
      if (draw < 50) {
        Record record{.txn = txn, .run = fmt::format("run{}", random() % 3), .version = random()};
        record.state = draw < 5 ? State::persisted : draw < 15 ? State::aborted : State::pruned;
        record.swept = draw >= 20;
        record.revision = draw == 49 ? 1 : 0;
        store.put(model[txn] = record);
      }
      if (draw == 50) store.erase(txn), model.erase(txn);
      if (draw > 50 && draw < 60) store.compress();
      if (draw == 60) ASSERT_EQ(store.all(), model);
      const Record* found = store.find(txn);
      ASSERT_EQ(found != nullptr, model.contains(txn));
      if (found != nullptr) ASSERT_EQ(*found, model.at(txn));
      if (step == 0) store.put(model[TxnId{1}] = {.txn = TxnId{1}}), kept = store.find(TxnId{1});
    }
    store.compress();
    store.compress();
    const auto stays = [](const Record& one) {
      return (!one.swept && one.state != State::aborted) || one.revision > 0;
    };
    EXPECT_EQ(store.plain(), std::ranges::count_if(model | std::views::values, stays));
    EXPECT_EQ(store.find(TxnId{1}), kept);
  }
}

TEST(Ledger, ListsForARuleAllButTheMultiplesThatAreAloneAtTheirSteps) {
  std::mt19937_64 random(2);
  Ledger ledger({});
  std::uint64_t unit = 0;
  for (int turn = 0; turn < 3000; ++turn) {
    const VersionId version = 1 + random() % 40;
    Record record{.txn = make_txn(1, version), .run = "run", .version = version, .order = version};
    record.state = random() % 3 == 0 ? State::pruned : State::persisted;
    if (random() % 4 != 0) record.step = static_cast<std::int64_t>(random() % 20) - 5;
    record.times.decided = Millis(random() % 5);
    ledger.save(record);
    if (random() % 50 == 0) ledger.save("run", Rule{Retention{1, unit = random() % 4}});

    std::set<std::pair<Millis, VersionId>> expected;
    const auto readable = ledger.run("run").readable | std::views::values;
    for (const TxnId txn : readable) {
      const Record& one = ledger.at(txn);
      const auto shares = [&](TxnId other) {
        return other != txn && one.step && ledger.at(other).step == one.step;
      };
      if (!one.is_multiple_of(unit) || std::ranges::any_of(readable, shares))
        expected.emplace(one.times.decided, one.version);
    }
    ASSERT_EQ(ledger.run("run").by_age, expected) << "turn " << turn;
  }
}

}  // namespace
}  // namespace cairn::commit
