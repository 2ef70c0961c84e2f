// Acts on the outcomes of versions: frees what was aborted, lets what is persisted be evicted, and keeps a
// note of what is committed but not yet persisted, so that `cairn recover` can prove it without the catalog.
#pragma once

#include <set>

#include "catalog/catalog.hpp"
#include "commit/protocol/messages.hpp"
#include "node/common/file_chores.hpp"
#include "node/common/resources.hpp"
#include "node/shards/damage_count.hpp"
#include "node/shards/disk_witness.hpp"
#include "node/shards/eviction_guard.hpp"
#include "node/shards/repair_backlog.hpp"

namespace cairn::node {

/// Safe on many threads. No method but the constructor and stop waits for the disk.
class OutcomeHandler {
 public:
  OutcomeHandler(Resources& node, const catalog::Catalog& catalog, net::Router& router);

  void note(commit::NodeInventory testimony);
  void settle(const commit::Fate& fate);
  /// Takes in what a ruling says of the repair that is to come.
  void expect(const std::vector<TxnId>& doubted, std::optional<std::uint64_t> bequeathed_bytes);
  commit::NodeFacts facts();
  const RepairBacklog& arrears() const { return arrears_; }
  void review_room() { guard_.review_room(); }
  const EvictionGuard& guard() const { return guard_; }
  /// Whether the cluster has a version that is yet to drain.
  bool knows_unpersisted() const {
    const std::lock_guard lock(mutex_);
    return !testimonies_.empty();
  }
  /// Why a note is not as it should be on the disk. Empty if all are.
  std::string trouble() const { return files_.trouble(); }
  void stop() {
    guard_.stop();
    files_.stop();
    arrears_.stop();
    chores_.stop();
  }

 private:
  std::filesystem::path file_of(TxnId txn) const;
  /// Takes in the note that an earlier life left in the file, or deletes it if it is damaged. Throws if it
  /// cannot.
  void load(const std::filesystem::path& file);
  void chore(std::function<void()> work);
  void witness_change();
  void drop(TxnId txn);
  void evict_small_versions();

  Resources& node_;
  const catalog::Catalog& catalog_;
  const std::filesystem::path folder_;
  mutable std::mutex mutex_;
  std::map<TxnId, commit::NodeInventory> testimonies_;
  std::set<std::filesystem::path> unread_;  ///< Notes that the disk has not given yet.
  std::set<TxnId> in_lineage_;
  std::set<TxnId> dropping_;
  bool eviction_due_ = false;
  std::optional<std::uint64_t> capacity_bytes_;  ///< In the last facts.
  std::uint64_t shard_sum_ = 0;                  ///< Likewise.
  DiskWitness witness_{{node_.config, node_.self, "disks"}, shard_folders(node_.own())};
  std::atomic<bool> raise_due_ = false;
  std::optional<std::ptrdiff_t> retired_;  ///< How many nodes had, by the last facts.
  DamageCount damage_;
  RepairBacklog arrears_{node_};
  Pool chores_{1};
  FileChores files_;
  EvictionGuard guard_{node_, std::bind_front(&OutcomeHandler::drop, this)};
};

}  // namespace cairn::node
