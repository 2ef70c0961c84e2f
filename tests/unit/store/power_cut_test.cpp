// Random puts, evictions, drops and faults, ended by power cuts and crashes. The seed fixes the
// operations, the limits and the faults' odds; the threads add their own order.
#include <spdlog/spdlog.h>

#include <set>

#include "unit/store/support.hpp"

namespace cairn::store {
namespace {

std::uint32_t length_of(const ShardId& id) {
  const std::uint64_t hash = format::hash_of(id.segment);
  return hash % (hash >> 62 == 0 ? 40000 : 5000);
}

class Trial {
 public:
  explicit Trial(std::uint64_t seed) : random_(seed) {
    tuning_.file_bytes = page_bytes << pick(7);
    tuning_.seal_from_bytes = page_bytes << pick(5);
    tuning_.recycle = pick(4) != 0;
    tuning_.batch_bytes = page_bytes << pick(6);
    tuning_.lanes = 1 + pick(4);
    tuning_.unsynced_files = 1 + pick(8);
    tuning_.seal_after = Millis(pick(3));
  }

  /// One life of a store, from its start to the cut.
  void live() {
    const std::uint64_t found_bytes = disk_->total_bytes();
    std::shared_ptr<FakeDisk> next;
    {
      ShardStore store({"buffer", capacity_bytes, pick(2) * GiB}, disk_, tuning_);
      check_and_learn(store);
      arm_faults();

      for (std::uint64_t steps = pick(120); steps > 0; --steps) step(store);
      // To list a shard is to promise it, just as an acknowledgement does.
      for (const std::uint64_t txn : pinned_) {
        for (const ShardId& id : store.inventory(TxnId{txn})) promised_.insert(id);
      }
      next = pick(4) == 0 ? disk_->after_crash() : disk_->after_power_cut(random_);
      EXPECT_EQ(store.usage().damage, 0);
      EXPECT_LE(disk_->peak_bytes(), std::max(capacity_bytes, found_bytes));
      recycled_files += disk_->count(Op::rename);
    }
    disk_ = next;
  }

  std::size_t survivors_checked = 0;
  std::size_t recycled_files = 0;

 private:
  static constexpr std::uint64_t capacity_bytes = MiB;

  std::uint64_t pick(std::uint64_t choices) { return random_() % choices; }

  void check_and_learn(ShardStore& store) {
    for (const ShardId& id : promised_) {
      if (!pinned_.contains(number_of(id.segment.pack.txn))) continue;
      EXPECT_TRUE(store.holds(id)) << "an acknowledged shard is gone";
      ++survivors_checked;
    }
    for (const TxnUsage& usage : store.usage().txns) {
      EXPECT_FALSE(dropped_.contains(number_of(usage.txn)));
      for (const ShardId& id : store.inventory(usage.txn)) {
        EXPECT_TRUE(serves(store, id, length_of(id)));
        promised_.insert(id);
      }
      if (!pinned_.contains(number_of(usage.txn))) store.allow_eviction(usage.txn, number_of(usage.txn));
    }
  }

  void arm_faults() {
    if (pick(3) == 0) disk_->set_limit(disk_->total_bytes() + pick(200 * KiB), pick(2) == 0);
    const int error = std::array{0, 0, EIO, ENOSPC}[pick(4)];
    const auto calls = std::make_shared<std::atomic<std::uint64_t>>(random_());
    disk_->set_hook([error, calls](Op op, const auto&) {
      const std::uint64_t draw = mix(++*calls);
      if (draw % 4 == 0) std::this_thread::sleep_for(std::chrono::microseconds(draw >> 56));
      const bool may_fail = op == Op::write || op == Op::sync || op == Op::sync_folder || op == Op::rename;
      return may_fail && draw % 23 == 0 ? error : 0;
    });
    drops_are_durable_ = error == 0;
  }

  void step(ShardStore& store) {
    while (pinned_.size() < 3) pinned_.insert(++last_txn_);
    const std::uint64_t txn = *std::next(pinned_.begin(), static_cast<int>(pick(3)));
    const ShardId id = pick(8) == 0 ? staged(txn, pick(60)) : shard(txn, pick(60));
    const std::uint64_t action = pick(100);
    if (action < 65) {
      start_put(store, id, length_of(id), static_cast<Priority>(pick(3)));
    } else if (action < 85) {
      const bool acknowledged = put(store, id, length_of(id)) == Errc::ok;
      if (acknowledged && id.index != format::staged_copy) promised_.insert(id);
    } else if (action < 97) {
      auto result = read(store, id, 0, length_of(id), false);
      EXPECT_TRUE(result.ok() ? text_of(result.value()) == contents(id, length_of(id))
                              : result.code() == Errc::not_found && !promised_.contains(id));
    } else if (action < 99) {
      pinned_.erase(txn);
      store.allow_eviction(TxnId{txn}, txn);
    } else {
      pinned_.erase(txn);
      store.drop(TxnId{txn});
      if (drops_are_durable_) dropped_.insert(txn);
    }
  }

  std::mt19937_64 random_;
  Tuning tuning_ = quick_tuning(capacity_bytes);
  std::shared_ptr<FakeDisk> disk_ = std::make_shared<FakeDisk>();
  std::set<ShardId> promised_;
  std::set<std::uint64_t> pinned_;
  std::set<std::uint64_t> dropped_;
  std::uint64_t last_txn_ = 0;
  bool drops_are_durable_ = false;
};

// A recycled file writes over the pages of its former life, those of a failed sync too.
TEST(PowerCut, TheFakeDiskLosesAFailedSyncsPagesUnlessTheyAreWrittenAgain) {
  const Buffer page = Buffer::allocate(page_bytes);
  std::ranges::fill(page.span(), std::byte{1});
  const std::array<ByteView, 2> pages = {page, page};
  FakeDisk disk;
  const auto file = disk.open("file", Access::create);
  disk.sync_folder();
  file->write(pages, 0);
  disk.set_hook([](Op, const auto&) { return ENOSPC; });
  EXPECT_THROW(file->sync(), DiskError);
  disk.set_hook({});
  file->write(std::span(pages).first(1), page_bytes);
  file->sync();

  const auto durable = disk.durable_part();
  for (const std::uint8_t number : {0, 1}) {
    ASSERT_EQ(durable->open("file", Access::read)->read(page.span(), number * page_bytes), page_bytes);
    EXPECT_EQ(std::ranges::count(page.span(), std::byte{number}), page_bytes);
  }
}

TEST(PowerCut, EveryAcknowledgedShardSurvivesAndNothingWrongIsServed) {
  spdlog::set_level(spdlog::level::critical);
  std::size_t survivors = 0;
  std::size_t recycled = 0;
  for (std::uint64_t seed = 0; seed < 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Trial trial(seed);
    for (int life = 0; life < 6; ++life) trial.live();
    survivors += trial.survivors_checked;
    recycled += trial.recycled_files;
  }
  EXPECT_GT(survivors, 1000);
  EXPECT_GT(recycled, 10);
}

}  // namespace
}  // namespace cairn::store
