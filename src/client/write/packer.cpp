#include "client/write/packer.hpp"

#include "format/shard.hpp"

namespace cairn::client {
namespace {

// A smaller block compresses too poorly alone.
constexpr std::size_t own_frame_bytes = 4 * KiB;
constexpr std::size_t shared_frame_bytes = 64 * KiB;
constexpr std::size_t largest_frame = limits::frame_bytes + format::frame_overhead_bytes;
// In a block that will not shrink, the look for repeats costs as much as the checksum. So it skips frames.
constexpr std::size_t frames_per_full_look = 8;

}  // namespace

Packer::Packer(Context& context, SegmentWriter& segments, std::shared_ptr<void> reading)
    : context_(context),
      segments_(segments),
      reading_(std::move(reading)),
      encoders_(context.crew.size()),
      scratch_(Buffer::allocate(context.crew.helping() * limits::frame_bytes)) {}

void Packer::add(std::span<const Piece> pieces) {
  for (const Piece& piece : pieces) add_piece(piece);
  flush_waiting();
}

void Packer::add_piece(const Piece& piece) {
  if (!piece.key.empty()) {
    block_ = keys_.add_block(piece.key, piece.layout, piece.box);
    if (piece.whole && piece.bytes.size() < own_frame_bytes) return share_frame(piece);
    plan_ = format::plan_frames(piece.layout);
    block_frames_ = 0;
  }
  for (std::size_t at = 0; at < piece.bytes.size(); at += plan_.frame_bytes) {
    plan_.hint.follows_noise = block_frames_++ % frames_per_full_look != 0 && !last_shrank_;
    const std::size_t size = std::min<std::size_t>(piece.bytes.size() - at, plan_.frame_bytes);
    add_frame({piece.bytes.slice(at, size), plan_.hint, block_});
  }
}

void Packer::share_frame(const Piece& piece) {
  if (piece.bytes.empty()) return;
  auto& [bytes, type, sharers] = shared_;
  bytes.reserve(shared_frame_bytes + own_frame_bytes);
  type = sharers.empty() || type == piece.layout.type ? piece.layout.type : Type::bytes;
  sharers.push_back(
      {block_, static_cast<std::uint32_t>(bytes.size()), static_cast<std::uint32_t>(piece.bytes.size())});
  bytes.insert(bytes.end(), piece.bytes.data(), piece.bytes.data() + piece.bytes.size());
  if (bytes.size() >= shared_frame_bytes) flush_shared();
}

void Packer::flush_shared() {
  if (shared_.sharers.empty()) return;
  Waiting frame{.shared = std::exchange(shared_, {})};
  frame.raw = Buffer::borrow(frame.shared.bytes);
  frame.hint = {held_as(frame.shared.type)};
  add_frame(std::move(frame));
}

// Frames are stored in the order of these calls, so no shared frame comes between the frames of one block.
void Packer::add_frame(Waiting frame) {
  if (waiting_bytes_ + frame.raw.size() > scratch_.size()) flush_waiting();
  frame.place = std::exchange(waiting_bytes_, waiting_bytes_ + frame.raw.size());
  waiting_.push_back(std::move(frame));
  if (context_.crew.size() == 1) flush_waiting();
}

void Packer::flush_waiting() {
  if (waiting_.empty()) return;
  const auto effort = context_.options.compress ? context_.effort_budget.effort() : format::Effort::none;
  const Instant began = Clock::now();
  context_.crew.for_each(waiting_.size(), [&](std::size_t i, unsigned member) {
    Waiting& frame = waiting_[i];
    frame.body = encoders_[member].compress(frame.raw, frame.hint, effort,
                                            scratch_.span().subspan(frame.place, frame.raw.size()));
  });
  context_.effort_budget.compressed(Clock::now() - began);
  for (const Waiting& frame : waiting_) store(frame);
  waiting_.clear();
  waiting_bytes_ = 0;
}

void Packer::store(const Waiting& frame) {
  const std::uint32_t stored = format::frame_header_bytes + frame.body.bytes.size();
  if (segment_ != nullptr && segment_->size() + stored > capacity_) seal();
  if (segment_ == nullptr) {
    const std::size_t striped = segments_.data_shards() * (context_.shard_bytes - format::shard_header_bytes);
    capacity_ = std::max(striped, 2 * largest_frame);
    const Instant began = Clock::now();
    segment_ = &segments_.open(capacity_);
    context_.effort_budget.waited(Clock::now() - began);
  }
  const std::size_t number = keys_.add_frame(segment_->size(), stored);
  last_shrank_ = frame.body.codec != format::Codec::raw;
  if (last_shrank_ || frame.raw.size() < least_uncopied_bytes || !frame.shared.sharers.empty()) {
    segment_->add_copy(frame.body);
  } else {
    segment_->add_raw(frame.raw.holding(reading_));
  }
  if (frame.shared.sharers.empty()) keys_.extend(frame.block, number, 0, frame.raw.size());
  for (const Sharer& sharer : frame.shared.sharers)
    keys_.extend(sharer.block, number, sharer.skip, sharer.length);
}

void Packer::seal() {
  if (std::exchange(segment_, nullptr) != nullptr) keys_.add_segment(segments_.seal());
}

KeyList& Packer::finish() {
  flush_shared();
  flush_waiting();
  seal();
  return keys_;
}

}  // namespace cairn::client
