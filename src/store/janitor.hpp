// A file's life after its writes: sealing, unsealing, recycling and deleting, in order, on one thread.
#pragma once

#include "store/state.hpp"

namespace cairn::store {

/// Every public method but await_deletion and finish needs the state's lock.
class Janitor {
 public:
  explicit Janitor(State& state) : state_(state) {}

  /// Does what a file that is not busy has come to need: deletes it if it is retired or holds nothing, and
  /// cuts off its slack and seals it if it is closed.
  void tend(File& file);
  void close(File& file);
  /// `disposal` takes the place of the deletion.
  void evict(File& file, std::function<void()> disposal = {});
  /// Has the marker written. Returns a chore that tries again if that failed.
  std::function<void()> mark_trimmed(TxnId txn);
  /// Sets the transactions that are not evicted, and has their markers written.
  void keep(std::set<TxnId> txns);
  /// Evicts a file that is not busy, and gives its blocks to an empty one. Calls `ready`, with the lock,
  /// once the heir may be written.
  void recycle(File& victim, File& heir, std::function<void()> ready);
  /// Forgets a shard that failed its check.
  void note_damage(File& file, std::uint32_t slot);
  /// The same for a wrong shard that passes its check, and that a restart would therefore find again.
  void erase_shard(File& file, std::uint32_t slot);
  /// Sets aside a shard that could not be read. Its bytes stay until another copy is put, or its version
  /// ends.
  void note_unreadable(File& file, std::uint32_t slot);
  /// The same for all of a file that is not in its folder, since it may return. Fails the disk.
  void note_vanished(File& file);

  /// Forgets the transaction's files, and returns them.
  std::vector<std::shared_ptr<File>> discard_all(TxnId txn);
  /// Waits until discarded files are gone for good.
  void await_deletion(const std::vector<std::shared_ptr<File>>& files);
  void finish();

 private:
  std::shared_ptr<File> discard(File& file, std::function<void()> disposal = {});
  void count_missing(File& file);
  void post(std::function<void()> chore);
  /// Fails the disk, unless the error is one that passes.
  void judge(const std::optional<DiskError>& error);

  void cut_slack(File& file, std::uint64_t bytes);
  void rename(const File& victim, const File& heir);
  void seal(File& file);
  void unseal(File& file);
  void clear_page(const FileName& name, std::uint64_t offset);
  void remove(File& file);
  std::optional<DiskError> write_marker(const std::string& name);

  State& state_;
  std::condition_variable deleted_;
  WorkPool chores_{1};
};

}  // namespace cairn::store
