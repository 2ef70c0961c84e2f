// What the store's duties share, under one lock that is never held while waiting for the disk.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "store/disk.hpp"
#include "store/holdings.hpp"
#include "store/throttle.hpp"
#include "store/work_pool.hpp"

namespace cairn::store {

struct State {
  State(StoreOptions options, std::shared_ptr<Disk> disk, const Tuning& tuning)
      : options(std::move(options)), tuning(tuning), disk(std::move(disk)) {}

  const StoreOptions options;
  const Tuning tuning;
  const std::shared_ptr<Disk> disk;
  WorkPool bulk{tuning.bulk_threads};

  /// What ShardStore::room says, as of the last Guard. Every put asks, so it takes no lock.
  std::atomic<bool> working = true;
  std::atomic<std::uint64_t> room_free_bytes = 0;
  std::atomic<std::uint64_t> room_capacity_bytes = 0;

  std::mutex mutex;  ///< Guards all below, and every File.
  Holdings holdings{tuning};
  Throttle throttle{tuning};
  std::uint64_t ceiling_bytes = 0;  ///< What the file system seems able to give, the used bytes included.
  std::size_t deletions = 0;        ///< Files that wait for the janitor.
  std::uint64_t damage = 0;
  std::map<TxnId, std::uint64_t> damage_by_txn;
  std::string disk_failure;
  std::uint64_t room_ahead_bytes = 0;  ///< As last given to make_room.
  bool out_of_space = false;           ///< See Usage. The watcher clears it.
  Instant checkpoint_seen;             ///< When a put or read of that priority last came.
  bool stopping = false;               ///< Once it is set, nothing is posted to any pool.
  std::condition_variable stopped;

  /// Tells the writer that the room has changed, or that the disk has failed.
  std::function<void()> wake_writer;
  /// See ShardStore::on_wholly_evicted. It may be null.
  std::function<void(TxnId)> wholly_evicted;
  /// See ShardStore::guard_evictions.
  EvictionCheck eviction_check = [](TxnId, const FileReach&) { return Eviction::cleared; };
  /// Run, and destroyed, when the Guard has let go of the lock.
  std::vector<std::function<void()>> deferred;
  std::vector<WorkPool*> to_wake;  ///< See post.

  std::uint64_t capacity_bytes() const { return std::min(options.capacity_bytes, ceiling_bytes); }
  /// Refuses every put from now on. The first cause is the one kept.
  Eviction may_evict(const File& file) const {
    return eviction_check(file.name.txn, [&file] { return file.reach(); });
  }
  void fail_disk(const std::string& cause);
  /// Queues the job. The Guard wakes a thread for it, as that takes longer than all else under the lock.
  void post(WorkPool& pool, Priority priority, std::function<void()> job);
  /// Call it without the lock. False if the store is stopping.
  bool sleep_until(Instant wake);
};

/// Holds the state's lock, then runs what was deferred under it.
class Guard {
 public:
  explicit Guard(State& state) : state_(state) { state_.mutex.lock(); }
  ~Guard();
  Guard(const Guard&) = delete;
  Guard& operator=(const Guard&) = delete;

 private:
  State& state_;
};

/// What an operation gets if the store closes first.
inline Status closing() { return failure(Errc::unavailable, "the buffer is closing"); }

}  // namespace cairn::store
