// How large a writer makes its segments. journal/shard-sizes.md has the gains and the costs.
#pragma once

#include <algorithm>

#include "format/shard.hpp"

namespace cairn::client {

/// A node pays for each shard as for 300 kB more, so shards grow as a rank turns out to be large. They stay a
/// small part of what it has stored, and so of its time and its room, and they take no more memory.
struct SegmentSize {
  static constexpr std::size_t largest_shard_bytes = 2 * MiB;
  static constexpr std::size_t stored_per_shard = 128;
  /// One is filled, one is sent, and one waits for its last shard.
  static constexpr std::size_t fewest_in_flight = 3;

  std::size_t first_shard_bytes = 0;  ///< With the header. Whole pages.
  std::size_t memory_bytes = 0;       ///< For all segments that are being filled or sent.

  constexpr std::size_t after(std::uint64_t stored_bytes, std::uint32_t data_shards,
                              Protection protection) const {
    const auto grown =
        std::min<std::uint64_t>({largest_shard_bytes, stored_bytes / stored_per_shard,
                                 memory_bytes / fewest_in_flight / (data_shards + protection.parity),
                                 limits::longest_segment_bytes / data_shards});
    const std::size_t shard = std::max<std::size_t>(first_shard_bytes, grown / page_bytes * page_bytes);
    return data_shards * (shard - format::shard_header_bytes);
  }
};

}  // namespace cairn::client
