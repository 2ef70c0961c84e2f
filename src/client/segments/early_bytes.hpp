// Ranges of segments that were asked for before any read wanted them. Nobody knows where their frames start,
// so each frame is checked as it is taken.
#pragma once

#include <list>

#include "client/segments/segment_reader.hpp"

namespace cairn::client {

/// One for all versions of a Store, in bounded memory. Safe on many threads.
class EarlyBytes {
 public:
  class Piece;
  /// Adjacent, and in order.
  using Pieces = std::vector<std::shared_ptr<Piece>>;
  /// Whose they are, and where they come from.
  struct Source {
    const void* owner = nullptr;
    bool evicted = false;
    Millis patience{0};
  };

  EarlyBytes(Session& session, std::size_t capacity) : session_(session), capacity_(capacity) {}

  std::size_t capacity() const { return capacity_; }
  /// Asks for those bytes of the range that it lacks, in place of the oldest. Waits for nothing.
  void fetch(const format::FrameRef& range, const Source& source);
  /// None, unless they have all of the range.
  Pieces covering(const format::FrameRef& range);
  /// Where the last of them ends in its segment.
  static std::uint32_t end_of(const Pieces& pieces);
  /// Waits for whole frames that the pieces cover. Empty after any failure, whose meaning a plain read will
  /// find. A piece goes once as many bytes as it has were taken.
  Buffer take(const Pieces& pieces, const format::FrameRef& frames);
  void forget(const void* owner);

 private:
  using Line = std::list<std::shared_ptr<Piece>>;
  /// A segment, and where a piece ends in it.
  using End = std::pair<format::SegmentRef, std::uint32_t>;

  /// Needs the lock.
  Line::iterator drop(Line::iterator piece);

  Session& session_;
  const std::size_t capacity_;
  std::mutex mutex_;
  std::atomic<std::size_t> bytes_ = 0;
  Line line_;  ///< Oldest first.
  std::map<End, Line::iterator> by_end_;
};

}  // namespace cairn::client
