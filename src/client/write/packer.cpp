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
    add_frame({raw, plan_.hint, block_});
    rest = rest.subspan(raw.size());
  }
}

void Packer::share_frame(const Piece& piece) {
  if (piece.bytes.empty()) return;
  auto& [bytes, type, sharers] = shared_;
  bytes.reserve(shared_frame_bytes + own_frame_bytes);
  type = sharers.empty() || type == piece.layout.type ? piece.layout.type : Type::bytes;
  sharers.push_back(
      {block_, static_cast<std::uint32_t>(bytes.size()), static_cast<std::uint32_t>(piece.bytes.size())});
  bytes.insert(bytes.end(), piece.bytes.begin(), piece.bytes.end());
  if (bytes.size() >= shared_frame_bytes) flush_shared();
}

void Packer::flush_shared() {
  if (shared_.sharers.empty()) return;
  Waiting frame{.shared = std::exchange(shared_, {})};
  frame.raw = frame.shared.bytes;
  frame.hint = {frame.shared.type};
  add_frame(std::move(frame));
}

// Frames are stored in the order of these calls, so no shared frame comes between the frames of one block.
void Packer::add_frame(Waiting frame) {
  const std::size_t most = frame.raw.size() + format::frame_overhead_bytes;
  if (waiting_bytes_ + most > context_.crew.helping() * largest_frame) flush_waiting();
  frame.place = std::exchange(waiting_bytes_, waiting_bytes_ + most);
  waiting_.push_back(std::move(frame));
  if (context_.crew.size() == 1) flush_waiting();
}

// A frame's place depends on the lengths of those before it, so each is first encoded elsewhere.
void Packer::flush_waiting() {
  if (waiting_.size() == 1) {
    const Waiting& only = waiting_.front();
    const ByteSpan out = room(only.raw.size());
    accept(only, encoders_.front().encode(only.raw, only.hint, effort(), seed(), out));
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
      accept(one, frames[i].size());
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

void Packer::accept(const Waiting& frame, std::uint32_t stored) {
  const std::size_t number = keys_.add_frame(std::exchange(filled_, filled_ + stored), stored);
  if (frame.shared.sharers.empty()) keys_.extend(frame.block, number, 0, frame.raw.size());
  for (const Sharer& sharer : frame.shared.sharers)
    keys_.extend(sharer.block, number, sharer.skip, sharer.length);
}

void Packer::seal() {
  if (filled_ > 0) keys_.add_segment(segments_.seal(filled_));
  filled_ = 0;
  segment_ = {};
}

const KeyList& Packer::finish() {
  flush_shared();
  flush_waiting();
  seal();
  return keys_;
}

}  // namespace cairn::client
