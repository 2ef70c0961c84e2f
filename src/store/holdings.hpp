// What the store holds, where, and what it costs. No I/O and no lock.
#pragma once

#include <unordered_set>

#include <map>
#include <memory>
#include <set>

#include "store/layout.hpp"
#include "store/shard_store.hpp"
#include "store/tuning.hpp"

namespace cairn::store {

struct File : std::enable_shared_from_this<File> {
  explicit File(const FileName& name) : name(name) {}

  const FileName name;
  std::vector<Entry> entries;  ///< Its finished records, the forgotten ones too. It only grows.
  std::size_t held = 0;        ///< The entries that the index refers to.
  std::size_t unreadable = 0;  ///< The entries that are set aside.

  std::uint64_t end = 0;      ///< Of its records, with those being written.
  std::uint64_t records = 0;  ///< Likewise.
  std::uint64_t charge = 0;   ///< Its share of the capacity: the records, and their table to come.
  std::uint64_t slack = 0;    ///< What a recycled file still has of its old length, beyond its charge.

  Instant created = Instant::max();  ///< When it was known to exist on the disk.
  Instant used = Clock::now();       ///< Its last write; for staged copies, also its last read.
  std::uint64_t scrubbed_in = 0;     ///< The last cycle of the scrub that checked it.

  bool busy = false;         ///< A write or a sync is under way.
  bool closed = false;       ///< It takes no more records.
  bool sealed = false;       ///< It has a table, or is about to.
  bool suspect = false;      ///< It gets no table, so a restart will scan it. It may hold a bad record.
  bool partly_read = false;  ///< Its scan met a read error, so it may have records beyond its entries.
  bool retired = false;      ///< It has left the holdings, and is to be deleted.
  bool deleted = false;

  std::optional<format::Reach> reach() const {
    format::Reach reach;
    for (const Entry& entry : entries) reach.add(entry.id(name.txn).segment);
    return partly_read ? std::nullopt : std::optional(reach);
  }
};

/// One shard's place.
struct Place {
  File* file = nullptr;
  std::uint32_t slot = 0;
  std::uint32_t hash = 0;  ///< Of the ID, so that the index grows without visiting the files.

  const Entry& entry() const { return file->entries[slot]; }
  format::ShardId id() const { return entry().id(file->name.txn); }
};

class Holdings {
 public:
  explicit Holdings(const Tuning& tuning) : tuning_(tuning) {}

  /// Adds an empty file. Its serial must be higher than any before it.
  File& add_file(const FileName& name);
  std::uint64_t next_serial() const { return next_serial_; }
  /// What the file would be charged with these records.
  std::uint64_t charge_for(std::uint64_t end, std::uint64_t records) const;
  bool deserves_table(std::uint64_t end) const;
  void resize(File& file, std::uint64_t end, std::uint64_t records);
  void close(File& file);
  /// Forgets the file and its shards, and its transaction if nothing else is left. Its bytes stay used
  /// until `release`.
  std::shared_ptr<File> retire(File& file);
  void release(File& file);
  /// Turns the bytes of a retired file into the slack of an empty one, instead of releasing them.
  void bequeath(File& retired, File& heir);
  /// Counts the file's slack as leaving, and returns it. It stays used until `release_bytes`.
  std::uint64_t retire_slack(File& file);
  void release_bytes(std::uint64_t bytes);

  /// Makes a finished record visible, in place of any earlier record of its shard. Returns that one's file.
  File* publish(File& file, const Entry& entry);
  const Place* find(const format::ShardId& id) const;
  /// False if the shard was neither held nor set aside in that slot.
  bool forget(File& file, std::uint32_t slot);

  /// Counts a shard that could not be read as missing, but remembers its place. False if it was not held.
  bool set_aside(File& file, std::uint32_t slot);
  /// Holds the shard again, if it is set aside in that slot.
  void restore(File& file, std::uint32_t slot);
  /// The place of a shard that is held or set aside.
  const Place* locate(const format::ShardId& id) const;
  void set_partly_read(File& file, bool partly_read);
  /// Whether it holds the shard, has set it aside, or has a file of which an unread part may have it.
  bool may_have(const format::ShardId& id) const;

  void allow_eviction(TxnId txn, std::uint64_t age);
  void keep(std::set<TxnId> txns) { kept_ = std::move(txns); }
  const std::set<TxnId>& kept() const { return kept_; }
  void spare_from_readers(std::set<TxnId> txns) { spared_ = std::move(txns); }
  void set_last(TxnId txn, bool last);
  bool is_last(TxnId txn) const { return txns_.at(txn).last; }
  void mark_trimmed(TxnId txn);
  bool trimmed(TxnId txn) const;
  bool pinned(const File& file) const;
  /// The used bytes that cannot be evicted for this shard.
  std::uint64_t immovable_bytes(const format::ShardId& incoming) const;
  /// The file to evict next for this shard, if there is one.
  File* victim(const format::ShardId& incoming) const;
  struct Line {
    std::vector<File*> files;
    std::set<TxnId> txns;  ///< Theirs, the spared ones before them, and some that are evicted last.
    bool passes = false;   ///< There are such.
  };
  /// The next files to evict for that many bytes, of at most that many transactions. It has no staged copy
  /// that is in use.
  Line line_for(std::uint64_t bytes, std::size_t most, const std::set<TxnId>& spared = {}) const;

  /// By serial.
  const std::map<std::uint64_t, std::shared_ptr<File>>& files() const { return files_; }
  std::vector<File*> files_of(TxnId txn) const;
  std::size_t file_count(TxnId txn) const;
  std::vector<File*> open_files(TxnId txn, bool staged) const;
  /// The open files that should not stay open: they need a table, or have slack.
  std::vector<File*> files_to_close() const;
  /// The charge of the transaction's data and parity shards.
  std::uint64_t shard_charge(TxnId txn) const;
  std::vector<format::ShardId> inventory(TxnId txn) const;
  std::vector<TxnUsage> txn_usage() const;

  /// All that the files take or are promised, slack included.
  std::uint64_t used_bytes() const { return used_bytes_; }
  std::uint64_t pinned_bytes() const;
  /// See ShardStore::room_for_readers.
  std::uint64_t claimed_against(TxnId read, std::uint64_t room_ahead_bytes) const;
  std::uint64_t slack_bytes() const { return slack_bytes_; }
  /// The used bytes that are about to be released.
  std::uint64_t leaving_bytes() const { return leaving_bytes_; }

 private:
  struct PlaceHash {
    using is_transparent = void;
    std::size_t operator()(const Place& place) const { return place.hash; }
    std::size_t operator()(const format::ShardId& id) const {
      return static_cast<std::uint32_t>(format::hash_of(id));
    }
  };
  struct SameShard {
    using is_transparent = void;
    bool operator()(const Place& a, const Place& b) const { return a.hash == b.hash && a.id() == b.id(); }
    bool operator()(const format::ShardId& id, const Place& place) const { return id == place.id(); }
  };
  using Files = std::map<std::uint64_t, File*>;
  using Places = std::unordered_set<Place, PlaceHash, SameShard>;

  /// A transaction's data and parity shards, or its staged copies.
  struct Group {
    Files files;
    std::vector<File*> open;
    std::uint64_t charge = 0;
    std::uint64_t shard_bytes = 0;
    std::uint64_t hash_sum = 0;
  };
  struct Txn {
    Group shards;
    Group staged;
    Places index;
    Places unreadable;  ///< None of them is in the index.
    std::size_t partly_read_files = 0;
    std::optional<std::uint64_t> age;  ///< Set if it is evictable.
    bool trimmed = false;
    bool last = false;  ///< See ShardStore::evict_last.
  };

  static Place place_of(File& file, std::uint32_t slot);
  /// False if `places` did not have the shard in that slot.
  static bool take_out(Places& places, File& file, std::uint32_t slot);
  void list(File& file, std::uint32_t slot);
  bool unlist(File& file, std::uint32_t slot);
  const Txn* find_txn(TxnId txn) const;
  std::set<TxnId> staged_in_use() const;
  Group& group_of(const File& file);
  void set_charge(File& file, std::uint64_t charge);

  const Tuning& tuning_;
  std::map<TxnId, Txn> txns_;
  std::map<std::uint64_t, std::shared_ptr<File>> files_;
  Files staged_files_;
  Files to_close_;
  std::set<std::pair<std::uint64_t, TxnId>> by_age_;  ///< The evictable transactions.
  std::set<TxnId> kept_;
  std::set<TxnId> spared_;
  std::uint64_t next_serial_ = 0;
  std::uint64_t used_bytes_ = 0;
  std::uint64_t pinned_bytes_ = 0;  ///< Without those that are only kept.
  std::uint64_t slack_bytes_ = 0;
  std::uint64_t leaving_bytes_ = 0;
};

}  // namespace cairn::store
