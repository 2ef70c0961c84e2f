#include "client/packer.hpp"

#include "format/shard.hpp"

namespace cairn::client {
namespace {

// A smaller block compresses too poorly alone.
constexpr std::size_t own_frame_bytes = 4 * KiB;
constexpr std::size_t shared_frame_bytes = 64 * KiB;
constexpr std::size_t largest_frame = limits::frame_bytes + format::frame_overhead_bytes;

}  // namespace

void Packer::add(const Piece& piece) {
  if (!piece.key.empty()) {
    block_ = keys_.add_block(piece.key, piece.layout, piece.box);
    if (piece.whole && piece.bytes.size() < own_frame_bytes) return share_frame(piece);
    plan_ = format::plan_frames(piece.layout);
  }
  for (ByteView rest = piece.bytes; !rest.empty();) {
    const ByteView raw = rest.first(std::min(rest.size(), context_.crew.helping() * plan_.frame_bytes));
    if (raw.size() <= plan_.frame_bytes) {
      keys_.extend(block_, add_frame(raw, plan_.hint), 0, raw.size());
    } else {
      add_frames(raw);
    }
    rest = rest.subspan(raw.size());
  }
}

void Packer::share_frame(const Piece& piece) {
  if (piece.bytes.empty()) return;
  shared_type_ = sharers_.empty() || shared_type_ == piece.layout.type ? piece.layout.type : Type::bytes;
  sharers_.push_back(
      {block_, static_cast<std::uint32_t>(shared_.size()), static_cast<std::uint32_t>(piece.bytes.size())});
  shared_.insert(shared_.end(), piece.bytes.begin(), piece.bytes.end());
  if (shared_.size() >= shared_frame_bytes) flush_shared();
}

void Packer::flush_shared() {
  if (sharers_.empty()) return;
  const std::size_t frame = add_frame(shared_, {shared_type_});
  for (const Sharer& sharer : sharers_) keys_.extend(sharer.block, frame, sharer.skip, sharer.length);
  sharers_.clear();
  shared_.clear();
}

std::size_t Packer::add_frame(ByteView raw, const format::FrameHint& hint) {
  const ByteSpan out = room(raw.size());
  return accept(encoders_.front().encode(raw, hint, effort(), seed(), out));
}

// A frame's place depends on the lengths of those before it, so each is first encoded elsewhere.
void Packer::add_frames(ByteView bytes) {
  const auto raw = [&](std::size_t frame) {
    const ByteView rest = bytes.subspan(frame * plan_.frame_bytes);
    return rest.first(std::min<std::size_t>(rest.size(), plan_.frame_bytes));
  };
  std::vector<Buffer> frames(divide_up(bytes.size(), plan_.frame_bytes));
  context_.crew.for_each(frames.size(), [&](std::size_t frame, unsigned member) {
    const Buffer out = Buffer::allocate(largest_frame);
    frames[frame] = out.slice(0, encoders_[member].encode(raw(frame), plan_.hint, effort(), 0, out.span()));
  });
  for (std::size_t frame = 0; frame < frames.size(); ++frame) {
    const ByteSpan out = room(raw(frame).size());
    format::move_frame(frames[frame], seed(), out);
    keys_.extend(block_, accept(frames[frame].size()), 0, raw(frame).size());
  }
}

// A backlog means that the links or disks are the limit, so there is time to compress harder. If the CPU
// becomes the limit, the backlog shrinks again, well before they fall idle.
format::Effort Packer::effort() const {
  if (!context_.options.compress) return format::Effort::none;
  return context_.segment_memory.more_than_half_used() ? format::Effort::best : format::Effort::fast;
}

ByteSpan Packer::room(std::size_t raw_bytes) {
  if (filled_ + raw_bytes + format::frame_overhead_bytes > segment_.size()) {
    seal();
    const std::size_t striped = segments_.data_shards() * (context_.shard_bytes - format::shard_header_bytes);
    segment_ = segments_.open(std::max(striped, 2 * largest_frame));
  }
  return segment_.subspan(filled_);
}

std::size_t Packer::accept(std::uint32_t stored) {
  return keys_.add_frame(std::exchange(filled_, filled_ + stored), stored);
}

void Packer::seal() {
  if (filled_ > 0) keys_.add_segment(segments_.seal(filled_));
  filled_ = 0;
  segment_ = {};
}

const KeyList& Packer::finish() {
  flush_shared();
  seal();
  return keys_;
}

}  // namespace cairn::client
