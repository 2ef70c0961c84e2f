#include "format/frame.hpp"

#include <algorithm>

#include "base/crc32c.hpp"
#include "format/codec/model/modelled.hpp"
#include "format/codec/predicted.hpp"
#include "format/codec/split.hpp"
#include "format/codec/survey.hpp"
#include "format/fixed.hpp"
#include "format/frame_checker.hpp"

namespace cairn::format {
namespace {

constexpr std::uint8_t version = 1;
constexpr std::size_t checksum_bytes = 4;
constexpr std::size_t version_at = 12;
constexpr std::size_t codec_at = 13;
static_assert(frame_header_bytes <= frame_overhead_bytes);

/// The smallest body so far, as the codecs take their turns at one frame.
class Contest {
 public:
  Contest(ByteView raw, ByteSpan out, codec::ZstdEncoder& zstd, ByteSpan trial)
      : raw_(raw), out_(out), zstd_(zstd), trial_(trial), size_(raw.size()) {}

  FrameBody winner() const {
    return {codec_, static_cast<std::uint32_t>(raw_.size()), codec_ == Codec::raw ? raw_ : out_.first(size_)};
  }

  void run(const FrameHint& hint, Effort effort, codec::LastSearch& last) {
    if (effort == Effort::none) return;
    if (hint.gridless || raw_.size() < codec::min_survey_bytes) return try_zstd();
    // zstd is several times slower than prediction, so it must promise a gain.
    const double margin = effort == Effort::best ? 1.03 : 1.25;
    const double entropy = codec::entropy_share(raw_);
    const auto prospect =
        codec::find_grid(raw_, hint, codec::best_isa(), effort == Effort::best ? nullptr : &last);
    // Text and packed structs have rows and columns too, but their short repeats escape the samples.
    constexpr double structured_entropy = 0.7;
    const bool structured = effort == Effort::best && entropy < structured_entropy;
    if (prospect && hint.type == Type::bytes && (structured || entropy * margin < prospect->share)) {
      try_zstd();
      if (prospect->share / 2 < share()) try_prediction(prospect->grid, effort);
      return;
    }
    if (prospect) try_prediction(prospect->grid, effort);
    const double repeated = hint.follows_noise && codec_ == Codec::raw ? 0 : codec::repeated_share(raw_);
    const double promised = codec::zstd_share(entropy, repeated);
    // In a hurry, a frame that is already small is not worth a second pass.
    constexpr double least_hurried_gain = 0.2;
    if (effort == Effort::best ? promised * margin < share() : promised + least_hurried_gain < share())
      try_zstd();
  }

 private:
  double share() const { return static_cast<double>(size_) / static_cast<double>(raw_.size()); }

  // zstd reads its input again for each match. If a put's ghost cells changed meanwhile, that would spoil
  // others.
  void try_zstd() { keep(Codec::zstd, zstd_.encode(Buffer::copy_of(raw_), trial_.first(size_ - 1)), trial_); }

  void try_prediction(const codec::Grid& grid, Effort effort) {
    // In records, one noisy column would set the length of every group.
    const auto packing =
        effort == Effort::best || grid.records ? codec::Packing::singly : codec::Packing::groups;
    const ByteSpan to = codec_ == Codec::raw ? out_ : trial_;
    keep(Codec::predicted, codec::encode_predicted(raw_, grid, packing, zstd_, to.first(size_ - 1)), to);
  }

  void keep(Codec codec, std::optional<std::size_t> size, ByteView body) {
    if (!size) return;
    codec_ = codec;
    size_ = *size;
    if (body.data() != out_.data()) std::memcpy(out_.data(), body.data(), size_);
  }

  ByteView raw_;
  ByteSpan out_;
  codec::ZstdEncoder& zstd_;
  ByteSpan trial_;
  Codec codec_ = Codec::raw;
  std::size_t size_;
};

bool is_possible(const FrameSizes& sizes) {
  return sizes.raw > 0 && sizes.raw <= limits::wide_frame_bytes && sizes.stored > frame_header_bytes &&
         sizes.stored <= sizes.raw + frame_overhead_bytes;
}

bool is_gap(ByteView frame) { return load<Codec>(&frame[codec_at]) == Codec::gap; }

/// The stored length of the frame that starts there and passes its checksum, or 0.
std::uint32_t sound_length(ByteView bytes, std::uint32_t seed) {
  if (bytes.size() <= frame_header_bytes || load<std::uint8_t>(&bytes[version_at]) != version) return 0;
  FrameSizes sizes;
  load_fields(&bytes[checksum_bytes], sizes.stored, sizes.raw);
  const bool sound =
      is_possible(sizes) && sizes.stored <= bytes.size() &&
      crc32c(bytes.first(sizes.stored).subspan(checksum_bytes), seed) == load<std::uint32_t>(bytes.data());
  return sound ? sizes.stored : 0;
}

FrameSizes stated_sizes(ByteView bytes) {
  if (bytes.size() < frame_header_bytes) fail(Errc::corrupt, "a frame's header is cut short");
  FrameSizes sizes;
  load_fields(&bytes[checksum_bytes], sizes.stored, sizes.raw);
  if (!is_possible(sizes)) fail(Errc::corrupt, "a frame's header has impossible sizes");
  return sizes;
}

void decode_split(ByteView body, Type type, ByteSpan out) {
  const auto inner = load<Codec>(body.data());
  if (out.size() > limits::frame_bytes || out.size() % size_of(type) != 0 ||
      (inner != Codec::zstd && inner != Codec::predicted))
    fail(Errc::corrupt, "a frame of complex numbers makes no sense");
  const Buffer parts = Buffer::allocate(out.size());
  inner == Codec::zstd ? codec::decode_zstd(body.subspan(1), parts.span())
                       : codec::decode_predicted(body.subspan(1), parts.span());
  codec::join_parts(parts, type, out);
}

}  // namespace

struct FrameEncoder::Scratch {
  codec::ZstdEncoder zstd;
  codec::LastSearch last_search;
  Buffer trial = Buffer::allocate(limits::frame_bytes);
  std::vector<std::byte> parts;
};

FrameEncoder::FrameEncoder() : scratch_(std::make_unique<Scratch>()) {}
FrameEncoder::~FrameEncoder() = default;

FrameBody FrameEncoder::compress(ByteView raw, const FrameHint& hint, Effort effort, ByteSpan out) {
  require(!raw.empty() && raw.size() <= limits::frame_bytes, "a frame has 1 to frame_bytes raw bytes");
  require(out.size() >= raw.size(), "there is room for a frame's body");
  if (is_complex(hint.type) && effort != Effort::none) {
    FrameHint of_parts = hint;
    of_parts.type = parts_of(hint.type);
    if (raw.size() % size_of(hint.type) != 0) return compress(raw, of_parts, effort, out);
    scratch_->parts.resize(raw.size());
    codec::split_parts(raw, hint.type, scratch_->parts);
    const FrameBody inner = compress(scratch_->parts, of_parts, effort, out);
    const std::size_t size = inner.bytes.size();
    if (size + 1 >= raw.size()) return {Codec::raw, inner.raw_bytes, raw};
    std::memmove(&out[1], out.data(), size);
    store(out.data(), inner.codec);
    return {hint.type == Type::c64 ? Codec::split_c64 : Codec::split_c128, inner.raw_bytes,
            out.first(size + 1)};
  }
  Contest contest(raw, out, scratch_->zstd, scratch_->trial.span());
  contest.run(hint, effort, scratch_->last_search);
  return contest.winner();
}

std::size_t FrameEncoder::encode(ByteView raw, const FrameHint& hint, Effort effort, std::uint32_t seed,
                                 ByteSpan out) {
  require(out.size() >= raw.size() + frame_overhead_bytes, "there is room for a frame");
  const FrameBody body = compress(raw, hint, effort, out.subspan(frame_header_bytes));
  if (body.codec == Codec::raw) std::ranges::copy(raw, &out[frame_header_bytes]);
  const ByteView stored = out.subspan(frame_header_bytes, body.bytes.size());
  std::ranges::copy(frame_header(body, crc32c(stored), seed), out.data());
  return frame_header_bytes + stored.size();
}

FrameHeader frame_header(const FrameBody& body, std::uint32_t checksum, std::uint32_t seed) {
  const auto size = static_cast<std::uint32_t>(body.bytes.size());
  FrameHeader header;
  store_fields(&header[checksum_bytes], static_cast<std::uint32_t>(frame_header_bytes + size), body.raw_bytes,
               version, body.codec);
  store(header.data(),
        crc32c_combine(crc32c(ByteView(header).subspan(checksum_bytes), seed), checksum, size));
  return header;
}

FrameSizes frame_sizes(ByteView bytes) {
  const FrameSizes sizes = stated_sizes(bytes);
  if (sizes.stored > bytes.size()) fail(Errc::corrupt, "a frame is cut short");
  return sizes;
}

FrameSizes check_frame(ByteView bytes, std::uint32_t seed) {
  const FrameSizes sizes = frame_sizes(bytes);
  if (crc32c(bytes.first(sizes.stored).subspan(checksum_bytes), seed) != load<std::uint32_t>(bytes.data())) {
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

void FrameChecker::add(ByteView piece) {
  const auto take = [&](std::size_t end) {
    const ByteView part = piece.first(std::min(piece.size(), end - seen_));
    piece = piece.subspan(part.size());
    seen_ += part.size();
    return part;
  };
  while (!piece.empty()) {
    if (seen_ < frame_header_bytes) {
      header_ += text_of(take(frame_header_bytes));
      if (seen_ < frame_header_bytes) return;
      crc_ = crc32c(bytes_of(header_).subspan(checksum_bytes), frame_seed(segment_, checked_));
    }
    const std::uint32_t stored = stated_sizes(bytes_of(header_)).stored;
    crc_ = crc32c(take(stored), crc_);
    if (seen_ < stored) return;
    if (crc_ != load<std::uint32_t>(bytes_of(header_).data()))
      fail(Errc::corrupt, "a frame fails its checksum");
    checked_ += std::exchange(seen_, 0);
    header_.clear();
  }
}

void decode_frame(ByteView bytes, ByteSpan out) {
  const FrameSizes sizes = frame_sizes(bytes);
  if (sizes.raw != out.size()) {
    fail(Errc::corrupt, "a frame holds {} bytes where {} were expected", sizes.raw, out.size());
  }
  check_version("a frame", load<std::uint8_t>(&bytes[version_at]), version);
  const ByteView body = bytes.first(sizes.stored).subspan(frame_header_bytes);
  switch (load<Codec>(&bytes[codec_at])) {
    case Codec::raw:
      if (body.size() != out.size()) fail(Errc::corrupt, "a frame's sizes disagree");
      std::memcpy(out.data(), body.data(), out.size());
      return;
    case Codec::zstd:
      return codec::decode_zstd(body, out);
    case Codec::predicted:
      if (out.size() > limits::frame_bytes) fail(Errc::corrupt, "a frame is too long for its codec");
      return codec::decode_predicted(body, out);
    case Codec::modelled:
      return codec::decode_modelled(body, out);
    case Codec::split_c64:
      return decode_split(body, Type::c64, out);
    case Codec::split_c128:
      return decode_split(body, Type::c128, out);
    case Codec::gap:
      fail(Errc::corrupt, "a frame was lost with its version");
  }
  fail(Errc::refused, "a frame uses a codec that this Cairn does not know: upgrade it");
}

void check_decoding(ByteView bytes) {
  while (!bytes.empty()) {
    const FrameSizes sizes = frame_sizes(bytes);
    if (!is_gap(bytes)) decode_frame(bytes, Buffer::allocate(sizes.raw).span());
    bytes = bytes.subspan(sizes.stored);
  }
}

// A checksum is bound to its frame's place, so it also shows where the next sound frame starts.
void fill_gaps(ByteSpan bytes, const SegmentId& segment) {
  const auto size = static_cast<std::uint32_t>(bytes.size());
  const auto sound_at = [&](std::uint32_t at) {
    return sound_length(bytes.subspan(at), frame_seed(segment, at));
  };
  for (std::uint32_t at = 0; at < size;) {
    if (const std::uint32_t length = sound_at(at); length > 0) {
      at += length;
      continue;
    }
    std::uint32_t end = at + frame_header_bytes + 1;
    if (end > size) fail(Errc::corrupt, "a segment ends within a frame's header");
    while (end < size && sound_at(end) == 0) ++end;
    while (at < end) {
      const std::uint32_t length = end - at > 2 * limits::frame_bytes ? limits::frame_bytes : end - at;
      const ByteSpan body = bytes.subspan(at + frame_header_bytes, length - frame_header_bytes);
      std::ranges::fill(body, std::byte{0});
      const FrameBody gap{Codec::gap, static_cast<std::uint32_t>(body.size()), body};
      std::ranges::copy(frame_header(gap, crc32c(body), frame_seed(segment, at)), &bytes[at]);
      at += length;
    }
  }
}

std::vector<std::pair<std::uint32_t, std::uint32_t>> gaps_in(ByteView bytes) {
  std::vector<std::pair<std::uint32_t, std::uint32_t>> gaps;
  for (std::uint32_t at = 0; at < bytes.size();) {
    const std::uint32_t end = at + frame_sizes(bytes.subspan(at)).stored;
    if (is_gap(bytes.subspan(at))) gaps.emplace_back(at, end);
    at = end;
  }
  return gaps;
}

}  // namespace cairn::format
