#include "commit/ledger/lives.hpp"

#include <gtest/gtest.h>

#include "commit/ledger/bootstrap.hpp"

namespace cairn::commit {
namespace {

class Lives : public testing::Test {
 protected:
  Record& add(VersionId version, std::uint64_t life, Incarnation incarnation, const Record* base = nullptr) {
    Record record{.txn = make_txn(incarnation, version << 16),
                  .run = "run",
                  .version = version,
                  .state = State::persisted,
                  .revision = 1,
                  .life = life};
    if (base != nullptr) record.base = {base->version, base->txn};
    return records[record.txn] = record;
  }

  std::map<TxnId, Record> records;
};

TEST_F(Lives, WhatARecoveryHasLeftInARunStaysThroughTheNext) {
  Remains remains{.archived = {add(1, 0, 1)}, .last_incarnation = 1};
  remains.take_unlogged({.records = {add(2, 1, 1)}});
  Ledger first({});
  restore_versions(first, remains);
  for (const auto& [txn, record] : first.records()) remains.archived.push_back(record);
  Ledger second({});
  restore_versions(second, remains);
  EXPECT_TRUE(remains.gap);
  EXPECT_EQ(second.run("run").readable.size(), 2);
}

TEST_F(Lives, TheBasesOfAVersionThatStaysAreNotBuried) {
  const Record& first = add(1, 0, 1);
  const Record& second = add(2, 0, 1, &first);
  const Record& unused = add(3, 0, 1, &second);
  bury_past_lives(std::array{add(4, 1, 2, &second)}, true, records);
  EXPECT_EQ(first.run, "run");
  EXPECT_EQ(second.run, "run");
  EXPECT_TRUE(is_grave(unused.run));
  EXPECT_EQ(unused.state, State::pruned);
}

TEST_F(Lives, ANotedCommitKeepsItsIdThoughTheLogLacksTheDeletion) {
  Record noted = add(1, 1, 1);
  noted.txn = make_txn(1, 7 << 16);
  noted.state = State::committed;
  Ledger ledger({});
  const Remains remains{.archived = {add(1, 0, 1)}, .testimonies = {{1, noted}}, .last_incarnation = 1};
  EXPECT_TRUE(restore_versions(ledger, remains).empty());
  EXPECT_EQ(ledger.run("run").readable.at(1), noted.txn);
}

TEST_F(Lives, ALaterCatalogsDeletionEndsTheNotedCommitsOfThatLifeAlone) {
  Record grave = add(1, 0, 1);
  grave.run = grave_name("run", grave.txn);
  grave.state = State::pruned;
  grave.revision = 3;
  for (const std::uint64_t life : {0, 1}) {
    Record noted = add(2, life, 1);
    noted.state = State::committed;
    Remains remains{.archived = {grave}, .testimonies = {{1, noted}}, .last_incarnation = 2};
    remains.last_revised[grave.txn] = 2;
    Ledger ledger({});
    EXPECT_EQ(restore_versions(ledger, remains).size(), 1 - life);
    EXPECT_EQ(ledger.run("run").readable.size(), life);
  }
}

}  // namespace
}  // namespace cairn::commit
