// How a writer numbers its packs. The number also tells where a pack lies in the archive.
#pragma once

#include "format/segment.hpp"

namespace cairn::format {

/// Packs with this bit in their number are spread over subfolders, which keeps a large version within S3's
/// limits for a prefix, and its folders small. Releases up to 0.3.0 never set it.
constexpr std::uint32_t spread_bit = 1U << 24;
constexpr std::uint32_t pack_subfolders = 64;

/// How many packs its writer made before it.
constexpr std::uint32_t ordinal_of(const PackId& pack) { return pack.number & ~spread_bit; }

/// The index and up to 128 packs of data stay in the version's own folder, so a small version needs no other.
constexpr std::uint32_t pack_number(std::uint32_t rank, std::uint32_t ordinal) {
  return rank == index_rank || (rank < 32 && ordinal < 4) ? ordinal : ordinal | spread_bit;
}

}  // namespace cairn::format
