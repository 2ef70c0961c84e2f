// Carries out what the real client::Flight decides, over the simulated network. Stands for
// client::ShardSender.
#pragma once

#include "client/segments/flight.hpp"
#include "sim/world.hpp"

namespace cairn::sim {

class Flight : public std::enable_shared_from_this<Flight> {
 public:
  /// `map` is the sender's, and outlives this. `news` runs on the sender when the segment is settled.
  Flight(World& world, Process& sender, const commit::ClusterMap& map, SegmentNumber segment,
         Schedule::Action news, std::set<NodeId> shunned = {});

  /// Makes the offers that are due. Returns the holding once the segment is settled.
  const std::optional<commit::Holding>& advance();
  std::optional<std::set<NodeId>> failed_nodes() const { return flight_.failed_nodes(map_, now()); }
  Status obstacle() const { return flight_.obstacle(map_); }
  client::Flight::Suspects take_suspects() { return flight_.take_suspects(); }
  /// For how long no shard has been synced.
  Millis stalled() const { return std::chrono::floor<Millis>(now() - flight_.last_synced()); }

 private:
  struct Call {
    std::uint32_t number = 0;  ///< Only the answers to a place's last call count.
    Millis heard{0};
  };
  using Reaction = std::function<void(Flight&)>;

  Instant now() const { return Instant() + world_.now(); }
  /// Runs `serve` on the place's node, and what that returns on the sender, if the call still counts.
  void call(std::size_t place, const std::function<Reaction(Node&)>& serve);
  void offer(std::size_t place);
  void take_turn(std::size_t place);
  void count(const commit::Holding& holding);

  World& world_;
  Process& sender_;
  const commit::ClusterMap& map_;
  const SegmentNumber segment_;
  Schedule::Action news_;
  client::Flight flight_;
  std::vector<Call> calls_;
  std::optional<commit::Holding> holding_;
};

}  // namespace cairn::sim
