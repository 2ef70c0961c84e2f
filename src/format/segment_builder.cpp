#include "format/segment_builder.hpp"

#include <algorithm>

#include "base/crc32c.hpp"
#include "base/result.hpp"
#include "format/parity.hpp"

namespace cairn::format {
namespace {

/// The checksum brings this much into a core's first cache, where the parity finds it.
constexpr std::size_t run_bytes = 16 * KiB;
constexpr std::size_t largest_chunk_bytes = 256 * KiB;
constexpr std::array<std::byte, cut_padding_bytes> zeros{};

/// As much of a part as lies in one shard.
struct Fragment {
  Buffer bytes;
  std::uint32_t offset = 0;    ///< In the segment.
  std::uint32_t checksum = 0;  ///< With no seed.
};

std::vector<Fragment> split(const std::vector<Buffer>& parts, std::uint32_t shard_bytes) {
  std::vector<Fragment> fragments;
  std::uint32_t offset = 0;
  for (const Buffer& part : parts) {
    for (std::size_t at = 0; at < part.size();) {
      const std::size_t size = std::min<std::size_t>(part.size() - at, shard_bytes - offset % shard_bytes);
      fragments.push_back({part.slice(at, size), offset});
      at += size;
      offset += size;
    }
  }
  return fragments;
}

/// The fragments of a range that starts and ends where fragments do.
std::span<Fragment> within(std::span<Fragment> fragments, std::uint32_t offset, std::size_t size) {
  return {std::ranges::lower_bound(fragments, offset, {}, &Fragment::offset),
          std::ranges::lower_bound(fragments, offset + size, {}, &Fragment::offset)};
}

std::uint32_t checksum_of(std::span<const Fragment> fragments) {
  std::uint32_t checksum = 0;
  for (const Fragment& next : fragments)
    checksum = crc32c_combine(checksum, next.checksum, next.bytes.size());
  return checksum;
}

/// A segment's shards while they are being made.
class Stripe {
 public:
  Stripe(const SegmentRef& segment, const std::vector<Buffer>& parts)
      : segment_(segment),
        k_(segment.placement.data_shards()),
        shard_bytes_(segment.shard_bytes()),
        fragments_(split(parts, shard_bytes_)),
        parity_(segment.placement.protection().parity) {
    for (Buffer& shard : parity_) {
      shard = Buffer::allocate(shard_bytes_);
      std::fill_n(shard.data(), shard.size(), std::byte{0});
    }
    for (Fragment& fragment : fragments_) absorb(fragment);
  }

  /// For a frame whose header is still zeros, which have added nothing to the parity.
  void write_header(std::uint32_t offset, const FrameBody& body) {
    const std::uint32_t checksum =
        checksum_of(within(fragments_, offset + frame_header_bytes, body.bytes.size()));
    const FrameHeader header = frame_header(body, checksum, frame_seed(segment_.id, offset));
    for (Fragment& fragment : within(fragments_, offset, frame_header_bytes)) {
      std::copy_n(&header[fragment.offset - offset], fragment.bytes.size(), fragment.bytes.data());
      absorb(fragment);
    }
  }

  std::vector<ShardRecord> records() {
    std::vector<ShardRecord> all(k_ + parity_.size());
    const Buffer headers = Buffer::allocate(all.size() * shard_header_bytes);
    for (std::uint32_t index = 0; index < all.size(); ++index) {
      const ShardId id = segment_.shard(index);
      const ByteSpan header =
          all[index].emplace_back(headers.slice(index * shard_header_bytes, shard_header_bytes)).span();
      if (index < k_) {
        write_shard_header(id, shard_bytes_, checksum_of(data_shard(index)), header, segment_);
        for (const Fragment& fragment : data_shard(index)) all[index].push_back(fragment.bytes);
      } else {
        write_shard_header(id, all[index].emplace_back(parity_[index - k_]), header, segment_);
      }
    }
    return all;
  }

 private:
  std::span<Fragment> data_shard(std::uint32_t index) {
    return within(fragments_, index * shard_bytes_, shard_bytes_);
  }

  /// Checksums it, and adds it to the parity.
  void absorb(Fragment& fragment) {
    fragment.checksum = 0;
    for (std::size_t at = 0; at < fragment.bytes.size(); at += run_bytes) {
      const ByteView run =
          ByteView(fragment.bytes).subspan(at, std::min(run_bytes, fragment.bytes.size() - at));
      const std::size_t column = fragment.offset % shard_bytes_ + at;
      fragment.checksum = crc32c(run, fragment.checksum);
      ParityRange columns{};
      std::ranges::transform(parity_, columns.begin(),
                             [&](const Buffer& shard) { return shard.data() + column; });
      add_to_parity(segment_.placement, fragment.offset / shard_bytes_, run, columns);
    }
  }

  const SegmentRef segment_;
  const std::uint32_t k_;
  const std::uint32_t shard_bytes_;
  std::vector<Fragment> fragments_;
  std::vector<Buffer> parity_;
};

}  // namespace

void SegmentBuilder::add_copy(const FrameBody& body) {
  copy(frame_header(body, crc32c(body.bytes), frame_seed(id_, size_)));
  copy(body.bytes);
}

void SegmentBuilder::add_raw(Buffer raw) {
  require(!raw.empty() && raw.size() <= limits::frame_bytes, "a frame has 1 to frame_bytes raw bytes");
  const std::uint32_t size = raw.size();
  add_body(std::move(raw), Codec::raw, size);
}

void SegmentBuilder::add_body(Buffer body, Codec codec, std::uint32_t raw_bytes) {
  raw_frames_.push_back({size_, {codec, raw_bytes, body}});
  end_part();
  copy(ByteView(zeros).first(frame_header_bytes));
  end_part();
  size_ += body.size();
  parts_.push_back(std::move(body));
}

std::vector<ShardRecord> SegmentBuilder::cut(const SegmentRef& segment) && {
  require(segment.valid() && segment.id == id_ && segment.length == size_,
          "a segment is cut as it was built");
  copy(ByteView(zeros).first(segment.placement.data_shards() * segment.shard_bytes() - size_));
  end_part();
  Stripe stripe(segment, parts_);
  for (const RawFrame& frame : raw_frames_) stripe.write_header(frame.offset, frame.body);
  return stripe.records();
}

std::vector<ShardRecord> cut_again(std::span<const ShardRecord> data, const SegmentRef& segment) {
  std::vector<Buffer> parts;
  std::size_t left = segment.length;
  for (const ShardRecord& record : data) {
    for (const Buffer& part : std::span(record).subspan(1))
      left -= parts.emplace_back(part.slice(0, std::min(left, part.size()))).size();
  }
  require(segment.valid() && left == 0, "a segment is cut again from all of its bytes");
  const Buffer padding = Buffer::allocate(cut_padding_bytes);
  std::ranges::copy(zeros, padding.data());
  parts.push_back(padding.slice(0, segment.placement.data_shards() * segment.shard_bytes() - segment.length));
  return Stripe(segment, parts).records();
}

void SegmentBuilder::copy(ByteView bytes) {
  size_ += bytes.size();
  copied_ += bytes.size();
  while (!bytes.empty()) {
    if (chunk_filled_ == chunk_.size()) {
      end_part();
      // A segment that copies only headers takes one page for them.
      chunk_ = Buffer::allocate(std::min(round_up(copied_, page_bytes), largest_chunk_bytes));
    }
    const std::size_t size = std::min(bytes.size(), chunk_.size() - chunk_filled_);
    std::copy_n(bytes.data(), size, chunk_.data() + chunk_filled_);
    chunk_filled_ += size;
    bytes = bytes.subspan(size);
  }
}

void SegmentBuilder::end_part() {
  if (chunk_filled_ == 0) return;
  parts_.push_back(chunk_.slice(0, chunk_filled_));
  chunk_ = chunk_.slice(chunk_filled_, chunk_.size() - chunk_filled_);
  chunk_filled_ = 0;
}

}  // namespace cairn::format
