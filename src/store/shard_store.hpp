// One of a node's disks: immutable shards, appended to a few large files for each transaction.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "base/priority.hpp"
#include "base/result.hpp"
#include "format/reach.hpp"
#include "format/shard.hpp"

namespace cairn::store {

class Handle;

class Disk;
struct Tuning;

struct StoreOptions {
  std::filesystem::path folder;
  std::uint64_t capacity_bytes = 0;  ///< The files in the folder never take more.
  std::uint64_t scrub_bytes_per_s = 0;
};

struct TxnUsage {
  TxnId txn = TxnId::none;
  std::uint64_t shard_bytes = 0;   ///< Lengths of its data and parity shards, without headers.
  std::uint64_t staged_bytes = 0;  ///< Lengths of its staged copies.
  bool trimmed = false;            ///< Eviction took some of its data or parity shards. Survives a restart.
  bool evictable = false;
  std::uint64_t age = 0;         ///< As given to allow_eviction.
  std::uint64_t shard_sum = 0;   ///< Of the hashes of its data and parity shards' IDs. It wraps.
  std::uint64_t staged_sum = 0;  ///< The same for its staged copies.
  bool kept = false;             ///< See ShardStore::keep.
};

struct Usage {
  std::uint64_t capacity_bytes = 0;  ///< Less than configured if the file system has less to give.
  std::uint64_t used_bytes = 0;
  std::uint64_t pinned_bytes = 0;  ///< The used bytes that may not be evicted.
  std::uint64_t damage = 0;        ///< Rises whenever a shard is found bad or unreadable.
  std::string disk_failure;        ///< Set for good after a failed sync or write, a full disk apart.
  std::vector<TxnUsage> txns;
  bool out_of_space = false;  ///< The file system refuses shards that the configured capacity has room for.
  std::map<TxnId, std::uint64_t> damage_by_txn;  ///< The part of `damage` that is of single shards.
};

struct Room {
  std::uint64_t free_bytes = 0;      ///< With those that may be evicted.
  std::uint64_t capacity_bytes = 0;  ///< As in Usage.
};

enum class Eviction : std::uint8_t {
  cleared,
  waits,       ///< A put that needs it waits for resume_puts.
  unanswered,  ///< Nobody can be asked, so a put that needs it fails with Unavailable.
};
/// Gives what a file may hold, or nothing if that is not known.
using FileReach = std::function<std::optional<format::Reach>()>;
/// Gets the transaction that is to lose a file.
using EvictionCheck = std::function<Eviction(TxnId, const FileReach&)>;

/// Safe on many threads. No method but the constructor, drop and the destructor waits for the disk.
/// Callbacks run on the store's threads or the caller's, with no lock held, and must not block.
/// A put or a read fails with Unavailable if the process has run out of descriptors.
class ShardStore {
 public:
  /// Finds the shards that earlier runs left, ignoring torn ones. Creates the folder if need be. Throws
  /// Refused for a folder of a newer format, and IoError.
  explicit ShardStore(const StoreOptions& options);
  /// For tests and benchmarks.
  ShardStore(StoreOptions options, std::shared_ptr<Disk> disk, const Tuning& tuning);
  /// Unfinished puts fail with Unavailable. Every callback has run when it returns.
  ~ShardStore();

  /// `record` is a shard header and its bytes, from Buffer::allocate. Succeeds once the shard would
  /// survive a power cut; also if its ID is held, whatever the bytes. Makes room by evicting, a file at a
  /// time. Fails with Corrupt for a bad record, BufferFull if no room can be made (a full file system
  /// included), IoError if the disk has failed. A staged copy is always evictable, is not synced, and never
  /// evicts its own transaction's staged copies.
  void put(Buffer record, Priority priority, Callback<Done> done);

  /// Fails the unfinished puts at once, though their shards may still reach the disk.
  void abandon_puts(const Status& why);

  /// A range of a shard's bytes. With `verify`, the whole shard is checked first. Fails with NotFound,
  /// Invalid for a range past the end, or Corrupt, after which the shard is forgotten and can be put again.
  /// IoError means that the disk did not give the bytes: the shard is not held until a read of it succeeds.
  /// A read that races eviction gets the right bytes or NotFound.
  void read(const format::ShardId& id, std::uint32_t offset, std::uint32_t length, bool verify,
            Priority priority, Callback<Buffer> done);

  bool holds(const format::ShardId& id) const { return length_of(id).has_value(); }
  std::optional<std::uint32_t> length_of(const format::ShardId& id) const;
  /// Also true of a shard that it cannot read, or that may lie in a part of a file that it cannot read.
  bool may_have(const format::ShardId& id) const;
  /// It waits for the disk. Empty if the header cannot be read.
  std::optional<format::ShardHeader> header_of(const format::ShardId& id) const;
  /// Counts the shard as damaged and erases it, so that it can be put again.
  void forget(const format::ShardId& id);
  /// The transaction's durable data and parity shards.
  std::vector<format::ShardId> inventory(TxnId txn) const;
  /// Cheap enough to call many times a second.
  Usage usage() const;
  /// Empty if the disk has failed.
  std::optional<Room> room() const;
  const std::filesystem::path& folder() const;
  /// A file that has no name. Throws DiskError.
  std::unique_ptr<Handle> open_scratch();

  /// Lets the store evict the transaction's shards when it needs room, those with the lowest `age` first.
  /// Forgotten at a restart, and when the transaction's last shard goes.
  void allow_eviction(TxnId txn, std::uint64_t age);
  /// Until the next call, even past a restart, nothing of these is evicted, whatever was allowed, and no
  /// staged copy either.
  void keep(std::set<TxnId> txns);
  /// Says for each of these whether it is to be evicted only if nothing else can be.
  void evict_last(const std::map<TxnId, bool>& txns);
  /// Until the next call, a staged copy evicts these only if nothing else can go.
  void spare_from_readers(std::set<TxnId> txns);
  /// The bytes left for readers' copies of the transaction. They take none that are pinned or spared, and
  /// unless it is spared itself, neither copies in use nor the room that is to be free.
  std::uint64_t room_for_readers(TxnId txn) const;
  /// Sets what is asked before each eviction for room. It runs under the store's lock.
  void guard_evictions(EvictionCheck may_evict);
  void resume_puts();
  /// At most that many that are likely to be evicted next, within a sixteenth of the capacity and those
  /// bytes. It looks further while it passes some over, and adds some of those.
  std::set<TxnId> next_evicted(std::uint64_t bytes, std::size_t most) const;
  /// What those of its files hold that must go for so many bytes to be pinned, and for at least that part of
  /// the capacity. Empty if that is not known, or if it has less.
  std::optional<format::Reach> reach_of_next(TxnId txn, std::uint64_t pinned_bytes, double least) const;
  /// Evicts the `cleared` among the files that would have to go for that many bytes to be free. Returns the
  /// transactions to ask about for the rest, or none if there is the room.
  std::set<TxnId> make_room(std::uint64_t free_bytes, const std::set<TxnId>& cleared,
                            const std::set<TxnId>& spared);
  /// Sets the callback for when eviction has taken a transaction's last shards from this store.
  void on_wholly_evicted(std::function<void(TxnId)> tell);

  /// Counts the transaction as trimmed, if it holds any of it.
  void mark_trimmed(TxnId txn);

  /// Deletes all that it holds of the transaction. Puts in flight may succeed or fail.
  void drop(TxnId txn);

 private:
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace cairn::store
