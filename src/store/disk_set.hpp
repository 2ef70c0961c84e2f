// A node's disks as one store. Each shard lies on one of them, so a failed disk costs only its own shards.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "store/shard_store.hpp"

namespace cairn::store {

/// Its methods are those of ShardStore. It counts as failed only when all its disks have.
class DiskSet {
 public:
  /// Divides the capacity among the folders by the sizes of their file systems. One that cannot be opened is
  /// a failed disk. Throws if none can, if one is of a newer format, or if two are the same.
  DiskSet(const std::vector<std::filesystem::path>& folders, std::uint64_t capacity_bytes,
          std::uint64_t scrub_bytes_per_s);
  /// For tests.
  explicit DiskSet(std::vector<std::unique_ptr<ShardStore>> disks);
  ~DiskSet();

  /// Chooses a disk by free room, and tries the others if that one is full or fails. A repeat is compared
  /// with the shard that is held, and fails with Invalid if its bytes differ.
  void put(Buffer record, Priority priority, Callback<Done> done);
  /// Puts a shard in the place of the one that is held.
  void replace(Buffer record, Callback<Done> done);
  void abandon_puts(const Status& why);
  void read(const format::ShardId& id, std::uint32_t offset, std::uint32_t length, bool verify,
            Priority priority, Callback<Buffer> done);
  bool holds(const format::ShardId& id) const;
  /// These leave out failed disks, and the failure of one counts as damage, so that its shards are rebuilt.
  std::vector<format::ShardId> inventory(TxnId txn) const;
  std::optional<format::ShardHeader> header_of(const format::ShardId& id) const;
  /// The places in `ids` of those that it holds.
  std::vector<std::uint32_t> find(const std::vector<format::ShardId>& ids) const;
  /// The same for those that it may have on a disk that has failed, or that cannot read them.
  std::vector<std::uint32_t> find_doubtful(const std::vector<format::ShardId>& ids) const;
  Usage usage() const;
  std::optional<Room> room() const;
  void allow_eviction(TxnId txn, std::uint64_t age);
  void keep(const std::set<TxnId>& txns);
  void spare_from_readers(const std::set<TxnId>& txns);
  std::uint64_t room_for_readers(TxnId txn) const;
  void evict_last(const std::map<TxnId, bool>& txns);
  void guard_evictions(const EvictionCheck& may_evict);
  void resume_puts();
  std::set<TxnId> next_evicted(std::uint64_t bytes, std::size_t most) const;
  std::optional<format::Reach> reach_of_next(TxnId txn, std::uint64_t pinned_bytes, double least) const;
  std::set<TxnId> make_room(std::uint64_t free_bytes, const std::set<TxnId>& cleared,
                            const std::set<TxnId>& spared);
  void drop(TxnId txn);

  /// Writes the pages to each working disk in turn, or `reads` them back, for as long as `wanted` says.
  /// Throws DiskError.
  void exercise(const Buffer& pages, bool reads, const std::function<bool()>& wanted);

  /// Why each failed disk has failed.
  std::vector<std::string> failures() const;
  /// The folders of the working disks that are out of space.
  std::vector<std::filesystem::path> out_of_space() const;

 private:
  using Disks = std::vector<ShardStore*>;
  struct Put {
    Buffer record;
    Priority priority = Priority::checkpoint;
    Callback<Done> done;
    bool replaces = false;
  };

  /// For a callback of one disk that calls another. False, with nothing done, once they are being destroyed.
  bool unless_closing(const std::function<void()>& work);
  void forget_conflicting_copies();
  void share_evictions();
  Disks working() const;
  void start(Put put);
  void compare(ShardStore& holder, Put put);
  void end_write(const format::ShardId& id);
  void put_on(Disks disks, const format::ShardId& id, Buffer record, Priority priority, Callback<Done> done);

  std::vector<std::unique_ptr<ShardStore>> disks_;
  std::vector<std::string> unopened_;
  std::mutex mutex_;
  std::map<format::ShardId, std::vector<Put>> writing_;  ///< For each, the repeats that wait for it.
  std::atomic<bool> closing_ = false;
  std::atomic<std::uint32_t> crossing_ = 0;  ///< Calls of unless_closing that are under way.
};

}  // namespace cairn::store
