#include "sim/flight.hpp"

#include "sim/node.hpp"

namespace cairn::sim {

Flight::Flight(World& world, Process& sender, SegmentNumber segment, Schedule::Action news)
    : world_(world), sender_(sender), segment_(segment), news_(std::move(news)), last_synced_(world.now()) {}

std::optional<commit::Holding> Flight::advance(const commit::ClusterMap& map) {
  const Segment& segment = world_.tiers.segment(segment_);
  const std::size_t missing = segment.ref.placement.shards() - holders_.size();
  if (missing == 0 || (missing == 1 && stalled() > (full_ ? 1s : 150ms))) {
    commit::Holding holding{segment.ref.placement};
    for (const auto& [slot, holder] : holders_) holding.holders.push_back(holder);
    return holding;
  }
  if (world_.now() < send_at_) return std::nullopt;
  send_at_ = world_.now() + 250ms;
  for (const std::uint8_t slot : segment.slots()) {
    const auto nodes = segment.holders(map.groups, slot);
    if (!holders_.contains(slot) && !nodes.empty()) put(slot, nodes.front());
  }
  return std::nullopt;
}

bool Flight::stranded(const commit::ClusterMap& map) const {
  const Segment& segment = world_.tiers.segment(segment_);
  return !full_ && std::ranges::count_if(segment.slots(), [&](std::uint8_t slot) {
                     const auto nodes = segment.holders(map.groups, slot);
                     return !holders_.contains(slot) && (nodes.empty() || !map.up(nodes.front()));
                   }) >= 2;
}

void Flight::put(std::uint8_t slot, NodeId id) {
  Node& node = world_.node(id);
  // The shard is synced when this runs, so a crash before then drops it.
  world_.schedule.send(sender_, node.process, [self = shared_from_this(), &node, slot, life = sender_.life] {
    const Errc stored = self->world_.tiers.put(node.id, {self->segment_, slot});
    if (self->sender_.life != life) return;
    const commit::Holder holder{slot, node.id, node.boot()};
    self->world_.schedule.send(node.process, self->sender_, [self, stored, holder] {
      self->full_ |= stored == Errc::buffer_full;
      if (stored != Errc::ok || !self->holders_.emplace(holder.slot, holder).second) return;
      self->last_synced_ = self->world_.now();
      if (self->synced() == self->world_.tiers.segment(self->segment_).ref.placement.shards()) self->news_();
    });
  });
}

}  // namespace cairn::sim
