// One segment on its way to the nodes: where each shard goes, and when enough have arrived. It has no I/O and
// no clock. See docs/internals/placement.md.
#pragma once

#include <set>

#include "client/cluster/protocol.hpp"
#include "commit/protocol/stripes.hpp"

namespace cairn::client {

class Flight {
 public:
  using Map = commit::ClusterMap;

  /// A slot that may get a shard. The first are the shards' own, in their order, and the rest are spares.
  struct Place {
    enum class Step : std::uint8_t { idle, offered, sending, synced };

    std::uint8_t slot = 0;
    NodeId node = 0;
    Step step = Step::idle;
    Instant since;  ///< When that step began. An idle one gets no offer before.
    BootId boot = 0;
    Status failure;
    std::uint32_t failures = 0;
    bool awaits_drain = false;
    bool silent = false;
    Instant last_heard;
    Instant last_evicting;

    bool called() const { return step == Step::offered || step == Step::sending; }
  };
  /// Nodes that the writer's next stripes should go around, and for how long.
  using Suspects = std::map<NodeId, Millis>;

  /// Its earlier placements have failed at the `shunned`.
  Flight(const Map& map, const format::SegmentRef& segment, Instant now, std::set<NodeId> shunned = {});

  const format::SegmentRef& segment() const { return segment_; }
  const std::vector<Place>& places() const { return places_; }
  bool is_spare(std::size_t place) const { return place >= shards_; }
  /// Whether an offer to it goes ahead of its node's line, as the segment is late already.
  bool is_urgent(std::size_t place) const { return is_spare(place) || synced(place); }
  /// The only one that the place may get. A spare has none until its turn.
  std::optional<std::uint32_t> shard_of(std::size_t place) const {
    return seating_.shard_in(places_[place].slot);
  }
  bool synced(std::uint32_t shard) const { return (synced_ >> shard & 1) != 0; }
  std::uint32_t synced_count() const { return std::popcount(synced_); }
  /// How many shards have gone to a further node, where they take room too.
  std::uint32_t repeats() const;
  Instant began() const { return began_; }
  Instant last_synced() const { return last_synced_; }

  /// The places that are to get an offer now. Each is then answered once.
  std::vector<std::size_t> make_offers(const Map& map, Instant now);
  /// The place's node is ready. Returns the shard to send it, or none to pass.
  std::optional<std::uint32_t> take_turn(const Map& map, std::size_t place, Instant now);
  /// Not for an offer that has passed.
  void take_answer(std::size_t place, Result<protocol::Stored> answer, Instant now);
  void note_silence(const Map& map, std::size_t place, bool silent, Instant now);

  /// Takes back the shards that were synced on nodes that have died since. To send one again costs a k-th of
  /// its repair.
  void forget_dead(const Map& map, Instant now);

  /// Who holds the segment, once all shards are synced or the rest are not worth the wait.
  std::optional<commit::Holding> settle(const Map& map, Instant now);
  bool settled() const { return settled_; }
  /// Whether the shard that a settled segment lacks may yet spare it a repair.
  bool worth_sending_on(const Map& map) const;
  /// The nodes to shun, if they keep the segment from being settled and other nodes would not.
  std::optional<std::set<NodeId>> failed_nodes(const Map& map, Instant now) const;
  /// Why it cannot be settled, if that is the nodes' fault.
  Status obstacle(const Map& map) const;
  Suspects take_suspects() { return std::exchange(suspects_, {}); }

 private:
  /// How much a shard wants another place.
  enum class Need : std::uint8_t { none, stuck, waiting, failed };

  Need need_of(const Map& map, std::uint32_t shard, Instant now) const;
  /// Whether a transfer that takes so long is stuck.
  bool is_long(Instant::duration time) const;
  bool is_stuck(const Place& place, Instant now) const;
  bool may_detour(const Map& map, std::uint32_t shard) const;
  /// The spares that have been sent the shard, or may be.
  std::vector<std::size_t> spares_for(const Map& map, std::uint32_t shard) const;
  /// Whether one of those has given no cause for doubt.
  bool has_sound_spare(const Map& map, std::uint32_t shard) const;
  /// A guest is a shard on a spare. These could go to their own nodes after all, and so free a spare for it.
  std::set<std::uint32_t> guests_in_way_of(const Map& map, std::uint32_t shard) const;
  /// Those of the shards that get nowhere. A stripe that lacked one would be lost with any two more nodes.
  std::set<std::uint32_t> guests_to_send_home(const Map& map, Instant now) const;
  /// Once its own node has it too.
  void free_spares(std::uint32_t shard, Instant now);
  /// Whether sound ones are free for all the shards that want one, or those have waited too long for that.
  bool spares_suffice(const Map& map, Instant now) const;
  bool may_leave_out(const Map& map, std::uint32_t shard, Instant now);
  void suspect(NodeId node, Millis time) { suspects_[node] = std::max(suspects_[node], time); }

  format::SegmentRef segment_;
  std::uint32_t shards_;
  commit::Seating seating_;
  std::vector<Place> places_;
  std::set<NodeId> shunned_;
  Suspects suspects_;
  std::uint32_t synced_ = 0;  ///< A bit for each shard.
  std::uint32_t sent_ = 0;    ///< A bit for each place that has been sent one, and has not refused it.
  std::uint32_t freed_ = 0;   ///< How often a spare was freed. It keeps its guest, which no longer counts.
  std::vector<Instant::duration> transfers_;  ///< From each synced shard's turn, in rising order.
  Instant began_;
  Instant last_synced_;
  std::optional<Instant> half_synced_;
  bool settled_ = false;
};

/// For how long a full node is given time to learn that it may evict.
constexpr Millis full_grace = 1s;
/// The same for a node that is late, and how long it is then gone around.
constexpr Millis slow_grace = 1s;
constexpr Millis slow_penalty = 5s;

}  // namespace cairn::client
