// One segment's shards on their way to the nodes. Stands for client::ShardSender.
#pragma once

#include "sim/world.hpp"

namespace cairn::sim {

class Flight : public std::enable_shared_from_this<Flight> {
 public:
  /// `news` runs on the sender when all shards are synced.
  Flight(World& world, Process& sender, SegmentNumber segment, Schedule::Action news);

  /// Sends what is missing. Returns the holding once at most one shard is, and that has had its grace.
  std::optional<commit::Holding> advance(const commit::ClusterMap& map);
  /// Whether two of the shards that it lacks are for nodes that are down.
  bool stranded(const commit::ClusterMap& map) const;
  /// For how long no shard has been synced.
  Millis stalled() const { return world_.now() - last_synced_; }
  std::size_t synced() const { return holders_.size(); }
  bool met_full_node() const { return full_; }

 private:
  void put(std::uint8_t slot, NodeId node);

  World& world_;
  Process& sender_;
  SegmentNumber segment_;
  Schedule::Action news_;
  std::map<std::uint8_t, commit::Holder> holders_;
  Millis last_synced_;
  Millis send_at_{0};
  bool full_ = false;
};

}  // namespace cairn::sim
