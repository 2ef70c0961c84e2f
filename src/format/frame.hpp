// A frame: a part of a block, or several small ones, compressed and checksummed alone.
// It describes itself, so a segment is just its frames end to end.
#pragma once

#include <cairn/types.hpp>

#include <array>
#include <memory>
#include <vector>

#include "format/segment.hpp"

namespace cairn::format {

/// What the codec may assume about a frame's bytes: rows and planes of elements, of which the last may
/// be partial. A wrong hint costs only compression.
struct FrameHint {
  Type type = Type::bytes;
  std::uint32_t row_elements = 0;  ///< 0 if there are no rows.
  std::uint32_t plane_rows = 0;    ///< 0 if there are no planes.
  bool follows_noise = false;      ///< The frame before would not shrink, so repeats are not looked for.
  bool gridless = false;           ///< Only repeats are worth a look.
};

/// How to cut a block: every frame but the last takes `frame_bytes`, at most limits::frame_bytes.
struct FramePlan {
  std::uint32_t frame_bytes = 0;
  FrameHint hint;
};

FramePlan plan_frames(const Layout& layout);

/// How much CPU time to spend. The writer lowers it when the CPU, not the link, is the limit.
enum class Effort : std::uint8_t { none, fast, best };

/// A stored frame is at most this much longer than its raw bytes.
constexpr std::size_t frame_overhead_bytes = 32;

/// Binds a frame's checksum to its place, so that stale or misplaced bytes never pass.
constexpr std::uint32_t frame_seed(const SegmentId& segment, std::uint32_t offset) {
  return static_cast<std::uint32_t>(mix(hash_of(segment) + offset));
}

/// The split ones hold complex numbers: all real parts and then all imaginary ones, by zstd or prediction.
/// A gap stands where frames were lost, and cannot be decoded.
enum class Codec : std::uint8_t { raw, zstd, predicted, modelled, split_c64, split_c128, gap };

/// What follows a frame's header. It does not depend on the frame's place.
struct FrameBody {
  Codec codec = Codec::raw;
  std::uint32_t raw_bytes = 0;
  ByteView bytes;
};

constexpr std::size_t frame_header_bytes = 14;
using FrameHeader = std::array<std::byte, frame_header_bytes>;

/// `checksum` is the crc32c of the body's bytes, with no seed.
FrameHeader frame_header(const FrameBody& body, std::uint32_t checksum, std::uint32_t seed);

/// Chooses a codec for each frame. Keeps scratch memory. For one thread at a time.
class FrameEncoder {
 public:
  FrameEncoder();
  ~FrameEncoder();

  /// The body lies at the start of `out`, or is `raw` itself if no codec makes that shorter. `raw` is not
  /// empty, and may lie at any alignment. `out` is at least as long.
  FrameBody compress(ByteView raw, const FrameHint& hint, Effort effort, ByteSpan out);
  /// Writes a whole frame, and returns its length. `out` has room for raw.size() + frame_overhead_bytes.
  std::size_t encode(ByteView raw, const FrameHint& hint, Effort effort, std::uint32_t seed, ByteSpan out);

 private:
  struct Scratch;
  std::unique_ptr<Scratch> scratch_;
};

struct FrameSizes {
  std::uint32_t stored = 0;
  std::uint32_t raw = 0;
};

/// Checks the frame at the start of `bytes` against its checksum. Throws Corrupt.
FrameSizes check_frame(ByteView bytes, std::uint32_t seed);
/// Checks every frame of a segment's range, which starts and ends on frame boundaries. Throws Corrupt.
void check_frames(ByteView bytes, const SegmentId& segment, std::uint32_t offset);
/// The sizes of the frame at the start of `bytes`, with no look at its checksum. Throws Corrupt.
FrameSizes frame_sizes(ByteView bytes);
/// Decodes the checked frame at the start of `bytes`. `out` has its raw size, at any alignment. Safe on
/// any input and any thread. Throws Corrupt, or Refused for a codec from a newer format.
void decode_frame(ByteView bytes, ByteSpan out);
/// Decodes checked frames that lie end to end, which shows what their checksums cannot: a fault of the
/// encoder. It passes over gaps.
void check_decoding(ByteView bytes);

/// Puts gaps in the place of all but the frames that pass their checksums, so that the whole segment passes.
void fill_gaps(ByteSpan bytes, const SegmentId& segment);
/// Where the gaps among checked frames begin and end.
std::vector<std::pair<std::uint32_t, std::uint32_t>> gaps_in(ByteView bytes);

}  // namespace cairn::format
