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

TEST_F(Room, WhatIsEvictedLastGoesOnlyWhenNothingElseCan) {
  fill(store, 1, 3, eighth);
  ASSERT_EQ(put(store, staged(1, 0), eighth), Errc::ok);
  fill(store, 2, 4, eighth);
  store.allow_eviction(TxnId{1}, 1);
  store.allow_eviction(TxnId{2}, 2);
  store.evict_last({{TxnId{1}, true}});
  EXPECT_TRUE(store.next_evicted(0, 16).contains(TxnId{2}));
  fill(store, 3, 4, eighth);
  EXPECT_EQ(store.inventory(TxnId{1}).size(), 3);
  EXPECT_TRUE(store.holds(staged(1, 0)));
  fill(store, 4, 4, eighth);
  EXPECT_EQ(store.usage().txns.size(), 2);
}

TEST_F(Room, AnyNumberArePassedOverAndFewOfThemAreAskedAbout) {
  constexpr std::uint32_t part = filling(16 * KiB);
  for (std::uint64_t txn = 1; txn <= 64; ++txn) {
    fill(store, txn, 1, part);
    store.allow_eviction(TxnId{txn}, txn);
    store.evict_last({{TxnId{txn}, txn <= 60}});
  }
  const std::set<TxnId> next = store.next_evicted(0, 16);
  EXPECT_TRUE(next.contains(TxnId{1}) && next.contains(TxnId{64}));
  EXPECT_LE(next.size(), 32 + 4);
  fill(store, 70, 2, part);
  for (std::uint64_t txn = 1; txn <= 64; ++txn)
    EXPECT_EQ(store.inventory(TxnId{txn}).empty(), txn == 61 || txn == 62) << txn;
}

TEST_F(Room, IsMadeAheadOnlyOfWhatIsClearedAndNotSpared) {
  for (std::uint64_t txn = 1; txn <= 4; ++txn) {
    fill(store, txn, 2, eighth);
    store.allow_eviction(TxnId{txn}, txn);
  }
  const std::set all{TxnId{1}, TxnId{2}, TxnId{3}, TxnId{4}};
  EXPECT_EQ(store.make_room(384 * KiB, {}, {}), (std::set{TxnId{1}, TxnId{2}}));
  EXPECT_EQ(store.make_room(384 * KiB, {TxnId{4}}, {TxnId{1}}), (std::set{TxnId{1}, TxnId{2}, TxnId{3}}));
  EXPECT_EQ(store.usage().used_bytes, MiB);
  EXPECT_TRUE(store.make_room(384 * KiB, all, {TxnId{1}}).empty());
  std::vector<std::size_t> left;
  left.reserve(all.size());
  for (const TxnId txn : all) left.push_back(store.inventory(txn).size());
  EXPECT_EQ(left, (std::vector<std::size_t>{2, 0, 1, 2}));
}

TEST_F(Room, AStagedCopyDoesNotWaitForWhatTheArchiveDoesNotShow) {
  store.guard_evictions([](TxnId, const FileReach&) { return Eviction::waits; });
  fill(store, 1, 8, eighth);
  store.allow_eviction(TxnId{1}, 1);
  store.evict_last({{TxnId{1}, true}});
  EXPECT_EQ(put(store, staged(2, 0), eighth), Errc::buffer_full);
  EXPECT_EQ(store.inventory(TxnId{1}).size(), 8);
}

TEST_F(Room, WhatIsKeptStaysUntilItIsReleased) {
  fill(store, 1, 4, eighth);
  store.allow_eviction(TxnId{1}, 0);
  ASSERT_EQ(put(store, staged(2, 0), eighth), Errc::ok);
  store.keep({TxnId{1}, TxnId{2}});
  fill(store, 3, 3, eighth);
  EXPECT_EQ(store.usage().pinned_bytes, MiB);
  EXPECT_EQ(put(store, shard(4, 0), eighth), Errc::buffer_full);

  store.allow_eviction(TxnId{3}, 1);
  fill(store, 4, 3, eighth);
  EXPECT_EQ(store.inventory(TxnId{1}).size(), 4);
  EXPECT_GT(usage_of(store, 2).staged_bytes, 0);
  store.keep({});
  fill(store, 5, 5, eighth);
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

  EXPECT_EQ(put(store, shard(4, 0), eighth), Errc::ok);
  EXPECT_FALSE(store.holds(staged(2, 1)));
  EXPECT_FALSE(usage_of(store, 2).trimmed);
  store.allow_eviction(TxnId{1}, 0);

  // Two transactions that are being staged together take idle shards' room, not each other's.
  EXPECT_EQ(put(store, staged(3, 1), eighth), Errc::ok);
  EXPECT_TRUE(store.holds(staged(2, 2)));
  EXPECT_TRUE(usage_of(store, 1).trimmed);
}

TEST_F(Room, AWriterTakesStagedCopiesBeforeOldShardsOnlyOnceTheyAreIdle) {
  for (const Millis stale_after : {Millis(1h), Millis(0)}) {
    Tuning tuning = quick_tuning(MiB);
    tuning.staged_stale_after = stale_after;
    ShardStore own({"buffer", MiB}, std::make_shared<FakeDisk>(), tuning);
    fill(own, 1, 7, eighth);
    own.allow_eviction(TxnId{1}, 0);
    ASSERT_EQ(put(own, staged(2, 0), eighth), Errc::ok);
    ASSERT_EQ(put(own, shard(3, 0), eighth), Errc::ok);
    EXPECT_EQ(own.holds(staged(2, 0)), stale_after > 0ms);
    EXPECT_EQ(usage_of(own, 1).trimmed, stale_after > 0ms);
  }
}

TEST_F(Room, AReadThatLosesToEvictionIsNotDamage) {
  fill(store, 1, 1, eighth);
  Authorizer gate(*disk, Op::open);
  auto reading = std::async(std::launch::async, [&] { return read(store, shard(1, 0), 0, eighth).code(); });
  ASSERT_TRUE(gate.await(1));
  store.drop(TxnId{1});
  gate.open();
  EXPECT_EQ(reading.get(), Errc::not_found);
  EXPECT_EQ(store.usage().damage, 0);
}

TEST_F(Room, EvictsWithoutAWriteWhenAnotherProgramFillsTheFileSystem) {
  fill(store, 1, 3, eighth);
  fill(store, 2, 2, eighth);
  store.allow_eviction(TxnId{1}, 1);
  disk->set_limit(disk->total_bytes());
  EXPECT_TRUE(eventually([&] { return disk->free_bytes() >= MiB / 32; }));
  EXPECT_EQ(store.inventory(TxnId{1}).size(), 2);
  EXPECT_EQ(store.inventory(TxnId{2}).size(), 2);
}

TEST_F(Room, EvictsForAFullFileSystemOnlyWhatIsCleared) {
  fill(store, 1, 3, eighth);
  store.allow_eviction(TxnId{1}, 1);
  for (const Eviction answer : {Eviction::waits, Eviction::unanswered}) {
    const auto asked = std::make_shared<std::atomic<int>>(0);
    store.guard_evictions([=](TxnId, const FileReach&) { return ++*asked, answer; });
    disk->set_limit(disk->total_bytes());
    EXPECT_TRUE(eventually([&] { return *asked > 1; }));
    EXPECT_EQ(store.inventory(TxnId{1}).size(), 3);
  }
  store.guard_evictions([](TxnId, const FileReach&) { return Eviction::cleared; });
  EXPECT_TRUE(eventually([&] { return disk->free_bytes() >= MiB / 32; }));
}

TEST_F(Room, APutFailsIfNobodyAnswersWhatItMayEvict) {
  store.guard_evictions([](TxnId, const FileReach&) { return Eviction::unanswered; });
  fill(store, 1, 7, eighth);
  store.allow_eviction(TxnId{1}, 1);
  EXPECT_EQ(put(store, shard(2, 0), 2 * eighth), Errc::unavailable);
  EXPECT_EQ(store.inventory(TxnId{1}).size(), 7);
}

TEST_F(Room, ReportsASmallerFileSystem) {
  fill(store, 1, 1, eighth);
  disk->set_limit(512 * KiB);
  EXPECT_TRUE(eventually([&] { return store.usage().capacity_bytes == 512 * KiB; }));
}

TEST_F(Room, IsOutOfSpaceWhileTheFileSystemIsButNotWhenItIsFull) {
  fill(store, 1, 4, eighth);
  for (const bool quota : {true, false}) {
    disk->set_limit(512 * KiB, quota);
    if (quota) {
      EXPECT_EQ(put(store, shard(2, 0), eighth), Errc::buffer_full);
    }
    EXPECT_TRUE(eventually([&] { return store.usage().out_of_space; }));
    disk->set_limit(2 * MiB, quota);
    EXPECT_TRUE(eventually([&] { return !store.usage().out_of_space; }));
    EXPECT_EQ(disk->total_bytes(), 512 * KiB);
  }
  fill(store, 2, 4, eighth);
  EXPECT_EQ(put(store, shard(2, 4), eighth), Errc::buffer_full);
  EXPECT_FALSE(store.usage().out_of_space);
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

TEST_F(Room, AWriteThatFailedJustBeforeADeletionIsTriedAgain) {
  disk->set_limit(512 * KiB, true);
  fill(store, 1, 4, eighth);
  Authorizer gate(*disk, Op::truncate);
  auto putting = start_put(store, shard(2, 0), eighth);
  ASSERT_TRUE(gate.await(1));
  store.drop(TxnId{1});
  gate.open();
  EXPECT_EQ(putting.get(), Errc::ok);
}

TEST_F(Room, AWriteOutwaitsASlowEvictionUnderAQuota) {
  disk->set_limit(512 * KiB, true);
  fill(store, 1, 4, eighth);
  store.allow_eviction(TxnId{1}, 0);
  Authorizer gate(*disk, Op::remove);
  auto putting = start_put(store, shard(2, 0), eighth);
  EXPECT_EQ(putting.wait_for(1s), std::future_status::timeout);
  // The free space does not show the quota. A try after each look at it would leave a file each time.
  EXPECT_LE(disk->names_ending(".shards").size(), 5U);
  gate.open();
  EXPECT_EQ(putting.get(), Errc::ok);
}

TEST(SlowDeletions, RefusalsMeanwhileDoNotCountAgainstAPut) {
  constexpr int files = 64;
  constexpr int refusals = 48;
  std::atomic<int> refused = 0;
  std::atomic<int> removals = 0;
  const auto disk = std::make_shared<FakeDisk>();
  Tuning tuning = quick_tuning(16 * MiB);
  tuning.file_bytes = 128 * KiB;
  ShardStore store({"buffer", 16 * MiB}, disk, tuning);
  fill(store, 1, files, eighth);
  const std::vector<std::string> old = disk->names_ending(".shards");
  // Each deletion makes room for one more try, which a quota refuses.
  disk->set_hook([&](Op op, const std::string& name) {
    if (!name.ends_with(".shards")) return 0;
    if (std::ranges::count(old, name) == 0) return op == Op::write && ++refused <= refusals ? ENOSPC : 0;
    if (op == Op::remove) eventually([&, turn = ++removals] { return refused >= std::min(turn, refusals); });
    return 0;
  });
  const auto dropping = std::async(std::launch::async, [&] { store.drop(TxnId{1}); });
  ASSERT_TRUE(eventually([&] { return removals > 0; }));
  EXPECT_EQ(put(store, shard(2, 0), eighth), Errc::ok);
  EXPECT_GT(refused.exchange(refusals), refusals);
  dropping.wait();
  disk->set_hook({});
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

/// Full of transaction 1, evictable, and one file of transaction 2. A file has four shards and a table.
struct Recycling : testing::Test {
  static constexpr std::uint32_t length = filling(4 * page_bytes);
  static constexpr std::uint64_t capacity_bytes = 4 * 17 * page_bytes;

  static Tuning tuning() {
    Tuning tuning = quick_tuning(GiB);
    tuning.file_bytes = 16 * page_bytes;
    tuning.seal_from_bytes = 16 * page_bytes;
    tuning.seal_after = 1h;
    return tuning;
  }

  std::shared_ptr<FakeDisk> disk = std::make_shared<FakeDisk>();
  ShardStore store{{"buffer", capacity_bytes}, disk, tuning()};

  void SetUp() override {
    fill(store, 1, 12, length);
    fill(store, 2, 4, length);
    ASSERT_TRUE(eventually([&] { return disk->total_bytes() == capacity_bytes; }));
    store.allow_eviction(TxnId{1}, 0);
  }
  void TearDown() override { EXPECT_LE(disk->peak_bytes(), capacity_bytes); }
};

TEST_F(Recycling, OverwritesEvictedFilesAndRevivesNothing) {
  fill(store, 2, 9, length);
  EXPECT_EQ(disk->count(Op::rename), 2);
  EXPECT_EQ(disk->count(Op::remove), 0);
  EXPECT_EQ(store.usage().used_bytes, (3 * 17 + 4) * page_bytes);
  EXPECT_EQ(store.usage().pinned_bytes, (2 * 17 + 4) * page_bytes);

  ShardStore restarted = open_store(disk->durable_part());
  EXPECT_EQ(restarted.inventory(TxnId{1}).size(), 4);
  EXPECT_TRUE(usage_of(restarted, 1).trimmed);
  for (std::uint32_t number = 0; number < 9; ++number)
    EXPECT_TRUE(serves(restarted, shard(2, number), length));
}

TEST_F(Recycling, GivesUpItsSlackBeforeAPutIsRefused) {
  fill(store, 2, 13, length);
  EXPECT_EQ(disk->count(Op::rename), 3);
  fill(store, 3, 3, length);
  EXPECT_EQ(put(store, shard(3, 3), length), Errc::buffer_full);
}

TEST_F(Recycling, AReadThatItOvertakesGetsNotFound) {
  Authorizer gate(*disk, Op::read);
  auto reading =
      std::async(std::launch::async, [&] { return read(store, shard(1, 0), 0, length, false).code(); });
  ASSERT_TRUE(gate.await(1));
  fill(store, 2, 5, length);
  gate.open();
  EXPECT_EQ(reading.get(), Errc::not_found);
}

TEST_F(Recycling, WritesNothingWhileTheOldNameCouldReturn) {
  std::atomic<bool> old_name_durable = true;
  const std::string old_name = disk->names_ending(".shards").at(0);
  disk->set_hook([&](Op op, const std::string&) {
    if (op == Op::write) old_name_durable = !disk->durable_part()->names_ending(old_name).empty();
    return 0;
  });
  fill(store, 2, 5, length);
  disk->set_hook({});
  EXPECT_FALSE(old_name_durable);
}

TEST_F(Recycling, FallsBackToAFreshFile) {
  fail_once(*disk, Op::rename, ENOSPC);
  fill(store, 2, 8, length);
  EXPECT_TRUE(serves(store, shard(2, 4), length));
  EXPECT_EQ(store.usage().disk_failure, "");
}

}  // namespace
}  // namespace cairn::store
