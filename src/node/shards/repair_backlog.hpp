// Counts the bytes that repair owes this node, so that ranks do not take their room: the unpersisted shards
// whose slots it holds and which it lacks, as after a wipe or when it stands in for another node.
#pragma once

#include "commit/protocol/records.hpp"
#include "format/slot_table.hpp"
#include "node/common/resources.hpp"

namespace cairn::node {

/// Safe on many threads. It does no work while no version is in doubt.
class RepairBacklog {
 public:
  explicit RepairBacklog(Resources& node) : node_(node) {}

  /// The committed version may lack shards. Its index will be read to learn this node's part.
  void doubt(const commit::Record& record);
  void forget(TxnId txn);
  /// What it will be owed of versions that are still open, and so have no table to read.
  void set_bequeathed(std::uint64_t bytes) { bequeathed_ = bytes; }
  /// Counts again, from what the store holds now.
  std::uint64_t recount(const store::Usage& usage);
  /// The last count, in disk bytes.
  std::uint64_t owed() const { return owed_; }
  std::uint64_t owed_to_committed() const { return committed_; }
  /// It has no slot yet. A writer that sends it shards has a later map, by which it may be owed much.
  bool awaits_slots() const { return awaits_slots_; }
  void stop() { surveyor_.stop(); }

 private:
  using Part = format::SlotBytes;  ///< The shards of one version that belong on this node.
  struct Doubted {
    format::FrameRef root;
    commit::Totals totals;
    std::optional<Part> part;
    bool surveying = false;
    Instant retry_at;
  };
  using Slots = std::vector<std::uint16_t>;  ///< For each group, a bit for the slot that this node holds.

  void note_slots(const commit::ClusterMap& map);
  void survey(TxnId txn);
  Part part_of(const format::FrameRef& root, const Slots& slots) const;

  Resources& node_;
  std::mutex mutex_;
  std::map<TxnId, Doubted> doubted_;
  std::uint64_t groups_ = 0;  ///< The stamp of the map that the next two are from.
  Slots slots_;
  double even_share_ = 0;  ///< The fraction of all slots that it holds.
  std::atomic<std::uint64_t> owed_ = 0;
  std::atomic<std::uint64_t> committed_ = 0;
  std::atomic<bool> awaits_slots_ = false;
  std::atomic<std::uint64_t> bequeathed_ = 0;
  Pool surveyor_{2};
};

}  // namespace cairn::node
