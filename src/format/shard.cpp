#include "format/shard.hpp"

#include <algorithm>

#include "base/crc32c.hpp"
#include "base/result.hpp"
#include "format/fixed.hpp"

namespace cairn::format {
namespace {

constexpr std::uint32_t magic = 0x44485343;  // "CSHD"
constexpr std::uint8_t shard_version = 1;

// Every version keeps the magic, the version and the header's checksum in these places, so that damage
// is never mistaken for a newer format.
constexpr std::size_t shard_version_at = 4;
constexpr std::size_t index_at = 5;
constexpr std::size_t id_at = 8;
constexpr std::size_t length_at = id_at + segment_id_bytes;
constexpr std::size_t header_checksum_at = shard_header_bytes - 4;

std::uint32_t seed_of(const ShardId& id) { return static_cast<std::uint32_t>(hash_of(id)); }

}  // namespace

void write_shard_header(const ShardId& id, ByteView bytes, ByteSpan out, const SegmentRef& segment) {
  require(bytes.size() <= limits::longest_segment_bytes, "a shard is no longer than a segment");
  write_shard_header(id, bytes.size(), crc32c(bytes), out, segment);
}

void write_shard_header(const ShardId& id, std::uint32_t length, std::uint32_t checksum, ByteSpan out,
                        const SegmentRef& segment) {
  require(out.size() >= shard_header_bytes, "there is room for a shard's header");
  std::fill_n(out.data(), shard_header_bytes, std::byte{0});
  store_fields(out.data(), magic, shard_version, id.index);
  store_id(&out[id_at], id.segment);
  store_fields(&out[length_at], length, crc32c_combine(seed_of(id), checksum, length), segment.length,
               segment.placement.group, segment.placement.slots);
  store(&out[header_checksum_at], crc32c(out.first(header_checksum_at)));
}

ShardHeader read_shard_header(ByteView record) {
  if (record.size() < shard_header_bytes) fail(Errc::corrupt, "a shard's header is cut short");
  if (load<std::uint32_t>(record.data()) != magic ||
      load<std::uint32_t>(&record[header_checksum_at]) != crc32c(record.first(header_checksum_at))) {
    fail(Errc::corrupt, "a shard's header fails its checksum");
  }
  check_version("a shard", load<std::uint8_t>(&record[shard_version_at]), shard_version);
  ShardHeader header;
  header.id = {load_id(&record[id_at]), load<std::uint8_t>(&record[index_at])};
  auto& [id, length, placement] = header.segment;
  id = header.id.segment;
  load_fields(&record[length_at], header.length, header.checksum, length, placement.group, placement.slots);
  if (header.length > limits::longest_segment_bytes) {
    fail(Errc::corrupt, "a shard claims {} bytes, more than any segment has", header.length);
  }
  return header;
}

ShardHeader check_shard(ByteView record) {
  const ShardHeader header = read_shard_header(record);
  const ByteView bytes = record.subspan(shard_header_bytes);
  if (bytes.size() != header.length) {
    fail(Errc::corrupt, "a shard has {} bytes where its header says {}", bytes.size(), header.length);
  }
  if (crc32c(bytes, seed_of(header.id)) != header.checksum) fail(Errc::corrupt, "a shard fails its checksum");
  return header;
}

bool is_unchanged(const ShardRecord& record) {
  const ShardHeader header = read_shard_header(record.front());
  std::uint32_t checksum = seed_of(header.id);
  for (const Buffer& part : std::span(record).subspan(1)) checksum = crc32c(part, checksum);
  return checksum == header.checksum;
}

}  // namespace cairn::format
