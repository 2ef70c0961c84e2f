// Reed-Solomon coding of a segment into k data shards and its parity shards.
#pragma once

#include <array>
#include <vector>

#include "format/segment.hpp"

namespace cairn::format {

/// Where the same range of each parity shard starts.
using ParityRange = std::array<std::byte*, Protection::most_parity>;

/// Adds a range of data shard `index` to the same range of the parity. That starts as zeros, and is
/// right once all data has been added, in any order.
void add_to_parity(const Placement& placement, std::uint32_t index, ByteView bytes,
                   const ParityRange& parity);

/// How much longer than its segment the buffer given to cut must be, at most.
constexpr std::size_t cut_padding_bytes = 64 * Protection::most_data_shards;

/// Cuts the segment at the start of `bytes` into its shards, without headers. The data shards are slices
/// of `bytes`, which is zeroed from the segment's end to data_shards() * shard_bytes().
std::vector<Buffer> cut(const SegmentRef& segment, const Buffer& bytes);

/// `shards` has the same range of each of the stripe's shards, or empty where it is missing. Returns that
/// range of shard `wanted`. At least k entries must be present.
Buffer rebuild(const Placement& placement, const std::vector<Buffer>& shards, std::uint32_t wanted);

/// `shards` has all of the stripe's shards, with empty ones for those that are missing. Returns all as they
/// should be, from some k whose frames pass their checksums. That works if the data shards are right, or if
/// fewer shards are wrong than there are parity shards, and as many are to spare. Otherwise it returns none.
std::vector<Buffer> correct(const SegmentRef& segment, const std::vector<Buffer>& shards);

}  // namespace cairn::format
