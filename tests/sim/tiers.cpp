#include "sim/tiers.hpp"

#include "commit/protocol/stripes.hpp"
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

Tiers::Tiers(World& world) : disks(world.plan.nodes), world_(world) {}

std::optional<SegmentNumber> Tiers::place(const commit::ClusterMap& map, TxnId txn, std::uint32_t length) {
  if (map.groups.empty()) return std::nullopt;
  Random& random = world_.random;
  const std::uint16_t group = random.below(map.groups.size());
  commit::StripeChoice choice(
      map, map.groups[group], [&](NodeId node) { return map.write_weight(node); }, map.tight);
  if (choice.width() == 0) choice = {map, map.groups[group]};
  if (choice.width() == 0) return std::nullopt;
  const std::uint32_t wanted =
      length < world_.plan.segment_bytes / 2
          ? random.between(map.protection().narrowest(), map.protection().narrowest() + 1)
          : widest_stripe;
  const auto placement = format::Placement::of(
      group, choice.draw(std::min(wanted, choice.width()), random.next()), map.protection());
  if (map.protection() != Protection{}) ++world_.counts["stripes with three parity shards"];
  const auto number = static_cast<SegmentNumber>(segments_.size());
  segments_.push_back({{{{.txn = txn, .number = number}}, length, placement}});
  for (const std::uint8_t slot : segments_.back().slots())
    world_.oracle.placed(txn, map.groups[group][slot].front());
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
    if (pinned_only && held.evictable) continue;
    for (const Shard& shard : held.shards) sum += shard_bytes(shard);
  }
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
  std::uint32_t got = 0;
  std::uint32_t unknown = 0;
  for (const std::uint8_t slot : segment.slots()) {
    const auto holders = segment.holders(map.groups, slot);
    const auto answers = [&](NodeId node) {
      return world_.schedule.answers(reader, world_.node(node).process) && !disks[node].failed;
    };
    if (std::ranges::any_of(holders,
                            [&](NodeId node) { return answers(node) && holds(node, {number, slot}); })) {
      ++got;
    } else if (!std::ranges::all_of(holders, answers)) {
      ++unknown;
    }
  }
  const std::uint32_t needed = segment.ref.placement.data_shards();
  if (got >= needed) return Errc::ok;
  return archive_up && got + unknown < needed ? Errc::lost : Errc::unavailable;
}

bool Tiers::whole(const std::vector<commit::Group>& groups, SegmentNumber number) const {
  return std::ranges::all_of(segments_[number].slots(), [&](std::uint8_t slot) {
    const auto holders = segments_[number].holders(groups, slot);
    return !holders.empty() && holds(holders.front(), {number, slot});
  });
}

bool Tiers::exists(const std::vector<commit::Group>& groups, SegmentNumber number) const {
  const Segment& segment = segments_[number];
  if (segment.archived) return true;
  const auto held = std::ranges::count_if(segment.slots(), [&](std::uint8_t slot) {
    return std::ranges::any_of(segment.holders(groups, slot),
                               [&](NodeId node) { return holds(node, {number, slot}); });
  });
  return held >= segment.ref.placement.data_shards();
}

}  // namespace cairn::sim
