#include "client/write/packer.hpp"

#include "format/shard.hpp"

namespace cairn::client {
namespace {

// A smaller block compresses too poorly alone.
constexpr std::size_t own_frame_bytes = 4 * KiB;
constexpr std::size_t shared_frame_bytes = 64 * KiB;
constexpr std::size_t largest_frame = limits::frame_bytes + format::frame_overhead_bytes;

}  // namespace

void Packer::add(std::span<const Piece> pieces) {
  for (const Piece& piece : pieces) add_piece(piece);
  flush_waiting();
}

void Packer::add_piece(const Piece& piece) {
  if (!piece.key.empty()) {
    block_ = keys_.add_block(piece.key, piece.layout, piece.box);
    if (piece.whole && piece.bytes.size() < own_frame_bytes) return share_frame(piece);
    plan_ = format::plan_frames(piece.layout);
  }
  for (ByteView rest = piece.bytes; !rest.empty();) {
    const ByteView raw = rest.first(std::min<std::size_t>(rest.size(), plan_.frame_bytes));
    const std::size_t most = raw.size() + format::frame_overhead_bytes;
    if (waiting_bytes_ + most > context_.crew.helping() * largest_frame) flush_waiting();
    waiting_.push_back({block_, raw, plan_.hint, std::exchange(waiting_bytes_, waiting_bytes_ + most)});
    if (context_.crew.size() == 1) flush_waiting();
    rest = rest.subspan(raw.size());
  }
  // No shared frame may come between the frames of one block.
  if (!piece.whole || piece.bytes.size() > plan_.frame_bytes) flush_waiting();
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
void Packer::flush_waiting() {
  if (waiting_.size() == 1) {
    const Waiting& only = waiting_.front();
    keys_.extend(only.block, add_frame(only.raw, only.hint), 0, only.raw.size());
  } else if (!waiting_.empty()) {
    const Buffer scratch = Buffer::allocate(context_.crew.helping() * largest_frame);
    std::vector<ByteView> frames(waiting_.size());
    const format::Effort chosen = effort();
    context_.crew.for_each(frames.size(), [&](std::size_t i, unsigned member) {
      const Waiting& one = waiting_[i];
      const ByteSpan out = scratch.span().subspan(one.place, one.raw.size() + format::frame_overhead_bytes);
      frames[i] = out.first(encoders_[member].encode(one.raw, one.hint, chosen, 0, out));
    });
    for (std::size_t i = 0; i < frames.size(); ++i) {
      const Waiting& one = waiting_[i];
      const ByteSpan out = room(one.raw.size());
      format::move_frame(frames[i], seed(), out);
      keys_.extend(one.block, accept(frames[i].size()), 0, one.raw.size());
    }
  }
  waiting_.clear();
  waiting_bytes_ = 0;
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
