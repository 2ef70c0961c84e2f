// A read that fails proves nothing about the bytes, so it deletes none.
#include "unit/store/support.hpp"

namespace cairn::store {
namespace {

constexpr std::uint32_t small = 5000;

struct Unreadable : testing::Test {
  std::shared_ptr<FakeDisk> disk = std::make_shared<FakeDisk>();

  void fail_reads() const {
    disk->set_hook([](Op op, const auto&) { return op == Op::read ? EIO : 0; });
  }
};

TEST_F(Unreadable, AShardCountsAsMissingUntilItIsReadAgain) {
  ShardStore store = open_store(disk);
  fill(store, 1, 1, small);
  fail_reads();
  EXPECT_EQ(read(store, shard(1, 0), 0, 1).code(), Errc::io);
  EXPECT_EQ(read(store, shard(1, 0), 0, 1).code(), Errc::io);
  EXPECT_FALSE(store.holds(shard(1, 0)));
  EXPECT_EQ(store.usage().damage, 1);
  disk->set_hook({});
  EXPECT_TRUE(serves(store, shard(1, 0), small));
  EXPECT_TRUE(store.holds(shard(1, 0)));
  EXPECT_EQ(usage_of(store, 1).shard_bytes, small);
}

TEST_F(Unreadable, ItsFileGoesWithAnotherCopyOrWithItsVersion) {
  ShardStore store = open_store(disk);
  fill(store, 1, 1, small);
  fill(store, 2, 1, small);
  const std::vector<std::string> files = disk->names_ending(".shards");
  fail_reads();
  for (const std::uint64_t txn : {1, 2}) EXPECT_FALSE(read(store, shard(txn, 0), 0, 1).ok());
  fill(store, 3, 1, small);
  store.drop(TxnId{3});  // Deletions are in order, so this waits for any that the reads have caused.
  EXPECT_EQ(disk->names_ending(".shards"), files);
  fill(store, 1, 1, small);
  store.drop(TxnId{2});
  EXPECT_THAT(disk->names_ending(".shards"), testing::ElementsAre(testing::Not(testing::AnyOfArray(files))));
}

TEST_F(Unreadable, AStartLeavesTheFileAndFindsItsShardsLater) {
  {
    ShardStore store = open_store(disk);
    fill(store, 1, 3, small);
  }
  const std::uint64_t bytes = disk->total_bytes();
  fail_reads();
  ShardStore store = open_store(disk);
  EXPECT_EQ(read(store, shard(1, 0), 0, 1).code(), Errc::io);
  ASSERT_EQ(disk->total_bytes(), bytes);
  disk->set_hook({});
  ASSERT_TRUE(eventually([&] { return store.inventory(TxnId{1}).size() == 3; }));
  EXPECT_TRUE(serves(store, shard(1, 2), small));
  EXPECT_EQ(read(store, shard(1, 3), 0, 1).code(), Errc::not_found);
}

TEST_F(Unreadable, AFileThatWasAwayIsServedAgain) {
  ShardStore store = open_store(disk);
  fill(store, 1, 1, small);
  const std::string name = disk->names_ending(".shards").at(0);
  disk->rename(name, "away");
  EXPECT_EQ(read(store, shard(1, 0), 0, 1).code(), Errc::io);
  disk->rename("away", name);
  EXPECT_TRUE(serves(store, shard(1, 0), small));
}

}  // namespace
}  // namespace cairn::store
