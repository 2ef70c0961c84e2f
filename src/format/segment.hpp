// How segments and their shards are named, and where they lie.
#pragma once

#include <bit>
#include <compare>
#include <cstdint>

#include "base/buffer.hpp"
#include "base/ids.hpp"
#include "base/limits.hpp"

namespace cairn::format {

/// A pack is a run of one writer's segments, and one object in the archive.
struct PackId {
  TxnId txn = TxnId::none;
  std::uint32_t rank = 0;   ///< index_rank for the segments of an index.
  std::uint32_t nonce = 0;  ///< From the coordinator. No two writers share it and their rank.
  std::uint32_t number = 0;

  auto operator<=>(const PackId&) const = default;
};

constexpr std::uint32_t index_rank = 1U << 20;
static_assert(index_rank >= limits::ranks);

/// A segment's ID is also its place in the archive.
struct SegmentId {
  PackId pack;
  std::uint32_t offset = 0;

  auto operator<=>(const SegmentId&) const = default;
};

constexpr std::uint64_t hash_of(const PackId& pack) {
  return mix(mix(mix(number_of(pack.txn)) + ((std::uint64_t{pack.rank} << 32) | pack.nonce)) + pack.number);
}
constexpr std::uint64_t hash_of(const SegmentId& id) { return mix(hash_of(id.pack) + id.offset); }

/// The slots of a placement group that hold a segment's shards, one each.
struct Placement {
  /// Set in `group` if the writer gave up another placement first, whose shards may still lie on nodes.
  static constexpr std::uint16_t anew_bit = 1U << 15;
  /// Set in `group` if the stripe has three parity shards, and not two.
  static constexpr std::uint16_t third_parity_bit = 1U << 14;
  static_assert(limits::nodes <= third_parity_bit && Protection::most_parity == Protection::least_parity + 1);

  std::uint16_t group = 0;
  std::uint16_t slots = 0;  ///< A bit for each slot.

  static constexpr Placement of(std::uint16_t number, std::uint16_t slots, Protection protection) {
    return {static_cast<std::uint16_t>(number | (protection == Protection{} ? 0 : third_parity_bit)), slots};
  }

  constexpr std::uint16_t group_number() const { return group & ~(anew_bit | third_parity_bit); }
  constexpr Protection protection() const {
    return {(group & third_parity_bit) != 0 ? Protection::most_parity : Protection::least_parity};
  }
  constexpr std::uint32_t shards() const { return std::popcount(slots); }
  constexpr std::uint32_t data_shards() const { return protection().data_shards(shards()); }
  constexpr bool has_data() const { return shards() >= protection().narrowest(); }
  auto operator<=>(const Placement&) const = default;
};

/// The index of a whole segment that was staged from the archive. It has no parity.
constexpr std::uint8_t staged_copy = 255;
static_assert((Protection::most_data_shards + 1) * widest_stripe <= staged_copy);

struct ShardId {
  SegmentId segment;
  std::uint8_t index = 0;  ///< See SegmentRef::shard.

  /// Which of its segment's shards it is, unless it is a staged copy.
  constexpr std::uint32_t number() const { return index % widest_stripe; }
  auto operator<=>(const ShardId&) const = default;
};

/// A smaller shard waits in no line, and stays in its own slot.
constexpr std::uint32_t least_detour_bytes = 16 * KiB;

/// All that is needed to find a segment in either tier.
struct SegmentRef {
  SegmentId id;
  std::uint32_t length = 0;
  Placement placement;

  /// Must hold before anything else is asked of a reference that was read or received.
  constexpr bool valid() const {
    return length > 0 && length <= limits::longest_segment_bytes && placement.has_data() &&
           id.offset <= limits::pack_bytes - length;
  }
  /// Data shard I is the segment's bytes from I times this, padded with zeros. Parity shards are as long.
  constexpr std::uint32_t shard_bytes() const {
    return round_up(divide_up(length, placement.data_shards()), 64);
  }
  /// The slot that holds a shard. Segments start at different slots, so parity is spread evenly.
  constexpr std::uint32_t slot_of(std::uint32_t shard) const {
    std::uint32_t rest = placement.slots;
    for (auto skip = (hash_of(id) % placement.shards() + shard) % placement.shards(); skip > 0; --skip) {
      rest &= rest - 1;
    }
    return std::countr_zero(rest);
  }
  /// Whether a shard may lie in a *spare*, which is any other slot of the group, in place of its own.
  constexpr bool has_spares() const { return shard_bytes() >= least_detour_bytes; }
  /// A shard's bytes depend only on its segment, its number and k. The names of a segment that was placed
  /// anew include k, so shards of any two placements have the same name only if they have the same bytes.
  constexpr ShardId shard(std::uint32_t number) const {
    const bool anew = (placement.group & Placement::anew_bit) != 0;
    return {id, static_cast<std::uint8_t>(number + (anew ? placement.data_shards() * widest_stripe : 0))};
  }
  auto operator<=>(const SegmentRef&) const = default;
};

constexpr std::uint64_t hash_of(const ShardId& id) { return mix(hash_of(id.segment) + id.index); }

/// One frame's stored bytes.
struct FrameRef {
  SegmentRef segment;
  std::uint32_t offset = 0;
  std::uint32_t length = 0;

  constexpr bool valid() const {
    return segment.valid() && length > 0 && length <= segment.length && offset <= segment.length - length;
  }
  auto operator<=>(const FrameRef&) const = default;
};

}  // namespace cairn::format
