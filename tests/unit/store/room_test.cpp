#include "unit/store/support.hpp"

namespace cairn::store {
namespace {

constexpr std::uint32_t eighth = filling(128 * KiB);

struct Room : testing::Test {
  std::shared_ptr<FakeDisk> disk = std::make_shared<FakeDisk>();
  ShardStore store = open_store(disk, MiB);

  void TearDown() override {
    EXPECT_LE(disk->peak_bytes(), MiB);
    EXPECT_EQ(store.usage().disk_failure, "");
  }
};

TEST_F(Room, PinnedShardsFillItExactlyAndStay) {
  fill(store, 1, 8, eighth);
  EXPECT_EQ(put(store, shard(2, 0), 1), Errc::buffer_full);
  EXPECT_EQ(put(store, staged(2, 0), 1), Errc::buffer_full);
  EXPECT_EQ(store.usage().pinned_bytes, MiB);
  EXPECT_EQ(store.inventory(TxnId{1}).size(), 8);
  store.drop(TxnId{1});
  fill(store, 2, 8, eighth);
}

TEST_F(Room, EvictsTheLowestAgeAFileAtATime) {
  fill(store, 1, 4, eighth);
  fill(store, 2, 4, eighth);
  store.allow_eviction(TxnId{1}, 20);
  store.allow_eviction(TxnId{2}, 10);
  EXPECT_EQ(store.usage().pinned_bytes, 0);
  fill(store, 3, 1, eighth);
  EXPECT_EQ(store.inventory(TxnId{2}).size(), 3);
  EXPECT_TRUE(usage_of(store, 2).trimmed);
  EXPECT_FALSE(usage_of(store, 1).trimmed);

  const ShardStore restarted = open_store(disk->durable_part(), MiB);
  EXPECT_TRUE(usage_of(restarted, 2).trimmed);
  EXPECT_FALSE(usage_of(restarted, 2).evictable);
  EXPECT_FALSE(usage_of(restarted, 1).trimmed);

  fill(store, 3, 8, eighth);
  EXPECT_EQ(store.usage().txns.size(), 1);
  EXPECT_TRUE(eventually([&] { return disk->names_ending(".trimmed").empty(); }));
}

TEST_F(Room, EvictsNothingForAPutThatCannotFit) {
  fill(store, 1, 6, eighth);
  fill(store, 2, 2, eighth);
  store.allow_eviction(TxnId{2}, 0);
  EXPECT_EQ(put(store, shard(3, 0), 300 * KiB), Errc::buffer_full);
  EXPECT_EQ(store.inventory(TxnId{2}).size(), 2);
}

TEST_F(Room, StagedCopiesYieldToShardsButNotToTheirOwn) {
  fill(store, 1, 4, eighth);
  for (std::uint32_t number = 0; number < 4; ++number)
    ASSERT_EQ(put(store, staged(2, number), eighth), Errc::ok);
  EXPECT_EQ(put(store, staged(2, 4), eighth), Errc::buffer_full);
  EXPECT_EQ(put(store, staged(3, 0), eighth), Errc::ok);
  EXPECT_FALSE(store.holds(staged(2, 0)));

  store.allow_eviction(TxnId{1}, 0);
  EXPECT_EQ(put(store, shard(4, 0), eighth), Errc::ok);
  EXPECT_FALSE(store.holds(staged(2, 1)));
  EXPECT_FALSE(usage_of(store, 1).trimmed);
  EXPECT_FALSE(usage_of(store, 2).trimmed);

  // Two transactions that are being staged together take idle shards' room, not each other's.
  EXPECT_EQ(put(store, staged(3, 1), eighth), Errc::ok);
  EXPECT_TRUE(store.holds(staged(2, 2)));
  EXPECT_TRUE(usage_of(store, 1).trimmed);
}

TEST_F(Room, AReadThatLosesToEvictionIsNotDamage) {
  fill(store, 1, 1, eighth);
  Gate gate(*disk, Op::open);
  auto reading = std::async(std::launch::async, [&] { return read(store, shard(1, 0), 0, eighth).code(); });
  ASSERT_TRUE(gate.await(1));
  store.drop(TxnId{1});
  gate.open();
  EXPECT_EQ(reading.get(), Errc::not_found);
  EXPECT_EQ(store.usage().damage, 0);
}

TEST_F(Room, ReportsASmallerFileSystem) {
  fill(store, 1, 1, eighth);
  disk->set_limit(512 * KiB);
  EXPECT_TRUE(eventually([&] { return store.usage().capacity_bytes == 512 * KiB; }));
}

TEST_F(Room, AQuotaEvictsThenRefusesThenLifts) {
  disk->set_limit(512 * KiB, true);
  fill(store, 1, 4, eighth);
  store.allow_eviction(TxnId{1}, 0);
  fill(store, 2, 4, eighth);
  EXPECT_EQ(put(store, shard(2, 4), eighth), Errc::buffer_full);
  EXPECT_TRUE(eventually([&] { return disk->total_bytes() == 512 * KiB; }));
  disk->set_limit(MiB, true);
  EXPECT_TRUE(eventually([&] { return put(store, shard(2, 4), eighth) == Errc::ok; }));
  for (std::uint32_t number = 0; number < 5; ++number) EXPECT_TRUE(serves(store, shard(2, number), eighth));
}

TEST_F(Room, ASyncThatFindsTheDiskFullIsNotRetried) {
  fill(store, 1, 2, eighth);
  store.allow_eviction(TxnId{1}, 0);
  fill(store, 2, 1, 10);
  fail_once(*disk, Op::sync, ENOSPC);
  ASSERT_EQ(put(store, shard(2, 1), 10), Errc::ok);
  ShardStore restarted = open_store(disk->durable_part(), MiB);
  EXPECT_TRUE(serves(restarted, shard(2, 0), 10));
  EXPECT_TRUE(serves(restarted, shard(2, 1), 10));
}

TEST(EvictAhead, KeepsRoomFreeWhileShardsArrive) {
  Tuning tuning = quick_tuning(MiB);
  tuning.evict_ahead_bytes = 128 * KiB;
  ShardStore store({"buffer", MiB}, std::make_shared<FakeDisk>(), tuning);
  fill(store, 1, 7, eighth);
  store.allow_eviction(TxnId{1}, 0);
  EXPECT_EQ(store.inventory(TxnId{1}).size(), 7);
  fill(store, 2, 1, eighth);
  EXPECT_EQ(store.inventory(TxnId{1}).size(), 6);
  fill(store, 2, 8, eighth);
}

}  // namespace
}  // namespace cairn::store
