#include "store/disk_set.hpp"

#include "base/file.hpp"
#include "unit/store/support.hpp"
#include "unit/system_calls.hpp"

namespace cairn::store {
namespace {

constexpr std::uint32_t length = filling(16 * KiB);

struct Disks {
  explicit Disks(const std::vector<std::uint64_t>& capacities) {
    while (fakes.size() < capacities.size()) fakes.push_back(std::make_shared<FakeDisk>());
    open(capacities);
  }

  /// Starts again on what `fakes` hold.
  void open(const std::vector<std::uint64_t>& capacities) {
    set.reset();
    std::vector<std::unique_ptr<ShardStore>> stores;
    stores.reserve(capacities.size());
    for (const std::uint64_t capacity : capacities) {
      stores.push_back(std::make_unique<ShardStore>(StoreOptions{"buffer", capacity}, fakes[stores.size()],
                                                    quick_tuning(capacity)));
    }
    set.emplace(std::move(stores));
  }

  Errc replace(const ShardId& id) {
    const auto outcome = std::make_shared<std::promise<Errc>>();
    auto future = outcome->get_future();
    set->replace(record_of(id, contents(id, length)),
                 [outcome](const Result<Done>& result) { outcome->set_value(result.code()); });
    return future.get();
  }

  Errc put(const ShardId& id) { return start_put(id, contents(id, length)).get(); }

  std::future<Errc> start_put(const ShardId& id, const std::string& bytes) {
    const auto outcome = std::make_shared<std::promise<Errc>>();
    auto future = outcome->get_future();
    set->put(record_of(id, bytes), Priority::checkpoint,
             [outcome](const Result<Done>& result) { outcome->set_value(result.code()); });
    return future;
  }

  bool serves(const ShardId& id) {
    const auto outcome = std::make_shared<std::promise<bool>>();
    auto future = outcome->get_future();
    set->read(id, 0, length, false, Priority::small_read, [outcome, id](Result<Buffer> result) {
      outcome->set_value(result.ok() && text_of(result.value()) == contents(id, length));
    });
    return future.get();
  }

  std::vector<std::shared_ptr<FakeDisk>> fakes;
  std::optional<DiskSet> set;
};

TEST(DiskSet, UnequalDisksFillTogetherAndToTheBrim) {
  Disks disks({4 * MiB, 12 * MiB});
  std::uint32_t count = 0;
  for (; count < 512; ++count) ASSERT_EQ(disks.put(shard(1, count)), Errc::ok);
  EXPECT_NEAR(disks.fakes[0]->total_bytes(), 2 * MiB, 512 * KiB);
  while (disks.put(shard(1, count)) == Errc::ok) ++count;
  EXPECT_GT(count, 1000U);
  EXPECT_EQ(disks.put(shard(1, count)), Errc::buffer_full);
  for (std::uint32_t number = 0; number < count; ++number) ASSERT_TRUE(disks.serves(shard(1, number)));
}

TEST(DiskSet, ARepeatWithOtherBytesIsRefused) {
  for (const std::size_t count : {1, 3}) {
    Disks disks(std::vector<std::uint64_t>(count, 4 * MiB));
    const ShardId id = shard(1, 0);
    const std::string bytes = contents(id, length);
    ASSERT_EQ(disks.put(id), Errc::ok);
    for (const std::string& other : {contents(shard(1, 1), length), bytes.substr(0, 100), bytes + "more"})
      EXPECT_EQ(disks.start_put(id, other).get(), Errc::invalid);
    EXPECT_EQ(disks.put(id), Errc::ok);
    EXPECT_TRUE(disks.serves(id));
  }
}

TEST(DiskSet, AWrongShardDoesNotReturnWithADiskThatFailedToReplaceIt) {
  const std::vector<std::uint64_t> capacities(2, 4 * MiB);
  Disks disks({capacities.front()});
  const ShardId wrong = shard(1, 0);
  const ShardId right = shard(1, 1);
  ASSERT_EQ(disks.start_put(wrong, contents(right, length)).get(), Errc::ok);
  ASSERT_EQ(disks.put(right), Errc::ok);
  disks.fakes.push_back(std::make_shared<FakeDisk>());
  disks.open(capacities);

  const auto before = disks.fakes[0]->durable_part();
  disks.fakes[0]->set_hook([](Op op, const std::string&) { return op == Op::write ? EIO : 0; });
  ASSERT_EQ(disks.replace(wrong), Errc::io);
  for (const ShardId& id : {wrong, right}) ASSERT_EQ(disks.put(id), Errc::ok);
  disks.fakes[0] = before;
  disks.open(capacities);
  EXPECT_FALSE(disks.set->holds(wrong));
  EXPECT_TRUE(disks.serves(right));
  ASSERT_EQ(disks.put(wrong), Errc::ok);
  EXPECT_TRUE(disks.serves(wrong));
}

TEST(DiskSet, AWrongShardDoesNotReturnWhenThereWasNoRoomToReplaceIt) {
  Disks disks({4 * MiB});
  const ShardId wrong = shard(1, 0);
  ASSERT_EQ(disks.start_put(wrong, contents(shard(1, 1), length)).get(), Errc::ok);
  std::uint32_t count = 1;
  while (disks.put(shard(1, count)) == Errc::ok) ++count;
  ASSERT_EQ(disks.replace(wrong), Errc::buffer_full);
  disks.open({4 * MiB});
  EXPECT_FALSE(disks.set->holds(wrong));
  for (std::uint32_t number = 1; number < count; ++number) ASSERT_TRUE(disks.serves(shard(1, number)));
}

TEST(DiskSet, OfRivalsUnderWayOnlyTheFirstIsAcknowledged) {
  Disks disks({4 * MiB, 4 * MiB, 4 * MiB});
  std::vector<std::future<Errc>> outcomes;
  for (std::uint32_t number = 0; number < 100; ++number) {
    const ShardId id = shard(1, number);
    for (const ShardId& source : {id, shard(2, number), id})
      outcomes.push_back(disks.start_put(id, contents(source, length)));
  }
  for (std::uint32_t put = 0; put < outcomes.size(); ++put)
    EXPECT_EQ(outcomes[put].get(), put % 3 == 1 ? Errc::invalid : Errc::ok);
  EXPECT_EQ(disks.set->inventory(TxnId{1}).size(), 100U);
  for (std::uint32_t number = 0; number < 100; ++number) EXPECT_TRUE(disks.serves(shard(1, number)));
}

TEST(DiskSet, AShardThatIsPutAgainIsHeldOnce) {
  Disks disks({4 * MiB, 4 * MiB, 4 * MiB});
  for (std::uint32_t put = 0; put < 200; ++put) ASSERT_EQ(disks.put(shard(1, put % 100)), Errc::ok);
  EXPECT_EQ(disks.set->inventory(TxnId{1}).size(), 100U);
  EXPECT_EQ(disks.set->usage().txns.at(0).shard_bytes, 100 * length);
  disks.set->drop(TxnId{1});
  EXPECT_TRUE(disks.set->usage().txns.empty());
}

TEST(DiskSet, AFailedDiskCostsOnlyItsOwnShardsAndNoPut) {
  Disks disks({4 * MiB, 4 * MiB});
  for (std::uint32_t number = 0; number < 100; ++number) ASSERT_EQ(disks.put(shard(1, number)), Errc::ok);
  fail_once(*disks.fakes[0], Op::sync, EIO);
  for (std::uint32_t number = 0; number < 40; ++number) ASSERT_EQ(disks.put(shard(2, number)), Errc::ok);

  const Usage usage = disks.set->usage();
  EXPECT_EQ(usage.disk_failure, "");
  EXPECT_EQ(usage.capacity_bytes, 4 * MiB);
  EXPECT_EQ(disks.set->room().value_or(Room{}).capacity_bytes, 4 * MiB);
  EXPECT_GT(usage.damage, 0U);
  EXPECT_EQ(disks.set->failures().size(), 1U);
  EXPECT_EQ(disks.set->inventory(TxnId{2}).size(), 40U);
  EXPECT_NEAR(disks.set->inventory(TxnId{1}).size(), 50, 20);
  std::vector<ShardId> put(100);
  for (std::uint32_t number = 0; number < put.size(); ++number) put[number] = shard(1, number);
  std::uint64_t sum = 0;
  for (const std::uint32_t place : disks.set->find(put)) sum += format::hash_of(put[place]);
  EXPECT_EQ(disks.set->find(put).size(), disks.set->inventory(TxnId{1}).size());
  EXPECT_EQ(usage.txns.at(0).shard_sum, sum);
  for (std::uint32_t number = 0; number < 100; ++number) ASSERT_EQ(disks.put(shard(1, number)), Errc::ok);
  EXPECT_EQ(disks.set->inventory(TxnId{1}).size(), 100U);

  fail_once(*disks.fakes[1], Op::sync, EIO);
  EXPECT_EQ(disks.put(shard(3, 0)), Errc::io);
  EXPECT_NE(disks.set->usage().disk_failure, "");
}

TEST(DiskSet, WhatOneDiskHasWhollyEvictedIsTrimmedOnTheOthers) {
  Disks disks({4 * MiB, 4 * MiB});
  std::uint32_t count = 0;
  while (disks.fakes[0]->total_bytes() == 0 || disks.fakes[1]->total_bytes() == 0)
    ASSERT_EQ(disks.put(shard(1, count++)), Errc::ok);
  ASSERT_LE(count, 4U) << "each disk is to have one file";
  disks.set->allow_eviction(TxnId{1}, 0);
  for (std::uint32_t number = 0; disks.set->inventory(TxnId{1}).size() == count; ++number)
    ASSERT_EQ(disks.put(shard(2, number)), Errc::ok);

  const auto markers = [&] {
    return disks.fakes[0]->durable_part()->names_ending(".trimmed").size() +
           disks.fakes[1]->durable_part()->names_ending(".trimmed").size();
  };
  ASSERT_TRUE(eventually([&] { return markers() == 1; }));
  const TxnUsage left = disks.set->usage().txns.at(0);
  EXPECT_EQ(left.txn, TxnId{1});
  EXPECT_TRUE(left.trimmed);
}

class DiskFolders : public testing::Test {
 protected:
  DiskFolders() { create_directories(root); }
  ~DiskFolders() override { remove_all(root); }

  const std::filesystem::path root =
      canonical(std::filesystem::temp_directory_path()) / ("cairn-disks-" + random_token(6));
};

TEST_F(DiskFolders, NewOnesAreDurableAndPrivate) {
  std::vector<std::filesystem::path> synced;
  test::Spy spy;
  spy.on_sync = [&](const std::filesystem::path& path) { synced.push_back(path); };
  const DiskSet set({root / "disk" / "shards"}, 8 * MiB, 0);
  EXPECT_EQ(std::ranges::count(synced, root), 1);
  EXPECT_EQ(std::ranges::count(synced, root / "disk"), 1);
  EXPECT_EQ(status(root / "disk" / "shards").permissions(), std::filesystem::perms::owner_all);
}

TEST_F(DiskFolders, OneUnderTwoNamesIsRefused) {
  create_directories(root / "disk");
  create_directory_symlink("disk", root / "link");
  EXPECT_THROW(DiskSet({root / "disk" / "shards", root / "link" / "shards"}, 8 * MiB, 0), Invalid);
}

TEST_F(DiskFolders, ItStartsWithoutOneThatCannotBeMadeButNotWithoutAll) {
  write_file_durably(root / "file", "");
  {
    const DiskSet set({root / "file" / "shards", root / "good"}, 8 * MiB, 0);
    EXPECT_EQ(set.usage().capacity_bytes, 4 * MiB);
    EXPECT_EQ(set.failures().size(), 1U);
  }
  EXPECT_THROW(DiskSet({root / "file" / "a", root / "file" / "b"}, 8 * MiB, 0), IoError);
}

}  // namespace
}  // namespace cairn::store
