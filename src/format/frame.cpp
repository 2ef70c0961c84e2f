#include "format/frame.hpp"

#include <zstd.h>

#include <vector>

#include "format/checksum.hpp"
#include "format/fixed.hpp"

namespace cairn::format {
namespace {

constexpr std::uint8_t version = 1;
constexpr std::size_t checksum_bytes = 4;
constexpr std::size_t header_bytes = 14;
static_assert(header_bytes <= frame_overhead_bytes);

enum class Codec : std::uint8_t { raw, zstd, planes };

void inflate(ByteView body, ByteSpan out) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  if (ZSTD_decompressDCtx(context.get(), out.data(), out.size(), body.data(), body.size()) != out.size()) {
    fail(Errc::corrupt, "a frame does not decompress");
  }
}

}  // namespace

struct FrameEncoder::Scratch {
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> zstd{ZSTD_createCCtx(), ZSTD_freeCCtx};
  std::vector<std::byte> planes;
};

FrameEncoder::FrameEncoder() : scratch_(std::make_unique<Scratch>()) {}
FrameEncoder::~FrameEncoder() = default;

std::size_t FrameEncoder::encode(ByteView raw, const FrameHint& hint, Effort effort, std::uint32_t seed,
                                 ByteSpan out) {
  require(!raw.empty() && raw.size() <= limits::frame_bytes, "a frame has 1 to frame_bytes raw bytes");
  require(out.size() >= raw.size() + frame_overhead_bytes, "there is room for a frame");
  std::byte* body = &out[header_bytes];
  Codec codec = Codec::raw;
  std::size_t size = raw.size();
  if (effort != Effort::none) {
    const bool planes = size_of(hint.type) == 8 && raw.size() % 8 == 0;
    ByteView input = raw;
    if (planes) {
      scratch_->planes.resize(size);
      for (std::size_t i = 0; i < size; ++i) scratch_->planes[i % 8 * (size / 8) + i / 8] = raw[i];
      input = scratch_->planes;
    }
    const std::size_t packed = ZSTD_compressCCtx(scratch_->zstd.get(), body, size - 1, input.data(), size, 1);
    if (!ZSTD_isError(packed)) {
      codec = planes ? Codec::planes : Codec::zstd;
      size = packed;
    }
  }
  if (codec == Codec::raw) std::memcpy(body, raw.data(), size);
  const auto stored = static_cast<std::uint32_t>(header_bytes + size);
  store_fields(&out[checksum_bytes], stored, static_cast<std::uint32_t>(raw.size()), version, codec);
  store(out.data(), checksum(out.first(stored).subspan(checksum_bytes), seed));
  return stored;
}

FrameSizes frame_sizes(ByteView bytes) {
  if (bytes.size() < header_bytes) fail(Errc::corrupt, "a frame's header is cut short");
  FrameSizes sizes;
  load_fields(&bytes[checksum_bytes], sizes.stored, sizes.raw);
  if (sizes.raw == 0 || sizes.raw > limits::frame_bytes || sizes.stored <= header_bytes ||
      sizes.stored > sizes.raw + frame_overhead_bytes) {
    fail(Errc::corrupt, "a frame's header has impossible sizes");
  }
  if (sizes.stored > bytes.size()) fail(Errc::corrupt, "a frame is cut short");
  return sizes;
}

FrameSizes check_frame(ByteView bytes, std::uint32_t seed) {
  const FrameSizes sizes = frame_sizes(bytes);
  if (checksum(bytes.first(sizes.stored).subspan(checksum_bytes), seed) !=
      load<std::uint32_t>(bytes.data())) {
    fail(Errc::corrupt, "a frame fails its checksum");
  }
  return sizes;
}

void check_frames(ByteView bytes, const SegmentId& segment, std::uint32_t offset) {
  while (!bytes.empty()) {
    const std::uint32_t stored = check_frame(bytes, frame_seed(segment, offset)).stored;
    bytes = bytes.subspan(stored);
    offset += stored;
  }
}

void decode_frame(ByteView bytes, ByteSpan out) {
  const FrameSizes sizes = frame_sizes(bytes);
  if (sizes.raw != out.size()) {
    fail(Errc::corrupt, "a frame holds {} bytes where {} were expected", sizes.raw, out.size());
  }
  check_version("a frame", load<std::uint8_t>(&bytes[12]), version);
  const ByteView body = bytes.first(sizes.stored).subspan(header_bytes);
  const auto codec = load<Codec>(&bytes[13]);
  if (codec == Codec::raw) {
    if (body.size() != out.size()) fail(Errc::corrupt, "a frame's sizes disagree");
    std::memcpy(out.data(), body.data(), out.size());
  } else if (codec == Codec::zstd) {
    inflate(body, out);
  } else if (codec == Codec::planes) {
    std::vector<std::byte> planes(out.size());
    inflate(body, planes);
    for (std::size_t i = 0; i < out.size(); ++i) out[i] = planes[i % 8 * (out.size() / 8) + i / 8];
  } else {
    fail(Errc::refused, "a frame uses a codec that this Cairn does not know: upgrade it");
  }
}

}  // namespace cairn::format
