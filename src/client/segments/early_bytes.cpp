#include "client/segments/early_bytes.hpp"

#include "client/segments/parts_fetch.hpp"
#include "format/frame.hpp"

namespace cairn::client {
namespace {

// The reader can start on one piece while the next are on their way.
constexpr std::uint32_t longest_piece_bytes = 1 * MiB;
// So a short loop needs no connections for bulk reads.
constexpr std::uint32_t small_piece_bytes = 128 * KiB;

}  // namespace

class EarlyBytes::Piece {
 public:
  Piece(Session& session, const format::FrameRef& place, const Source& source)
      : range(place), owner(source.owner), due_(after(source.patience / 4)) {
    Links& links = session.links;
    const Priority priority = range.length <= small_piece_bytes ? Priority::small_read : Priority::checkpoint;
    if (session.archive) {
      reply_ = session.archive->start_unchecked(range, source.patience);
    } else if (source.evicted) {
      node_ = stager_of(links, range.segment.id);
      reply_ = links.start(node_, lane_for(priority),
                           protocol::ReadArchived{range, true, source.patience, false, priority, true});
    } else {
      shards_.emplace(links, range, FetchOptions{priority});
    }
  }

  std::uint32_t end() const { return range.offset + range.length; }

  /// Empty if they cannot be had.
  Buffer bytes(Session& session) {
    if (!claimed_.test_and_set()) {
      Result<Buffer> got = attempt([&] { return receive(session); });
      shards_.reset();
      promise_.set_value(got.ok() && got.value().size() == range.length ? got.value() : Buffer());
    }
    // A signal handler may be waiting for its own thread.
    return ready_within(bytes_, until(due_)) ? bytes_.get() : Buffer();
  }

  const format::FrameRef range;
  const void* const owner;
  std::atomic<std::size_t> taken = 0;

 private:
  Buffer receive(Session& session) {
    if (shards_) return shards_->finish().value();
    if (!session.archive) return reply_or_nothing(session.links, node_, reply_, due_);
    return ready_within(reply_, until(due_)) ? reply_.get().value() : Buffer();
  }

  const Instant due_;
  std::optional<ShardFetch> shards_;
  NodeId node_ = 0;
  std::future<Result<Buffer>> reply_;
  std::atomic_flag claimed_;
  std::promise<Buffer> promise_;
  const std::shared_future<Buffer> bytes_ = promise_.get_future();
};

void EarlyBytes::fetch(const format::FrameRef& range, const Source& source) {
  const std::lock_guard lock(mutex_);
  for (std::uint32_t at = range.offset, end = at + range.length; at < end;) {
    std::uint32_t stop = end;
    const auto next = by_end_.upper_bound({range.segment, at});
    if (next != by_end_.end() && next->first.first == range.segment)
      stop = std::min(stop, (*next->second)->range.offset);
    if (stop <= at) {
      at = next->first.second;
      continue;
    }
    const format::FrameRef place{range.segment, at, std::min(stop - at, longest_piece_bytes)};
    while (!line_.empty() && bytes_ + place.length > capacity_) drop(line_.begin());
    line_.push_back(std::make_shared<Piece>(session_, place, source));
    bytes_ += place.length;
    at += place.length;
    by_end_.emplace(End{range.segment, at}, std::prev(line_.end()));
  }
}

EarlyBytes::Pieces EarlyBytes::covering(const format::FrameRef& range) {
  if (bytes_ == 0) return {};
  Pieces pieces;
  const std::lock_guard lock(mutex_);
  auto next = by_end_.upper_bound({range.segment, range.offset});
  for (std::uint32_t at = range.offset; at < range.offset + range.length; at = next++->first.second) {
    if (next == by_end_.end() || next->first.first != range.segment || (*next->second)->range.offset > at)
      return {};
    pieces.push_back(*next->second);
  }
  return pieces;
}

std::uint32_t EarlyBytes::end_of(const Pieces& pieces) { return pieces.back()->end(); }

Buffer EarlyBytes::take(const Pieces& pieces, const format::FrameRef& frames) {
  Buffer joined = pieces.size() > 1 ? Buffer::allocate(frames.length) : Buffer();
  for (const auto& piece : pieces) {
    const Buffer bytes = piece->bytes(session_);
    if (bytes.empty()) return {};
    const std::uint32_t begin = std::max(frames.offset, piece->range.offset);
    const std::uint32_t end = std::min(frames.offset + frames.length, piece->end());
    const Buffer part = bytes.slice(begin - piece->range.offset, end - begin);
    if (pieces.size() > 1) {
      std::copy_n(part.data(), part.size(), joined.data() + (begin - frames.offset));
    } else {
      joined = part;
    }
    piece->taken += part.size();
    if (piece->taken < bytes.size()) continue;
    const std::lock_guard lock(mutex_);
    const auto held = by_end_.find({frames.segment, piece->end()});
    if (held != by_end_.end() && *held->second == piece) drop(held->second);
  }
  const auto checked = attempt([&] { format::check_frames(joined, frames.segment.id, frames.offset); });
  return checked.ok() ? joined : Buffer();
}

void EarlyBytes::forget(const void* owner) {
  const std::lock_guard lock(mutex_);
  for (auto piece = line_.begin(); piece != line_.end();)
    piece = (*piece)->owner == owner ? drop(piece) : std::next(piece);
}

EarlyBytes::Line::iterator EarlyBytes::drop(Line::iterator piece) {
  bytes_ -= (*piece)->range.length;
  by_end_.erase({(*piece)->range.segment, (*piece)->end()});
  return line_.erase(piece);
}

}  // namespace cairn::client
