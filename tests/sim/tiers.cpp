#include "sim/tiers.hpp"

#include "sim/node.hpp"

namespace cairn::sim {

std::vector<std::uint8_t> Segment::slots() const {
  std::vector<std::uint8_t> slots;
  for (unsigned rest = ref.placement.slots; rest != 0; rest &= rest - 1)
    slots.push_back(std::countr_zero(rest));
  return slots;
}

std::span<const NodeId> Segment::holders(const std::vector<commit::Group>& groups, std::uint8_t slot) const {
  const std::uint16_t group = ref.placement.group_number();
  if (group >= groups.size() || slot >= groups[group].size()) return {};
  return groups[group][slot];
}

std::vector<commit::Slot> Segment::spares(const std::vector<commit::Group>& groups) const {
  std::vector<commit::Slot> all;
  for (std::uint8_t slot = 0; ref.has_spares() && slot < widest_stripe; ++slot) {
    const auto nodes = holders(groups, slot);
    if ((ref.placement.slots >> slot & 1) == 0 && !nodes.empty())
      all.emplace_back(nodes.begin(), nodes.end());
  }
  return all;
}

Tiers::Tiers(World& world) : disks(world.plan.nodes), world_(world) {}

std::optional<SegmentNumber> Tiers::place(client::Placer& placer, const commit::ClusterMap& map, TxnId txn,
                                          std::uint32_t length) {
  const format::SegmentId id{{.txn = txn, .number = static_cast<SegmentNumber>(segments_.size())}};
  const auto placement = placer.place(map, id, length);
  return placement ? std::optional(add(map, txn, length, *placement)) : std::nullopt;
}

std::optional<SegmentNumber> Tiers::place_anew(const commit::ClusterMap& map, SegmentNumber number,
                                               const std::set<NodeId>& shunned) {
  const format::SegmentRef& before = segments_[number].ref;
  const auto placement = client::Placer::place_anew(map, before, shunned);
  return placement ? std::optional(add(map, before.id.pack.txn, before.length, *placement)) : std::nullopt;
}

SegmentNumber Tiers::add(const commit::ClusterMap& map, TxnId txn, std::uint32_t length,
                         format::Placement placement) {
  if (map.protection() != Protection{}) ++world_.counts["stripes with three parity shards"];
  const auto number = static_cast<SegmentNumber>(segments_.size());
  segments_.push_back({{{{.txn = txn, .number = number}}, length, placement}});
  for (const std::uint8_t slot : segments_.back().slots())
    world_.oracle.placed(txn, map.groups[placement.group_number()][slot].front());
  return number;
}

std::uint64_t Tiers::footprint(SegmentNumber number) const {
  return shard_bytes({number, 0}) * segments_[number].ref.placement.shards();
}

bool Tiers::outweighs_copies(const Index& index) const {
  const TxnId txn = segments_[index.segments.back()].ref.id.pack.txn;
  std::uint64_t placed = 0;
  for (SegmentNumber number = 0; number < segments_.size(); ++number) {
    if (segments_[number].ref.id.pack.txn == txn) placed += footprint(number);
  }
  std::uint64_t stored = 0;
  for (const SegmentNumber number : index.segments) stored += segments_[number].ref.length;
  return placed > segments_[index.segments.back()].ref.placement.protection().narrowest() * stored;
}

format::FrameRef Tiers::add_index(Index index) {
  const format::SegmentRef& own = segments_[index.segments.back()].ref;
  return indexes_.emplace(format::FrameRef{own, 0, own.length}, std::move(index)).first->first;
}

std::map<TxnId, std::vector<SegmentNumber>> Tiers::archived() const {
  std::map<TxnId, std::vector<SegmentNumber>> packs;
  for (const Segment& segment : segments_) {
    if (segment.archived) packs[segment.ref.id.pack.txn].push_back(segment.ref.id.pack.number);
  }
  return packs;
}

std::optional<catalog::ArchiveState> Tiers::archive_state() const {
  if (!archive_up) return std::nullopt;
  return catalog::ArchiveState{log.size() == 1,
                               std::ranges::max(log, {}, &LogEntry::incarnation).incarnation};
}

std::uint64_t Tiers::bytes(NodeId node, bool pinned_only) const {
  std::uint64_t sum = 0;
  for (const auto& [txn, held] : disks[node].txns) {
    if (!pinned_only || !held.evictable) sum += bytes(held);
  }
  return sum;
}

std::uint64_t Tiers::bytes(const Disk::Held& held) const {
  std::uint64_t sum = 0;
  for (const Shard& shard : held.shards) sum += shard_bytes(shard);
  return sum;
}

bool Tiers::holds(NodeId node, Shard shard) const {
  const auto held = disks[node].txns.find(segments_[shard.first].ref.id.pack.txn);
  return held != disks[node].txns.end() && held->second.shards.contains(shard);
}

bool Tiers::has_room(NodeId node, Shard shard) const {
  return bytes(node, true) + shard_bytes(shard) <= world_.plan.node_bytes;
}

Errc Tiers::put(NodeId node, Shard shard) {
  Disk& disk = disks[node];
  if (disk.failed) return Errc::io;
  if (holds(node, shard)) return Errc::ok;
  if (!has_room(node, shard)) return ++world_.counts["puts to a full node"], Errc::buffer_full;
  while (bytes(node, false) + shard_bytes(shard) > world_.plan.node_bytes) {
    const auto oldest = std::ranges::min_element(
        disk.txns, {}, [](const auto& entry) { return entry.second.evictable.value_or(UINT64_MAX); });
    oldest->second.shards.erase(oldest->second.shards.begin());
    if (oldest->second.shards.empty()) disk.txns.erase(oldest);
    ++world_.counts["evictions"];
  }
  Segment& segment = segments_[shard.first];
  disk.txns[segment.ref.id.pack.txn].shards.insert(shard);
  segment.copies.emplace(shard.second, node, world_.node(node).process.life);
  return Errc::ok;
}

void Tiers::mount(NodeId node) {
  disks[node].failed = false;
  for (auto& [txn, held] : disks[node].txns) {
    held.evictable.reset();
    for (const auto& [number, slot] : held.shards) {
      segments_[number].copies.emplace(slot, node, world_.node(node).process.life);
    }
  }
}

void Tiers::replace(NodeId node, Disk disk) {
  const Disk old = std::exchange(disks[node], std::move(disk));
  ++blows_;
  for (const auto& [txn, held] : old.txns) {
    for (const Shard& shard : held.shards) {
      if (!holds(node, shard)) segments_[shard.first].blows.insert(blows_);
    }
  }
}

Errc Tiers::read(const Process& reader, const commit::ClusterMap& map, SegmentNumber number) const {
  const Segment& segment = segments_[number];
  if (segment.archived && archive_up) return Errc::ok;
  if (map.groups.empty()) return Errc::unavailable;
  const auto answers = [&](NodeId node) {
    return world_.schedule.answers(reader, world_.node(node).process) && !disks[node].failed;
  };
  std::uint32_t got = 0;
  std::uint32_t unknown = std::ranges::count_if(segment.spares(map.groups), [&](const commit::Slot& spare) {
    return !std::ranges::all_of(spare, answers);
  });
  for (const std::uint8_t slot : segment.slots()) {
    if (is_found(map.groups, {number, slot}, answers)) {
      ++got;
    } else if (!std::ranges::all_of(segment.holders(map.groups, slot), answers)) {
      ++unknown;
    }
  }
  const std::uint32_t needed = segment.ref.placement.data_shards();
  if (got >= needed) return Errc::ok;
  return archive_up && got + unknown < needed ? Errc::lost : Errc::unavailable;
}

client::Survey::Finding Tiers::survey(const Process& asker, const commit::ClusterMap& map,
                                      SegmentNumber number) const {
  const Segment& segment = segments_[number];
  client::Survey::Finding finding{segment.ref};
  const auto look = [&](std::uint8_t slot, std::uint32_t index) {
    const auto holders = segment.holders(map.groups, slot);
    for (const NodeId node : holders) {
      if (!map.up(node)) continue;
      if (!world_.schedule.answers(asker, world_.node(node).process)) {
        finding.unanswered[node] = {Errc::unavailable, "a node gives no inventory"};
      } else if (holds(node, {number, segment.ref.slot_of(index)})) {
        finding.add(map, index, node == holders.front() ? std::optional(slot) : std::nullopt,
                    world_.node(node).boot());
      }
    }
  };
  const std::uint32_t shards = segment.ref.placement.shards();
  for (std::uint32_t index = 0; index < shards; ++index) look(segment.ref.slot_of(index), index);
  const std::uint32_t at_home = finding.in_place;
  for (const std::uint32_t spare : map.spare_slots(segment.ref)) {
    for (std::uint32_t index = 0; index < shards; ++index) {
      if ((at_home >> index & 1) == 0) look(spare, index);
    }
  }
  return finding;
}

bool Tiers::is_found(const std::vector<commit::Group>& groups, Shard shard,
                     const std::function<bool(NodeId)>& counts) const {
  const Segment& segment = segments_[shard.first];
  const auto has = [&](NodeId node) { return holds(node, shard) && counts(node); };
  return std::ranges::any_of(segment.holders(groups, shard.second), has) ||
         std::ranges::any_of(segment.spares(groups),
                             [&](const commit::Slot& spare) { return std::ranges::any_of(spare, has); });
}

bool Tiers::in_place(const std::vector<commit::Group>& groups, Shard shard) const {
  const Segment& segment = segments_[shard.first];
  const auto own = segment.holders(groups, shard.second);
  return (!own.empty() && holds(own.front(), shard)) ||
         std::ranges::any_of(segment.spares(groups),
                             [&](const commit::Slot& spare) { return holds(spare.front(), shard); });
}

bool Tiers::whole(const std::vector<commit::Group>& groups, SegmentNumber number) const {
  return std::ranges::all_of(segments_[number].slots(),
                             [&](std::uint8_t slot) { return in_place(groups, {number, slot}); });
}

bool Tiers::exists(const std::vector<commit::Group>& groups, SegmentNumber number) const {
  const Segment& segment = segments_[number];
  if (segment.archived) return true;
  const auto held = std::ranges::count_if(segment.slots(), [&](std::uint8_t slot) {
    return is_found(groups, {number, slot}, [](NodeId) { return true; });
  });
  return held >= segment.ref.placement.data_shards();
}

}  // namespace cairn::sim
