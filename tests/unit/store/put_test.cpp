#include "store/priority_queue.hpp"
#include "store/throttle.hpp"
#include "unit/store/support.hpp"

namespace cairn::store {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

struct Put : testing::Test {
  std::shared_ptr<FakeDisk> disk = std::make_shared<FakeDisk>();
  ShardStore store = open_store(disk);
};

TEST_F(Put, EveryLengthAndRangeReadsBack) {
  std::uint32_t number = 0;
  for (const std::uint32_t length : {0, 1, 4031, 4032, 4033, 8128, 8129, 524224, 8 << 20}) {
    for (const ShardId id : {shard(1, ++number), staged(1, number)}) {
      ASSERT_EQ(put(store, id, length), Errc::ok);
      EXPECT_TRUE(serves(store, id, length));
      for (const bool verify : {false, true}) {
        EXPECT_TRUE(text_of(read(store, id, length / 2, length / 3, verify).value()) ==
                    contents(id, length).substr(length / 2, length / 3));
        EXPECT_TRUE(read(store, id, length, 0, verify).value().empty());
      }
      EXPECT_EQ(read(store, id, length, 1).code(), Errc::invalid);
      EXPECT_EQ(read(store, id, 0xffffffff, 2).code(), Errc::invalid);
    }
  }
  EXPECT_EQ(store.inventory(TxnId{1}).size(), number);
  EXPECT_EQ(read(store, shard(2, 1), 0, 0).code(), Errc::not_found);
}

TEST_F(Put, RefusesBadRecords) {
  const Buffer record = record_of(shard(1, 0), "some bytes");
  EXPECT_EQ(start_put(store, Buffer()).get(), Errc::corrupt);
  EXPECT_EQ(start_put(store, record.slice(0, record.size() - 1)).get(), Errc::corrupt);
  record.span().back() ^= std::byte{1};
  EXPECT_EQ(start_put(store, record).get(), Errc::corrupt);
  EXPECT_EQ(store.usage().used_bytes, 0);
}

TEST_F(Put, LeavesTheCallersBytesAloneWhereverTheyLie) {
  const Buffer record = record_of(shard(1, 0), contents(shard(1, 0), 20000));
  const Buffer message = Buffer::copy_of(bytes_of("head" + std::string(text_of(record)) + "tail"));
  const std::string before(text_of(message));
  ASSERT_EQ(start_put(store, message.slice(4, record.size())).get(), Errc::ok);
  EXPECT_TRUE(text_of(message) == before);
  EXPECT_TRUE(serves(store, shard(1, 0), 20000));
}

TEST_F(Put, ALonePutCostsOneWriteAndOneSync) {
  const std::size_t folder_syncs = disk->count(Op::sync_folder);
  fill(store, 1, 3, 100);
  EXPECT_EQ(disk->count(Op::write), 3);
  EXPECT_EQ(disk->count(Op::sync), 3);
  EXPECT_EQ(disk->count(Op::sync_folder), folder_syncs + 1);
  ASSERT_EQ(put(store, staged(1, 0), 100), Errc::ok);
  EXPECT_EQ(disk->count(Op::sync), 3);
  EXPECT_EQ(store.usage().used_bytes, 4 * page_bytes);
  EXPECT_EQ(store.usage().pinned_bytes, 3 * page_bytes);
  EXPECT_EQ(usage_of(store, 1).shard_bytes, 300);
  EXPECT_EQ(usage_of(store, 1).staged_bytes, 100);
}

TEST_F(Put, ANewFileAndItsFolderAreSyncedSideBySideAndBothAwaited) {
  std::uint32_t txn = 0;
  for (const auto& [held, other] : {std::pair{Op::sync, Op::sync_folder}, {Op::sync_folder, Op::sync}}) {
    const std::size_t before = disk->count(other);
    Authorizer gate(*disk, held);
    auto done = start_put(store, shard(++txn, 0), 10);
    ASSERT_TRUE(gate.await(1));
    ASSERT_TRUE(eventually([&] { return disk->count(other) > before; }));
    EXPECT_EQ(done.wait_for(20ms), std::future_status::timeout);
    gate.open();
    EXPECT_EQ(done.get(), Errc::ok);
  }
}

TEST_F(Put, WritesGoOnDuringASyncUnseenAndShareTheNext) {
  Authorizer gate(*disk, Op::sync);
  std::vector<std::future<Errc>> puts;
  for (std::uint32_t number = 0; number < 100; ++number) {
    puts.push_back(start_put(store, shard(1, number), 10));
    ASSERT_TRUE(gate.await(1));
    ASSERT_TRUE(eventually([&] { return disk->total_bytes() == puts.size() * page_bytes; }));
  }
  EXPECT_FALSE(store.holds(shard(1, 0)));
  EXPECT_TRUE(store.inventory(TxnId{1}).empty());
  EXPECT_EQ(read(store, shard(1, 0), 0, 1).code(), Errc::not_found);
  gate.open();
  for (auto& done : puts) EXPECT_EQ(done.get(), Errc::ok);
  EXPECT_LE(disk->count(Op::sync), 3);
}

TEST_F(Put, AShardPutManyTimesIsStoredOnce) {
  Authorizer gate(*disk, Op::sync);
  auto first = start_put(store, shard(1, 0), 10);
  auto second = start_put(store, shard(1, 0), 10);
  EXPECT_EQ(second.wait_for(0s), std::future_status::timeout);
  gate.open();
  EXPECT_EQ(first.get(), Errc::ok);
  EXPECT_EQ(second.get(), Errc::ok);
  EXPECT_EQ(put(store, shard(1, 0), 10), Errc::ok);
  EXPECT_EQ(disk->total_bytes(), page_bytes);
}

TEST_F(Put, CallbacksAndFreedRecordsMayCallTheStore) {
  std::atomic<int> calls = 0;
  const auto call = [&] {
    EXPECT_EQ(store.usage().damage, 0);
    ++calls;
  };
  for (int round = 0; round < 2; ++round) {
    store.put(record_of(shard(1, 0), "x").holding({&calls, [&](void*) { call(); }}), Priority::checkpoint,
              [&](const Result<Done>&) { call(); });
  }
  EXPECT_TRUE(eventually([&] { return calls == 4; }));
}

TEST_F(Put, ASmallReadPassesStalledWrites) {
  fill(store, 1, 1, 1000);
  Authorizer gate(*disk, Op::write);
  for (std::uint32_t number = 0; number < 40; ++number) start_put(store, shard(2, number), filling(MiB));
  constexpr int writes = Throttle::usual_bytes / MiB;
  ASSERT_TRUE(gate.await(writes));
  EXPECT_TRUE(serves(store, shard(1, 0), 1000));
  EXPECT_EQ(disk->count(Op::write), 1 + writes);
}

TEST_F(Put, BesideAWriteOnlyAFullOneStarts) {
  Authorizer gate(*disk, Op::write);
  std::vector<std::future<Errc>> puts;
  puts.reserve(7);
  // One goes alone, four fill a write, and two wait for the end of those.
  for (std::uint32_t number = 0; number < 7; ++number)
    puts.push_back(start_put(store, shard(1, number), filling(256 * KiB)));
  ASSERT_TRUE(gate.await(2));
  EXPECT_EQ(disk->count(Op::write), 2);
  gate.open();
  for (auto& done : puts) EXPECT_EQ(done.get(), Errc::ok);
  EXPECT_EQ(disk->names_ending(".shards").size(), 2);
}

TEST(PriorityQueue, FavoursTheHigherAndStarvesNone) {
  PriorityQueue<Priority> queue;
  for (const auto priority : {Priority::background, Priority::checkpoint, Priority::small_read}) {
    queue.line(priority).assign(100, priority);
  }
  std::array<int, 3> served{};
  for (int turn = 0; turn < 80; ++turn, queue.end_turn()) {
    ++served[static_cast<std::size_t>(queue.next().front())];
    queue.next().pop_front();
  }
  EXPECT_THAT(served, ElementsAre(60, 10, 10));
}

TEST_F(Put, DropDeletesOneTransactionEvenInMidWrite) {
  fill(store, 1, 5, 300 * KiB);
  fill(store, 2, 1, 10);
  ASSERT_EQ(put(store, staged(1, 0), 10), Errc::ok);
  Authorizer gate(*disk, Op::sync);
  auto in_flight = start_put(store, shard(1, 9), 10);
  ASSERT_TRUE(gate.await(1));
  std::jthread dropping([&] { store.drop(TxnId{1}); });
  EXPECT_EQ(in_flight.get(), Errc::aborted);
  gate.open();
  dropping.join();
  EXPECT_EQ(store.usage().txns.size(), 1);
  EXPECT_EQ(store.usage().used_bytes, page_bytes);
  EXPECT_EQ(disk->durable_part()->total_bytes(), page_bytes);
  EXPECT_EQ(put(store, shard(1, 9), 10), Errc::ok);
}

TEST(Closing, AnswersEveryPut) {
  std::vector<std::future<Errc>> puts;
  {
    ShardStore store = open_store(std::make_shared<FakeDisk>());
    for (std::uint32_t number = 0; number < 200; ++number)
      puts.push_back(start_put(store, shard(1, number), 9));
  }
  for (auto& done : puts) EXPECT_THAT(done.get(), testing::AnyOf(Errc::ok, Errc::unavailable));
}

TEST(DiskFailure, IsForGoodAndSparesWhatWasDurable) {
  for (const Op op : {Op::write, Op::sync, Op::sync_folder}) {
    const auto disk = std::make_shared<FakeDisk>();
    ShardStore store = open_store(disk);
    fill(store, 1, 1, 10000);
    fail_once(*disk, op, EIO);
    EXPECT_EQ(put(store, shard(2, 0), 10000), Errc::io);
    EXPECT_THAT(store.usage().disk_failure, HasSubstr("Input/output error"));
    EXPECT_EQ(put(store, shard(2, 0), 10000), Errc::io);
    EXPECT_FALSE(store.holds(shard(2, 0)));
    EXPECT_TRUE(serves(store, shard(1, 0), 10000));
  }
}

TEST_F(Put, AShortageOfDescriptorsHarmsNothing) {
  fill(store, 1, 1, 10);
  fail_once(*disk, Op::open, EMFILE);
  EXPECT_EQ(put(store, shard(1, 1), 10), Errc::unavailable);
  fail_once(*disk, Op::open, EMFILE);
  EXPECT_EQ(read(store, shard(1, 0), 0, 10).code(), Errc::unavailable);
  EXPECT_EQ(put(store, shard(1, 1), 10), Errc::ok);
  EXPECT_TRUE(serves(store, shard(1, 0), 10));
  EXPECT_EQ(store.usage().disk_failure, "");
}

}  // namespace
}  // namespace cairn::store
