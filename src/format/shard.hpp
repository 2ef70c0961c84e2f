// A shard as it is sent and stored: a header that names and checksums it, then its bytes.
#pragma once

#include <vector>

#include "format/segment.hpp"

namespace cairn::format {

constexpr std::size_t shard_header_bytes = 64;

struct ShardHeader {
  ShardId id;
  std::uint32_t length = 0;    ///< Of the bytes after the header.
  std::uint32_t checksum = 0;  ///< Of those bytes, seeded by the ID.
  /// What repair goes by while the version has no index. Not valid in a staged copy, nor up to release 0.4.0.
  SegmentRef segment;
};

/// Writes the header for `bytes` into the first shard_header_bytes of `out`.
void write_shard_header(const ShardId& id, ByteView bytes, ByteSpan out, const SegmentRef& segment = {});
/// The same for `length` bytes whose crc32c, with no seed, is known.
void write_shard_header(const ShardId& id, std::uint32_t length, std::uint32_t checksum, ByteSpan out,
                        const SegmentRef& segment);
/// Checks only the header, at the start of `record`. Throws Corrupt, or Refused for a newer format.
ShardHeader read_shard_header(ByteView record);
/// Checks that `record` is exactly one header and its bytes. Throws as above.
ShardHeader check_shard(ByteView record);

/// A shard's header, and then its bytes in any number of parts.
using ShardRecord = std::vector<Buffer>;
/// Whether the bytes are still those for which the header was written.
bool is_unchanged(const ShardRecord& record);

/// The disk bytes that a node spends on a shard of this length.
constexpr std::uint64_t disk_bytes(std::uint64_t length) {
  return round_up(shard_header_bytes + length, page_bytes);
}
/// The disk bytes that all nodes together spend on a segment.
constexpr std::uint64_t footprint_of(const SegmentRef& segment) {
  return segment.placement.shards() * disk_bytes(segment.shard_bytes());
}
/// The wrapping sum of the hashes of a segment's data and parity shards.
constexpr std::uint64_t shard_sum_of(const SegmentRef& segment) {
  std::uint64_t sum = 0;
  for (std::uint32_t index = 0; index < segment.placement.shards(); ++index)
    sum += hash_of(segment.shard(index));
  return sum;
}

}  // namespace cairn::format
