// Where the bytes really are: the nodes' disks and the archive. Segments have sizes but no contents.
#pragma once

#include <deque>
#include <set>

#include "catalog/diagnosis.hpp"
#include "client/segments/placement.hpp"
#include "client/segments/survey.hpp"
#include "sim/schedule.hpp"

namespace cairn::sim {

struct World;

/// Each segment is a pack of its own, and the pack's number is this.
using SegmentNumber = std::uint32_t;
using Shard = std::pair<SegmentNumber, std::uint8_t>;  ///< And its own slot, wherever it lies.

struct Segment {
  format::SegmentRef ref;
  bool archived = false;
  bool settled = false;  ///< Its writer has heard that enough shards are synced.
  /// Every slot that a node has held, with each life of the node in which it did.
  std::set<std::tuple<std::uint8_t, NodeId, std::uint32_t>> copies;
  std::set<std::uint32_t> blows;  ///< The faults that have destroyed a shard since it was last whole.

  std::vector<std::uint8_t> slots() const;
  std::span<const NodeId> holders(const std::vector<commit::Group>& groups, std::uint8_t slot) const;
  /// The holders of the slots in which any of its shards may lie.
  std::vector<commit::Slot> spares(const std::vector<commit::Group>& groups) const;
};

/// What a build must find. It meets a repeated key as it merges, and boxes that overlap only once the index
/// is stored.
enum class Flaw : std::uint8_t { none, repeated_key, overlap };

constexpr const char* reason_for(Flaw flaw) {
  return flaw == Flaw::overlap ? "two boxes overlap" : "two ranks wrote one key";
}

/// What a home holds of a writer that has sealed all its segments.
struct Keys {
  TxnId txn = TxnId::none;
  std::uint32_t rank = 0;
  std::vector<SegmentNumber> segments;
  Flaw flaw = Flaw::none;
  bool revised = false;
};

struct Index {
  std::vector<SegmentNumber> segments;  ///< Its own is the last.
  std::map<std::uint32_t, commit::PartyId> authors;
  std::vector<SegmentNumber> borrowed;

  std::vector<SegmentNumber> needed() const {
    std::vector<SegmentNumber> all = borrowed;
    all.insert(all.end(), segments.begin(), segments.end());
    return all;
  }
};

/// The synced part of a node's shard store.
struct Disk {
  struct Held {
    std::set<Shard> shards;
    std::optional<std::uint64_t> evictable;  ///< Its age.
  };

  std::map<TxnId, Held> txns;
  std::map<TxnId, commit::NodeInventory> testimonies;
  std::uint64_t damage = 0;
  std::uint64_t committed_damage = 0;
  bool failed = false;
  std::shared_ptr<const commit::ClusterMap> map = std::make_shared<commit::ClusterMap>();
};

struct LogEntry {
  Incarnation incarnation = 0;
  std::string payload;

  bool operator==(const LogEntry&) const = default;
};

class Tiers {
 public:
  explicit Tiers(World& world);

  /// These two are empty if too few nodes are up. Another number stands for the other names of the shards.
  std::optional<SegmentNumber> place(client::Placer& placer, const commit::ClusterMap& map, TxnId txn,
                                     std::uint32_t length);
  std::optional<SegmentNumber> place_anew(const commit::ClusterMap& map, SegmentNumber number,
                                          const std::set<NodeId>& shunned);
  Segment& segment(SegmentNumber number) { return segments_[number]; }
  std::uint64_t footprint(SegmentNumber number) const;
  /// Whether its transaction has placed more than three copies of its segments would take.
  bool outweighs_copies(const Index& index) const;
  format::FrameRef add_index(Index index);
  const Index& index(const format::FrameRef& root) const { return indexes_.at(root); }

  /// The archive's packs, by their transactions.
  std::map<TxnId, std::vector<SegmentNumber>> archived() const;

  /// Empty while it is down.
  std::optional<catalog::ArchiveState> archive_state() const;

  /// Stores a shard, evicting if need be. Fails with BufferFull or IoError.
  Errc put(NodeId node, Shard shard);
  bool holds(NodeId node, Shard shard) const;
  bool has_room(NodeId node, Shard shard) const;
  std::uint64_t bytes(NodeId node, bool pinned_only) const;
  std::uint64_t bytes(const Disk::Held& held) const;
  /// The node has started again, with what its disk now holds.
  void mount(NodeId node);
  /// A fault leaves the node with that disk.
  void replace(NodeId node, Disk disk);

  /// Reads from either tier. Fails with Unavailable, or with Lost if the segment is surely gone.
  Errc read(const Process& reader, const commit::ClusterMap& map, SegmentNumber number) const;
  /// Asks as client::Survey does.
  client::Survey::Finding survey(const Process& asker, const commit::ClusterMap& map,
                                 SegmentNumber number) const;
  /// Whether it could be read with every node and the archive up.
  bool exists(const std::vector<commit::Group>& groups, SegmentNumber number) const;

  /// Whether it is on the node that has its slot, or a spare.
  bool in_place(const std::vector<commit::Group>& groups, Shard shard) const;
  bool whole(const std::vector<commit::Group>& groups, SegmentNumber number) const;

  std::vector<Disk> disks;
  std::vector<LogEntry> log{1};
  Incarnation reserved = 1;  ///< The last that the archive has given out.
  bool archive_up = true;
  std::uint32_t late_uploads = 0;  ///< Given up by their senders, and yet to land.

 private:
  SegmentNumber add(const commit::ClusterMap& map, TxnId txn, std::uint32_t length,
                    format::Placement placement);
  /// Whether it is on a node that `counts`, and that has or had its slot or a spare.
  bool is_found(const std::vector<commit::Group>& groups, Shard shard,
                const std::function<bool(NodeId)>& counts) const;
  std::uint64_t shard_bytes(Shard shard) const { return segments_[shard.first].ref.shard_bytes(); }

  World& world_;
  std::deque<Segment> segments_;
  std::map<format::FrameRef, Index> indexes_;
  std::uint32_t blows_ = 0;
};

}  // namespace cairn::sim
