#include "format/segment_builder.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/crc32c.hpp"
#include "format/parity.hpp"
#include "unit/format/bytes.hpp"
#include "unit/format/samples.hpp"

namespace cairn::format {
namespace {

constexpr SegmentId id{{TxnId{7}, 3, 5, 1}, 4096};

SegmentRef segment_of(std::uint32_t length, std::uint32_t k) {
  return {id, length, {0, static_cast<std::uint16_t>((4U << k) - 1)}};
}

std::string joined(const ShardRecord& record) {
  std::string bytes;
  for (const Buffer& part : record) bytes += text_of(part);
  return bytes;
}

/// Builds a segment twice: with the builder, and as whole frames end to end.
class BothWays {
 public:
  void add(std::string_view raw, bool refer) {
    std::string frame(raw.size() + frame_overhead_bytes, '?');
    const Effort effort = refer ? Effort::none : Effort::best;
    frame.resize(encoder_.encode(bytes_of(raw), {}, effort, frame_seed(id, plain_.size()), span_of(frame)));
    plain_ += frame;
    std::string scratch(raw.size(), '?');
    if (refer) return builder_.add_raw(Buffer::borrow(bytes_of(raw)));
    builder_.add_copy(encoder_.compress(bytes_of(raw), {}, effort, span_of(scratch)));
  }

  void expect_same_shards(std::uint32_t k, Protection protection = {}) {
    ASSERT_EQ(builder_.size(), plain_.size());
    check_frames(bytes_of(plain_), id, 0);
    SegmentRef segment = segment_of(plain_.size(), k);
    segment.placement = Placement::of(0, (1U << (k + protection.parity)) - 1, protection);
    const auto expected =
        cut(segment, Buffer::copy_of(bytes_of(plain_ + std::string(cut_padding_bytes, '?'))));
    const auto records = std::move(builder_).cut(segment);
    ASSERT_EQ(records.size(), expected.size());
    for (std::uint32_t index = 0; index < k + protection.parity; ++index) {
      const std::string record = joined(records[index]);
      ASSERT_TRUE(record.substr(shard_header_bytes) == text_of(expected[index])) << index << " of " << k;
      EXPECT_EQ(check_shard(bytes_of(record)).id, (ShardId{id, static_cast<std::uint8_t>(index)}));
    }
    for (const std::uint32_t other : {1U, 5U, 14U}) expect_cut_again(std::span(records).first(k), other);
  }

 private:
  void expect_cut_again(std::span<const ShardRecord> data, std::uint32_t k) const {
    SegmentRef segment = segment_of(plain_.size(), k);
    segment.placement.group |= Placement::anew_bit;
    const auto expected =
        cut(segment, Buffer::copy_of(bytes_of(plain_ + std::string(cut_padding_bytes, '?'))));
    const auto records = cut_again(data, segment);
    ASSERT_EQ(records.size(), expected.size());
    for (std::uint32_t index = 0; index < k + 2; ++index) {
      const std::string record = joined(records[index]);
      ASSERT_TRUE(record.substr(shard_header_bytes) == text_of(expected[index])) << index << " of " << k;
      const ShardHeader header = check_shard(bytes_of(record));
      EXPECT_EQ(header.id.index, 16 * k + index);
      EXPECT_EQ(header.segment, segment);
    }
  }

  FrameEncoder encoder_;
  SegmentBuilder builder_{id};
  std::string plain_;
};

TEST(Checksums, CombineAsIfReadInOneGo) {
  const std::string bytes = samples::noise(17 * MiB).bytes;
  for (const std::size_t size : {0UL, 1UL, 255UL, 256UL, 65536UL, 262158UL, bytes.size() - 3}) {
    const ByteView part = bytes_of(bytes).first(size);
    for (const std::uint32_t seed : {0U, 1U, 0xdeadbeefU})
      EXPECT_EQ(crc32c_combine(seed, crc32c(part), size), crc32c(part, seed)) << size;
  }
}

TEST(SegmentBuilder, AnyMixOfFramesGivesTheShardsOfThePlainSegment) {
  const std::string kinds[] = {samples::noise(2 * limits::frame_bytes).bytes,
                               samples::text(2 * limits::frame_bytes).bytes};
  std::mt19937_64 random(1);
  for (std::uint32_t round = 0; round < 210; ++round) {
    BothWays segment;
    for (std::size_t left = 1 + random() % 24; left > 0; --left) {
      const std::size_t size = 1 + random() % (limits::frame_bytes >> random() % 14);
      segment.add(std::string_view(kinds[random() % 2]).substr(random() % 999, size), random() % 2 == 0);
    }
    const Protection protection{round < 140 ? Protection::least_parity : Protection::most_parity};
    segment.expect_same_shards(1 + round % protection.data_shards(widest_stripe), protection);
  }
}

TEST(SegmentBuilder, AShardMayEndAnywhereInAHeader) {
  const std::string noise = samples::noise(1000).bytes;
  for (std::size_t first = 480; first <= 512; ++first) {
    BothWays segment;  // Two shards of 512 bytes.
    segment.add(std::string_view(noise).substr(0, first), true);
    segment.add(std::string_view(noise).substr(first, 990 - first), true);
    segment.expect_same_shards(2);
  }
}

TEST(SegmentBuilder, ShardsReferToRawFramesAndShowAChangeInThem) {
  const Buffer raw = Buffer::copy_of(bytes_of(samples::noise(5000).bytes));
  SegmentBuilder builder(id);
  builder.add_raw(raw);
  const SegmentRef segment = segment_of(builder.size(), 2);
  const auto records = std::move(builder).cut(segment);
  EXPECT_TRUE(std::ranges::all_of(records, is_unchanged));
  raw.data()[4000] ^= std::byte{1};
  EXPECT_TRUE(is_unchanged(records[0]));
  EXPECT_FALSE(is_unchanged(records[1]));
}

}  // namespace
}  // namespace cairn::format
