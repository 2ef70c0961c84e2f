// The path of a put: the queue, room, a batched write, a group sync, the acknowledgement.
#pragma once

#include "store/janitor.hpp"

namespace cairn::store {

/// Every public method but finish needs the state's lock.
class Writer {
 public:
  Writer(State& state, Janitor& janitor) : state_(state), janitor_(janitor) {}

  /// `record` has passed its check.
  void put(const format::ShardHeader& header, const Buffer& record, Priority priority, Callback<Done> done);
  /// Starts every write that can start. Fails the puts that never will.
  void pump();
  /// Fails the transaction's unfinished puts.
  void abandon(TxnId txn);
  /// Fails every unfinished put.
  void abandon_all(const Status& outcome);
  void finish() { syncs_.finish(); }

 private:
  /// One shard on its way, however many callers asked for it.
  struct Put {
    format::ShardHeader header;
    Priority priority = Priority::checkpoint;
    Buffer record;
    std::vector<Callback<Done>> waiters;  ///< Empty once it is settled.
    std::uint64_t offset = 0;             ///< In its file, once it has one.
    unsigned refusals = 0;                ///< By a full file system, while nothing was being deleted.

    TxnId txn() const { return header.id.segment.pack.txn; }
    bool staged() const { return is_staged(header.id); }
    bool settled() const { return waiters.empty(); }
    std::uint64_t bytes() const { return format::disk_bytes(header.length); }
  };
  using Puts = std::vector<std::shared_ptr<Put>>;
  using Line = std::deque<std::shared_ptr<Put>>;

  /// A busy file. At most one write and one sync run on it, side by side.
  struct Lane {
    std::shared_ptr<File> file;
    std::unique_ptr<Handle> handle;  ///< Set by the first write.
    Puts written;                    ///< They wait for the next sync.
    bool writing = false;
    std::uint64_t writing_bytes = 0;
    std::uint64_t used_bytes = 0;       ///< Of the store, as that write began.
    std::uint64_t in_flight_bytes = 0;  ///< Of all writes, likewise.
    Puts syncing;                       ///< They wait for the syncs that are under way.
    unsigned syncs_left = 0;            ///< A new file and its folder are synced side by side.
    std::optional<DiskError> sync_error;
    bool spoiled = false;  ///< A sync failed, so no later one proves anything.
  };

  bool start_write(Line& line);
  File* choose_file(const Put& put);
  std::uint64_t growth(const File* file, std::uint64_t bytes, std::uint64_t records) const;
  std::uint64_t allowed_bytes() const;
  bool is_writing(const File& file) const;
  bool awaits_more(const Line& line) const;
  File* file_to_recycle(const Put& put) const;
  bool fits(const File* file, std::uint64_t bytes) const;
  bool evict_for(Put& put, std::uint64_t bytes);
  void refuse_staged();
  Puts take_batch(Line& line, const File& file);
  std::function<void()> prepare_write(File& file, Puts batch);

  void write(const std::shared_ptr<Lane>& lane, const Puts& batch, std::vector<Buffer> records,
             std::uint64_t offset, bool create);
  void advance(const std::shared_ptr<Lane>& lane);
  void sync(const std::shared_ptr<Lane>& lane, bool folder);

  void acknowledge(File& file, const Puts& puts);
  void handle_failure(const DiskError& error, const Puts& puts, std::uint64_t used_bytes);
  void requeue(const Puts& puts);
  void settle(Put& put, const Status& outcome);

  State& state_;
  Janitor& janitor_;
  std::map<format::ShardId, std::shared_ptr<Put>> unsettled_;
  PriorityQueue<std::shared_ptr<Put>> queue_;
  std::map<const File*, std::shared_ptr<Lane>> lanes_;
  std::size_t writes_ = 0;
  std::uint64_t writing_bytes_ = 0;
  WorkPool syncs_{state_.tuning.sync_threads};
};

}  // namespace cairn::store
