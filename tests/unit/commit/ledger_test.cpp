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

}  // namespace
}  // namespace cairn::commit
