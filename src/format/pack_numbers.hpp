// How a writer numbers its packs, and how large it makes them. The number also tells where a pack lies in the
// archive.
#pragma once

#include <algorithm>

#include "format/segment.hpp"

namespace cairn::format {

/// Packs with this bit in their number are spread over subfolders, which keeps a large version within S3's
/// limits for a prefix, and its folders small. Releases up to 0.3.0 never set it.
constexpr std::uint32_t spread_bit = 1U << 24;
constexpr std::uint32_t pack_subfolders = 64;
/// Packs with this bit were begun to hold several spans. Releases up to 0.4.0 never set it.
constexpr std::uint32_t long_bit = 1U << 25;

constexpr std::uint64_t least_pack_bytes = 32 * MiB;
constexpr std::uint64_t most_pack_bytes = limits::pack_bytes - limits::longest_segment_bytes;
/// One node fetches this much of a long pack, so that it can do so with one request.
constexpr std::uint64_t span_bytes = 128 * MiB;

/// How many packs its writer made before it.
constexpr std::uint32_t ordinal_of(const PackId& pack) { return pack.number & ~(spread_bit | long_bit); }
constexpr bool is_long(const PackId& pack) { return (pack.number & long_bit) != 0; }

/// The same for all segments that one node is to fetch from the archive.
constexpr std::uint64_t span_hash(SegmentId id) {
  if (is_long(id.pack)) id.offset -= id.offset % span_bytes;
  return hash_of(id);
}

/// The index and up to 128 packs of data stay in the version's own folder, so a small version needs no other.
constexpr std::uint32_t pack_number(std::uint32_t rank, std::uint32_t ordinal) {
  return rank == index_rank || (rank < 32 && ordinal < 4) ? ordinal : ordinal | spread_bit;
}

/// Packs grow with their version, which a writer takes to be its own bytes times the ranks. They stay small
/// until each node has two for every upload that it can run, so that a drain's shares are even and end
/// together.
struct PackCutter {
  static constexpr std::uint64_t packs_per_node = 128;

  std::uint64_t ranks = 1;
  std::uint64_t nodes = 1;

  /// The ID after that of a segment with which its writer has stored `written` bytes in all.
  constexpr SegmentId next(SegmentId id, std::uint32_t length, std::uint64_t written) const {
    id.offset += length;
    if (id.offset < target(written)) return id;
    id.pack.number = pack_number(id.pack.rank, ordinal_of(id.pack) + 1);
    const auto outgrows = [&](std::uint64_t size) { return size < target(written + size); };
    if (outgrows(least_pack_bytes) && outgrows(2 * span_bytes)) id.pack.number |= long_bit;
    return {id.pack};
  }

  /// The first pack is always small. Such packs fill the gaps at a drain's end.
  constexpr std::uint64_t target(std::uint64_t written) const {
    if (written < least_pack_bytes + limits::segment_bytes) return least_pack_bytes;
    return std::clamp(written / (packs_per_node * nodes) * ranks, least_pack_bytes, most_pack_bytes);
  }
};

}  // namespace cairn::format
