#include "store/disk_set.hpp"

#include "base/file.hpp"
#include "unit/store/support.hpp"

namespace cairn::store {
namespace {

constexpr std::uint32_t length = filling(16 * KiB);

struct Disks {
  explicit Disks(const std::vector<std::uint64_t>& capacities) {
    std::vector<std::unique_ptr<ShardStore>> stores;
    stores.reserve(capacities.size());
    for (const std::uint64_t capacity : capacities) {
      stores.push_back(std::make_unique<ShardStore>(StoreOptions{"buffer", capacity},
                                                    fakes.emplace_back(std::make_shared<FakeDisk>()),
                                                    quick_tuning(capacity)));
    }
    set.emplace(std::move(stores));
  }

  Errc put(const ShardId& id) {
    const auto outcome = std::make_shared<std::promise<Errc>>();
    auto future = outcome->get_future();
    set->put(record_of(id, contents(id, length)), Priority::checkpoint,
             [outcome](const Result<Done>& result) { outcome->set_value(result.code()); });
    return future.get();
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
  EXPECT_GT(usage.damage, 0U);
  EXPECT_EQ(disks.set->failures().size(), 1U);
  EXPECT_EQ(disks.set->inventory(TxnId{2}).size(), 40U);
  EXPECT_NEAR(disks.set->inventory(TxnId{1}).size(), 50, 20);
  for (std::uint32_t number = 0; number < 100; ++number) ASSERT_EQ(disks.put(shard(1, number)), Errc::ok);
  EXPECT_EQ(disks.set->inventory(TxnId{1}).size(), 100U);

  fail_once(*disks.fakes[1], Op::sync, EIO);
  EXPECT_EQ(disks.put(shard(3, 0)), Errc::io);
  EXPECT_NE(disks.set->usage().disk_failure, "");
}

TEST(DiskSet, ItStartsWithoutAFolderThatCannotBeMadeButNotWithoutAll) {
  const auto root = std::filesystem::temp_directory_path() / ("cairn-disks-" + random_token(6));
  create_directories(root);
  write_file_durably(root / "file", "");
  {
    const DiskSet set({root / "file" / "shards", root / "good"}, 8 * MiB, 0);
    EXPECT_EQ(set.usage().capacity_bytes, 4 * MiB);
    EXPECT_EQ(set.failures().size(), 1U);
  }
  EXPECT_THROW(DiskSet({root / "file" / "a", root / "file" / "b"}, 8 * MiB, 0), IoError);
  remove_all(root);
}

}  // namespace
}  // namespace cairn::store
