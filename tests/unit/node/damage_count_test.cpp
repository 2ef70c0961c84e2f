#include "node/shards/damage_count.hpp"

#include <gtest/gtest.h>

namespace cairn::node {
namespace {

TEST(DamageCounts, KeepTheStateThatAVersionHadWhenItsDamageWasFound) {
  store::Usage usage{.txns = {{.txn = TxnId{1}, .evictable = true}, {TxnId{2}}, {TxnId{3}}},
                     .damage_by_txn = {{TxnId{1}, 1}, {TxnId{2}, 2}, {TxnId{3}, 4}}};
  DamageCount count;
  count.update(usage, [](TxnId txn) { return txn == TxnId{2}; });
  EXPECT_EQ(count.persisted, 1);
  EXPECT_EQ(count.committed, 2);
  usage.damage_by_txn[TxnId{3}] += 8;
  count.update(usage, [](TxnId) { return true; });
  EXPECT_EQ(count.persisted, 1);
  EXPECT_EQ(count.committed, 10);
}

}  // namespace
}  // namespace cairn::node
