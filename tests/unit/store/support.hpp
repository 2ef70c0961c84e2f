// Shards whose bytes follow from their IDs, and blocking forms of the store's calls.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <condition_variable>
#include <cstring>
#include <future>
#include <thread>

#include "store/shard_store.hpp"
#include "store/tuning.hpp"
#include "unit/store/fake_disk.hpp"

namespace cairn::store {

using format::ShardId;

/// The length of a shard that takes exactly this much of the disk.
constexpr std::uint32_t filling(std::size_t disk_bytes) { return disk_bytes - format::shard_header_bytes; }

inline ShardId shard(std::uint64_t txn, std::uint32_t number, std::uint8_t index = 3) {
  return {{{TxnId{txn}, 7, 0xabcdef01, number}, 4096}, index};
}
inline ShardId staged(std::uint64_t txn, std::uint32_t number) {
  return shard(txn, number, format::staged_copy);
}

inline std::string contents(const ShardId& id, std::size_t length) {
  std::string bytes(round_up(length, 8), 0);
  const std::uint64_t seed = format::hash_of(id.segment) + id.index;
  for (std::size_t at = 0; at < length; at += 8) {
    const std::uint64_t word = mix(seed + at);
    std::memcpy(&bytes[at], &word, sizeof word);
  }
  bytes.resize(length);
  return bytes;
}

inline Buffer record_of(const ShardId& id, std::string_view bytes) {
  Buffer record = Buffer::allocate(format::shard_header_bytes + bytes.size());
  std::ranges::copy(bytes_of(bytes), record.data() + format::shard_header_bytes);
  format::write_shard_header(id, bytes_of(bytes), record.span());
  return record;
}

inline std::future<Errc> start_put(ShardStore& store, Buffer record,
                                   Priority priority = Priority::checkpoint) {
  const auto outcome = std::make_shared<std::promise<Errc>>();
  auto future = outcome->get_future();
  store.put(std::move(record), priority,
            [outcome](const Result<Done>& result) { outcome->set_value(result.code()); });
  return future;
}
inline std::future<Errc> start_put(ShardStore& store, const ShardId& id, std::size_t length,
                                   Priority priority = Priority::checkpoint) {
  return start_put(store, record_of(id, contents(id, length)), priority);
}
inline Errc put(ShardStore& store, const ShardId& id, std::size_t length) {
  return start_put(store, id, length).get();
}

/// Puts shards 0 to count - 1 of a transaction, one after another.
inline void fill(ShardStore& store, std::uint64_t txn, std::uint32_t count, std::size_t length) {
  for (std::uint32_t number = 0; number < count; ++number) {
    ASSERT_EQ(put(store, shard(txn, number), length), Errc::ok) << "shard " << number;
  }
}

inline Result<Buffer> read(ShardStore& store, const ShardId& id, std::uint32_t offset, std::uint32_t length,
                           bool verify = true) {
  const auto outcome = std::make_shared<std::promise<Result<Buffer>>>();
  auto future = outcome->get_future();
  store.read(id, offset, length, verify, Priority::small_read,
             [outcome](Result<Buffer> result) { outcome->set_value(std::move(result)); });
  return future.get();
}

/// Reads without the store's own check, so that a wrong byte would reach the test.
inline testing::AssertionResult serves(ShardStore& store, const ShardId& id, std::uint32_t length) {
  auto result = read(store, id, 0, length, false);
  if (!result.ok()) return testing::AssertionFailure() << result.failure().message;
  if (text_of(result.value()) != contents(id, length)) return testing::AssertionFailure() << "wrong bytes";
  return testing::AssertionSuccess();
}

template <class Condition>
bool eventually(Condition holds) {
  for (const Instant deadline = after(60s); !holds(); std::this_thread::sleep_for(1ms)) {
    if (Clock::now() > deadline) return false;
  }
  return true;
}

inline Tuning quick_tuning(std::uint64_t capacity_bytes) {
  Tuning tuning = Tuning::for_capacity(capacity_bytes);
  tuning.watch_period = 5ms;
  tuning.least_scrub_rest = 5ms;
  return tuning;
}

inline ShardStore open_store(const std::shared_ptr<FakeDisk>& disk, std::uint64_t capacity_bytes = 64 * MiB) {
  return {{"buffer", capacity_bytes}, disk, quick_tuning(capacity_bytes)};
}

inline TxnUsage usage_of(const ShardStore& store, std::uint64_t txn) {
  for (const TxnUsage& usage : store.usage().txns) {
    if (usage.txn == TxnId{txn}) return usage;
  }
  return {};
}

/// Holds back every operation of one kind until it is opened, or goes out of scope.
class Authorizer {
 public:
  Authorizer(FakeDisk& disk, Op held) {
    disk.set_hook([held, arrived = arrived_, opened = opened_.get_future().share()](Op op, const auto&) {
      if (op != held) return 0;
      ++*arrived;
      opened.wait();
      return 0;
    });
  }
  void open() { opened_.set_value(); }
  bool await(int operations) const {
    return eventually([&] { return *arrived_ >= operations; });
  }

 private:
  std::shared_ptr<std::atomic<int>> arrived_ = std::make_shared<std::atomic<int>>(0);
  std::promise<void> opened_;
};

/// Makes the next operation of one kind fail.
inline void fail_once(FakeDisk& disk, Op failing, int error) {
  disk.set_hook([=, spent = std::make_shared<std::atomic<bool>>(false)](Op op, const auto&) {
    return op == failing && !spent->exchange(true) ? error : 0;
  });
}

}  // namespace cairn::store
