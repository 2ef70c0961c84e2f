#include "client/write/put_queue.hpp"

#include <fmt/ranges.h>

#include <cstring>

#include "base/floating_point.hpp"
#include "base/text.hpp"
#include "commit/protocol/validate.hpp"

namespace cairn::client {
namespace {

constexpr std::size_t batch_pieces = 1024;
constexpr std::size_t shared_bytes = 256 * KiB;

using Chunk16 __attribute__((vector_size(16))) = long long;

void store_around_caches(const std::byte* from, std::byte* to) {
  Chunk16 chunk;
  std::memcpy(&chunk, from, sizeof chunk);
#if defined(__clang__)
  __builtin_nontemporal_store(chunk, reinterpret_cast<Chunk16*>(to));
#elif defined(__x86_64__)
  __builtin_ia32_movntdq(reinterpret_cast<Chunk16*>(to), chunk);
#else
  std::memcpy(to, &chunk, sizeof chunk);
#endif
}

/// Writing around the caches spares reading the old bytes first, as memcpy does for much larger copies.
void copy_far(ByteView from, std::byte* to) {
  constexpr std::size_t line_bytes = 64;
  constexpr std::size_t prefetch_bytes = 2 * KiB;
  std::size_t at = std::min(from.size(), -reinterpret_cast<std::uintptr_t>(to) % line_bytes);
  std::copy_n(from.data(), at, to);
  for (; at + prefetch_bytes < from.size(); at += line_bytes) {
    __builtin_prefetch(&from[at + prefetch_bytes]);
    for (std::size_t in = 0; in < line_bytes; in += sizeof(Chunk16))
      store_around_caches(&from[at + in], to + at + in);
  }
  std::copy_n(from.data() + at, from.size() - at, to + at);
  std::atomic_thread_fence(std::memory_order_seq_cst);  // Such stores are otherwise unordered.
}

void copy_out(ByteView from, ByteSpan into) {
  if (into.size() >= least_uncopied_bytes) {
    copy_far(from, into.data());
  } else {
    std::copy_n(from.data(), from.size(), into.data());
  }
}

}  // namespace

PutQueue::PutQueue(Context& context, bool spools, std::stop_token stop)
    : context_(context),
      packs_(spools),
      memory_(context.intake_memory),
      batch_bytes_(context.batch_bytes),
      stop_(std::move(stop)),
      encoders_(packs_ ? context.crew.size() : 0),
      scratch_(Buffer::allocate(packs_ ? context.crew.helping() * limits::frame_bytes : 0)),
      spool_(memory_, batch_bytes_, spools ? context.spool : SpoolConfig{}) {}

void PutQueue::check(std::string_view key, const Layout& layout, std::optional<std::uint64_t> size) {
  commit::check_key(key);
  if (!is_known(layout.type)) fail(Errc::invalid, "the block {} has an unknown element type", quote(key));
  if (layout.shape.size() > limits::dimensions) {
    fail(Errc::invalid, "the block {} has {} dimensions; the limit is {}", quote(key), layout.shape.size(),
         limits::dimensions);
  }
  if (layout.fields.size() > limits::fields_bytes) {
    fail(Errc::invalid, "the fields of the block {} take {} bytes to describe; the limit is {}", quote(key),
         layout.fields.size(), limits::fields_bytes);
  }
  if (!size) return;
  std::uint64_t expected = size_of(layout.type);
  bool overflow = false;
  for (const std::uint64_t extent : layout.shape)
    overflow |= __builtin_mul_overflow(expected, extent, &expected);
  if (layout.shape.empty() ? *size % expected != 0 : overflow || *size != expected) {
    fail(Errc::invalid, "the block {} has {} bytes, which does not fit shape {} with elements of {} bytes",
         quote(key), *size, layout.shape, size_of(layout.type));
  }
}

template <class Fill>
void PutQueue::add_copy(Piece piece, std::size_t total, const Fill& fill) {
  if (!piece.key.empty() && !piece.logged && total < own_frame_bytes)
    return fill(0, room_to_share(piece.key, piece.layout, piece.box, total));
  const std::size_t frame = format::plan_frames(piece.layout).frame_bytes;
  std::size_t done = 0;
  do {
    piece.bytes = room(std::min(total - done, frame));
    fill(done, piece.bytes.span());
    done += piece.bytes.size();
    piece.whole = piece.bytes.size() == total;
    add(std::exchange(piece, {}));
  } while (done < total);
}

ByteSpan PutQueue::room_to_share(std::string_view key, const Layout& layout, bool box, std::size_t bytes) {
  check_stop(stop_);
  if (small_.full()) add_shared();
  if (bytes > 0) charge(bytes);
  return small_.add(key, layout, box, bytes);
}

void PutQueue::add_shared() {
  auto [bytes, sharers] = small_.take();
  open_bytes_ += sharers->keys.size();
  add({.bytes = std::move(bytes), .sharers = std::move(sharers)});
}

void PutQueue::pack(Piece& piece, ByteView raw, bool whole) {
  const FloatingPointModes plain;
  if (!piece.key.empty()) {
    plan_ = format::plan_frames(piece.layout);
    block_frames_ = 0;
  }
  const std::size_t frame = plan_.frame_bytes;
  const bool automatic = context_.options.effort == StoreOptions::Effort::automatic;
  EffortRule& rule = context_.effort_rule;
  std::vector<format::FrameBody> bodies;
  while (!raw.empty()) {
    bodies.resize(std::min<std::size_t>(divide_up(raw.size(), frame), context_.crew.helping()));
    const bool careful =
        links_limit_ && automatic && rule.level_within(rule.sending_per_byte()) != Level::fast;
    const auto effort = !context_.options.compress ? format::Effort::none
                        : careful                  ? format::Effort::best
                                                   : format::Effort::fast;
    const Instant began = Clock::now();
    context_.crew.for_each(bodies.size(), [&](std::size_t i, unsigned member) {
      format::FrameHint hint = plan_.hint;
      hint.follows_noise = (block_frames_ + i) % frames_per_full_look != 0 && !last_shrank_;
      const ByteView part = raw.subspan(i * frame, std::min(frame, raw.size() - i * frame));
      bodies[i] = encoders_[member].compress(part, hint, effort, scratch_.span().subspan(i * frame, frame));
    });
    if (careful)
      rule.packed(Level::careful, std::min(raw.size(), bodies.size() * frame), Clock::now() - began);
    for (const format::FrameBody& body : bodies) {
      piece.bytes = room(body.bytes.size());
      copy_out(body.bytes, piece.bytes.span());
      piece.codec = body.codec;
      piece.raw_bytes = body.raw_bytes;
      raw = raw.subspan(body.raw_bytes);
      piece.whole = std::exchange(whole, false) && raw.empty();
      last_shrank_ = body.codec != format::Codec::raw;
      ++block_frames_;
      add(std::exchange(piece, {}));
    }
  }
}

void PutQueue::copy_dense(Piece piece, ByteView bytes) {
  // Small blocks are compressed together, later.
  const bool starts = !piece.key.empty();
  if (packs_ && (!starts || bytes.size() >= own_frame_bytes)) return pack(piece, bytes, starts);
  add_copy(std::move(piece), bytes.size(),
           [&](std::size_t offset, ByteSpan into) { copy_out(bytes.subspan(offset, into.size()), into); });
}

void PutQueue::copy(std::string_view key, ByteView bytes, const Layout& layout) {
  if (bytes.size() >= own_frame_bytes) return copy_dense({std::string(key), layout}, bytes);
  copy_out(bytes, room_to_share(key, layout, false, bytes.size()));
}

void PutQueue::copy_logged(std::string_view key, ByteView bytes, std::vector<std::uint32_t> bounds) {
  copy_dense({.key = std::string(key), .logged = true, .bounds = std::move(bounds)}, bytes);
}

void PutQueue::copy_cells(Piece piece, const CellMap& cells) {
  if (cells.dense()) return copy_dense(std::move(piece), {cells.memory(), cells.end()});
  if (!packs_ || cells.end() < own_frame_bytes)
    return add_copy(std::move(piece), cells.end(), std::bind_front(&CellMap::gather, &cells));
  if (streamed_.empty()) streamed_ = Buffer::allocate(limits::frame_bytes);
  const std::size_t frame = format::plan_frames(piece.layout).frame_bytes;
  for (std::size_t done = 0; done < cells.end(); done += frame) {
    const ByteSpan part = streamed_.span().first(std::min<std::size_t>(frame, cells.end() - done));
    cells.gather(done, part);
    pack(piece, part, part.size() == cells.end());
  }
}

void PutQueue::borrow(Piece piece, ByteView bytes, const Uint128& digest) {
  check_stop(stop_);
  piece.bytes = Buffer::borrow(bytes);
  piece.lent = digest;
  add(std::move(piece));
}

std::uint64_t PutQueue::stream(Piece piece, const Source& source) {
  const std::size_t frame = format::plan_frames(piece.layout).frame_bytes;
  std::uint64_t total = 0;
  for (;;) {
    if (streamed_.empty()) streamed_ = Buffer::allocate(limits::frame_bytes);
    std::size_t size = 0;
    for (std::size_t got = 1; got > 0 && size < frame; size += got) {
      got = source(streamed_.data() + size, frame - size);
      check_stop(stop_);
    }
    total += size;
    if (size < frame) {
      copy_dense(std::move(piece), streamed_.span().first(size));
      return total;
    }
    if (packs_) {
      pack(piece, streamed_.span().first(size), false);
      continue;
    }
    charge(streamed_.size());
    piece.bytes = std::exchange(streamed_, {}).slice(0, size);
    add(std::exchange(piece, {}));
  }
}

Buffer PutQueue::room(std::size_t bytes) {
  check_stop(stop_);
  if (bytes >= least_uncopied_bytes) {
    charge(round_up(bytes, page_bytes));
    return Buffer::allocate(bytes);
  }
  if (shared_.size() - shared_used_ < bytes) {
    charge(shared_bytes);
    shared_ = Buffer::allocate(shared_bytes);
    shared_used_ = 0;
  }
  return shared_.slice(std::exchange(shared_used_, shared_used_ + bytes), bytes);
}

void PutQueue::charge(std::size_t bytes) {
  if (!open_.memory || charged_ + bytes > batch_bytes_) {
    hand_over();
    const bool waits = memory_.unused() < batch_bytes_;
    const Instant began = Clock::now();
    open_.memory = memory_.take(batch_bytes_, account_, stop_);
    // The packer takes a segment's batches at once, so most batches do not wait even then.
    const std::string obstacle = waits || links_limit_ ? spool_.obstacle() : "";
    links_limit_ = !obstacle.empty();
    if (waits) waits_[obstacle] += Clock::now() - began;
  }
  charged_ += bytes;
}

void PutQueue::add(Piece&& piece) {
  if (!piece.lent && !piece.bytes.empty()) open_.copies.push_back(open_.pieces.size());
  open_bytes_ += piece.bytes.size();
  open_.pieces.push_back(std::move(piece));
  if (open_bytes_ >= batch_bytes_ || open_.pieces.size() >= batch_pieces) hand_over();
}

void PutQueue::hand_over() {
  Batch full = std::exchange(open_, {});
  shared_ = {};
  shared_used_ = charged_ = open_bytes_ = 0;
  if (!full.pieces.empty()) spool_.add(std::move(full));
}

void PutQueue::close() {
  if (!small_.empty()) add_shared();
  hand_over();
  spool_.close();
  // A program may keep the commit's handle for as long as it runs.
  encoders_.clear();
  scratch_ = streamed_ = {};
  small_ = {};
}

Piece unpacked(Piece piece) {
  const format::Codec codec = std::exchange(piece.codec, {}).value_or(format::Codec::raw);
  if (codec == format::Codec::raw) return piece;
  const Buffer frame = Buffer::allocate(format::frame_header_bytes + piece.bytes.size());
  const format::FrameHeader header = format::frame_header({codec, piece.raw_bytes, piece.bytes}, 0, 0);
  std::ranges::copy(piece.bytes.span(), std::ranges::copy(header, frame.data()).out);
  piece.bytes = Buffer::allocate(piece.raw_bytes);
  format::decode_frame(frame, piece.bytes.span());
  return piece;
}

}  // namespace cairn::client
