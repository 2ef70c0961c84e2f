#include "store/layout.hpp"
#include "unit/store/support.hpp"

namespace cairn::store {
namespace {

using testing::ElementsAre;

constexpr std::uint32_t two_pages = filling(2 * page_bytes);

void flip(FakeDisk& disk, std::size_t file, std::uint64_t offset) {
  disk.edit(disk.names_ending(".shards").at(file), [&](auto& bytes) { bytes.at(offset) ^= std::byte{1}; });
}

struct Restart : testing::Test {
  std::shared_ptr<FakeDisk> disk = std::make_shared<FakeDisk>();

  /// Files of 16 shards of two pages, and a table of one.
  static Tuning sealing() {
    Tuning tuning = quick_tuning(MiB);
    tuning.file_bytes = 32 * page_bytes;
    tuning.seal_from_bytes = 4 * page_bytes;
    return tuning;
  }
  ShardStore open_sealing(std::uint64_t scrub_bytes_per_s = 0) const {
    return {{"buffer", 64 * MiB, scrub_bytes_per_s}, disk, sealing()};
  }
  void write_sealed_files(std::uint32_t count) const {
    ShardStore store = open_sealing();
    fill(store, 1, 16 * count, two_pages);
  }
};

TEST_F(Restart, ReadsOnlyTheTablesOfSealedFiles) {
  write_sealed_files(4);
  ShardStore store = open_sealing();
  EXPECT_EQ(disk->bytes_read(), 4 * page_bytes);
  EXPECT_EQ(store.usage().used_bytes, disk->total_bytes());
  for (std::uint32_t number = 0; number < 64; ++number)
    EXPECT_TRUE(serves(store, shard(1, number), two_pages));
}

TEST_F(Restart, SealsAFileThatWasLeftIdle) {
  Tuning tuning = sealing();
  tuning.seal_after = 1ms;
  ShardStore store({"buffer", 64 * MiB}, disk, tuning);
  fill(store, 1, 1, filling(8 * page_bytes));
  EXPECT_TRUE(eventually([&] { return disk->total_bytes() == 9 * page_bytes; }));
}

TEST_F(Restart, ReadsOnlyTheTableOfStagedCopies) {
  Tuning tuning = sealing();
  tuning.seal_after = 1ms;
  {
    ShardStore store({"buffer", 64 * MiB}, disk, tuning);
    ASSERT_EQ(put(store, staged(1, 0), filling(8 * page_bytes)), Errc::ok);
    ASSERT_TRUE(eventually([&] { return disk->total_bytes() == 9 * page_bytes; }));
  }
  const std::uint64_t before = disk->bytes_read();
  ShardStore store = open_sealing();
  EXPECT_EQ(disk->bytes_read() - before, page_bytes);
  EXPECT_TRUE(serves(store, staged(1, 0), filling(8 * page_bytes)));
}

TEST_F(Restart, AddsNoTableToAFolderThatHasNoRoomForIt) {
  {
    ShardStore store = open_store(disk);
    fill(store, 1, 8, two_pages);
  }
  EXPECT_EQ(ShardStore({"buffer", 16 * page_bytes}, disk, sealing()).inventory(TxnId{1}).size(), 8);
  EXPECT_EQ(disk->peak_bytes(), 16 * page_bytes);
}

TEST_F(Restart, ADamagedTableCostsOnlyAScan) {
  write_sealed_files(2);
  flip(*disk, 0, 32 * page_bytes + 5);
  flip(*disk, 1, 33 * page_bytes - 10);
  EXPECT_EQ(open_sealing().inventory(TxnId{1}).size(), 32);
  const std::uint64_t before = disk->bytes_read();
  EXPECT_EQ(open_sealing().inventory(TxnId{1}).size(), 32);
  EXPECT_EQ(disk->bytes_read() - before, 2 * page_bytes);
}

TEST_F(Restart, NeitherAHoleNorABadHeaderHidesWhatFollows) {
  {
    ShardStore store = open_store(disk);
    fill(store, 1, 6, two_pages);
  }
  flip(*disk, 0, 2 * page_bytes + 20);
  flip(*disk, 0, 7 * page_bytes);
  disk->edit(disk->names_ending(".shards").at(0), [](auto& bytes) {
    std::fill_n(bytes.begin(), 2 * page_bytes, std::byte{0});
    bytes.resize(bytes.size() - 100);
  });
  EXPECT_THAT(open_store(disk).inventory(TxnId{1}), ElementsAre(shard(1, 2), shard(1, 4)));
}

TEST_F(Restart, RecordsInsideAShardAreNotShards) {
  // The outer shard holds, each on a page, a record as it is sent and one as this very file stores it.
  {
    ShardStore store = open_store(disk);
    fill(store, 1, 1, 10);
    std::string outer(filling(page_bytes), 'x');
    disk->edit(disk->names_ending(".shards").at(0), [&](auto& bytes) { outer += text_of(bytes); });
    outer += text_of(record_of(shard(1, 2), "inner"));
    ASSERT_EQ(start_put(store, record_of(shard(1, 1), outer)).get(), Errc::ok);
  }
  flip(*disk, 0, 0);
  flip(*disk, 0, page_bytes);
  EXPECT_TRUE(open_store(disk).usage().txns.empty());
  EXPECT_TRUE(disk->names_ending(".shards").empty());
}

TEST_F(Restart, SyncsWhatACrashLeftBeforeVouchingForIt) {
  ShardStore crashed = open_store(disk);
  Authorizer gate(*disk, Op::sync);
  start_put(crashed, shard(1, 0), 10);
  ASSERT_TRUE(gate.await(1));
  const auto left = disk->after_crash();
  EXPECT_TRUE(open_store(left).holds(shard(1, 0)));
  EXPECT_TRUE(open_store(left->durable_part()).holds(shard(1, 0)));

  const auto failing = disk->after_crash();
  fail_once(*failing, Op::sync, EIO);
  EXPECT_THROW(open_store(failing), IoError);
}

TEST_F(Restart, KeepsStagedCopiesAndLeavesStrangersAlone) {
  {
    ShardStore store = open_store(disk);
    ASSERT_EQ(put(store, staged(1, 0), 10), Errc::ok);
  }
  disk->open("notes.shards", Access::create);
  ShardStore store = open_store(disk);
  EXPECT_TRUE(serves(store, staged(1, 0), 10));
  store.drop(TxnId{1});
  EXPECT_THAT(disk->list(), ElementsAre("format-4", "notes.shards"));
}

TEST_F(Restart, PinsStagedCopiesForAsLongAsTheyAreKept) {
  {
    ShardStore store = open_store(disk);
    ASSERT_EQ(put(store, staged(1, 0), 10), Errc::ok);
    store.keep({TxnId{1}});
    ASSERT_TRUE(eventually([&] { return disk->names_ending(".kept").size() == 1; }));
  }
  {
    ShardStore store = open_store(disk);
    EXPECT_TRUE(serves(store, staged(1, 0), 10));
    EXPECT_GT(store.usage().pinned_bytes, 0);
    store.keep({});
    ASSERT_TRUE(eventually([&] { return disk->names_ending(".kept").empty(); }));
  }
  EXPECT_EQ(open_store(disk).usage().pinned_bytes, 0);
}

TEST_F(Restart, RefusesANewerFormat) {
  disk->open(format_marker(buffer_format + 1), Access::create);
  EXPECT_THAT([&] { open_store(disk); }, testing::ThrowsMessage<Refused>(testing::HasSubstr("format 4")));
  EXPECT_EQ(disk->list().size(), 1);
}

TEST_F(Restart, ManyTransactionsNeedFewDescriptors) {
  {
    ShardStore store = open_store(disk);
    Authorizer gate(*disk, Op::sync);
    std::vector<std::future<Errc>> puts;
    for (std::uint64_t txn = 1; txn <= 1000; ++txn) puts.push_back(start_put(store, shard(txn, 0), 10));
    ASSERT_TRUE(eventually([&] { return disk->count(Op::write) >= Tuning().unsynced_files; }));
    gate.open();
    for (auto& done : puts) ASSERT_EQ(done.get(), Errc::ok);
  }
  EXPECT_EQ(open_store(disk).usage().txns.size(), 1000);
  EXPECT_LE(disk->peak_handles(), Tuning().unsynced_files);
}

using Damage = Restart;

TEST_F(Damage, ABadShardIsForgottenForGoodAndCanBePutAgain) {
  write_sealed_files(1);
  flip(*disk, 0, 3 * page_bytes);
  {
    ShardStore store = open_sealing();
    EXPECT_EQ(read(store, shard(1, 1), 0, 1).code(), Errc::corrupt);
    EXPECT_EQ(read(store, shard(1, 1), 0, 1).code(), Errc::not_found);
    EXPECT_EQ(store.usage().damage, 1);
    EXPECT_EQ(store.inventory(TxnId{1}).size(), 15);
    EXPECT_EQ(usage_of(store, 1).shard_bytes, 15 * two_pages);
  }
  ShardStore store = open_sealing();
  EXPECT_FALSE(store.holds(shard(1, 1)));
  fill(store, 1, 2, two_pages);
  EXPECT_TRUE(serves(store, shard(1, 1), two_pages));
}

TEST_F(Damage, TheGoodCopyWinsIfThePowerFailsBeforeTheBadOneIsStruckOut) {
  write_sealed_files(1);
  flip(*disk, 0, 3 * page_bytes);
  ShardStore store = open_sealing();
  Authorizer gate(*disk, Op::truncate);
  EXPECT_EQ(read(store, shard(1, 1), 0, 1).code(), Errc::corrupt);
  fill(store, 1, 2, two_pages);
  ShardStore restarted = open_store(disk->durable_part());
  EXPECT_TRUE(serves(restarted, shard(1, 1), two_pages));
  EXPECT_EQ(restarted.inventory(TxnId{1}).size(), 16);
}

TEST_F(Damage, AnUnreadableOrShortFileCostsOnlyTheShardsRead) {
  write_sealed_files(1);
  ShardStore store = open_sealing();
  fail_once(*disk, Op::read, EIO);
  EXPECT_EQ(read(store, shard(1, 0), 0, 1, false).code(), Errc::io);
  disk->edit(disk->names_ending(".shards").at(0), [](auto& bytes) { bytes.resize(30 * page_bytes); });
  EXPECT_EQ(read(store, shard(1, 15), 0, 1, true).code(), Errc::corrupt);
  EXPECT_EQ(store.usage().damage, 2);
  EXPECT_TRUE(serves(store, shard(1, 1), two_pages));
}

TEST_F(Damage, TheScrubFindsItInEveryCycle) {
  write_sealed_files(2);
  ShardStore store = open_sealing(GiB);
  for (const std::uint32_t file : {1, 0}) {
    flip(*disk, file, 100);
    EXPECT_TRUE(eventually([&] { return !store.holds(shard(1, file * 16)); }));
  }
  EXPECT_EQ(store.usage().damage, 2);
  EXPECT_EQ(store.inventory(TxnId{1}).size(), 30);
}

TEST_F(Damage, TheScrubTakesUnevictableShardsFirst) {
  std::mutex mutex;
  std::string order;
  ShardStore store = open_sealing(GiB);
  Authorizer gate(*disk, Op::read);
  fill(store, 1, 1, 10);
  ASSERT_TRUE(gate.await(1));
  for (const std::uint64_t txn : {2, 3, 4}) fill(store, txn, 1, 10);
  store.allow_eviction(TxnId{2}, 0);
  disk->set_hook([&](Op op, const std::string& name) {
    const std::lock_guard lock(mutex);
    if (op == Op::read) order += std::to_string(number_of(FileName::parse(name)->txn));
    return 0;
  });
  gate.open();
  ASSERT_TRUE(eventually([&] { return disk->count(Op::read) > 4; }));
  const std::lock_guard lock(mutex);
  EXPECT_EQ(order.substr(0, 3), "342");
}

}  // namespace
}  // namespace cairn::store
