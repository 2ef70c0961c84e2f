#include "client/packer.hpp"

#include "format/shard.hpp"

namespace cairn::client {
namespace {

// A smaller block compresses too poorly alone.
constexpr std::size_t own_frame_bytes = 4 * KiB;
constexpr std::size_t shared_frame_bytes = 64 * KiB;

}  // namespace

void Packer::add(const Piece& piece) {
  if (!piece.key.empty()) {
    block_ = keys_.add_block(piece.key, piece.layout);
    if (piece.whole && piece.bytes.size() < own_frame_bytes) return share_frame(piece);
    plan_ = format::plan_frames(piece.layout);
  }
  for (ByteView rest = piece.bytes; !rest.empty();) {
    const ByteView raw = rest.first(std::min<std::size_t>(rest.size(), plan_.frame_bytes));
    keys_.extend(block_, add_frame(raw, plan_.hint), 0, raw.size());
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
  constexpr std::size_t largest_frame = limits::frame_bytes + format::frame_overhead_bytes;
  if (filled_ + raw.size() + format::frame_overhead_bytes > segment_.size()) {
    seal();
    const std::size_t striped = segments_.data_shards() * (shard_bytes_ - format::shard_header_bytes);
    segment_ = segments_.open(std::max(striped, 2 * largest_frame));
  }
  // A backlog means that the links or disks are the limit, so there is time to compress harder. If the CPU
  // becomes the limit, the backlog shrinks again, well before they fall idle.
  using format::Effort;
  const Effort effort = !compress_                      ? Effort::none
                        : memory_.more_than_half_used() ? Effort::best
                                                        : Effort::fast;
  const std::uint32_t seed = format::frame_seed(segments_.open_id(), filled_);
  const std::uint32_t stored = encoder_.encode(raw, hint, effort, seed, segment_.subspan(filled_));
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
