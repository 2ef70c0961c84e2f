// Measures how fast the drain goes while it has work, from the bytes that the nodes say they have sent.
#pragma once

#include <deque>

#include "commit/protocol/messages.hpp"

namespace cairn::commit {

/// Where the drain stands.
struct DrainPace {
  std::uint64_t bytes_per_s = 0;  ///< 0 if it is stalled, or has not been measured in this term.
  std::uint64_t sent_bytes = 0;   ///< How much of the unpersisted versions it has dealt with.
  bool stalled = false;           ///< It has work, but fails or has not moved for a while.

  /// Until the first `stored_bytes` of the unpersisted versions are sent. Empty if there is no telling.
  std::optional<Millis> time_for(std::uint64_t stored_bytes) const;
};

class DrainMeter {
 public:
  /// Takes in a node's counts. They start again when the node does, so a session's first are only a baseline.
  void hear(NodeId node, const NodeFacts& facts, bool new_session);
  /// Idle time does not count towards the rate.
  void pass(Millis elapsed, bool busy);
  /// A version of that size has drained, so its bytes are no longer under way.
  void settle(std::uint64_t stored_bytes) { under_way_ -= std::min(under_way_, stored_bytes); }

  /// Its sent_bytes are those of versions that have not wholly drained.
  DrainPace pace() const;
  /// Whether seven eighths of the first `stored_bytes` under way have been sent.
  bool nearly_sent(std::uint64_t stored_bytes) const { return under_way_ >= stored_bytes / 8 * 7; }
  /// Whether the last few seconds have kept up half of the usual rate.
  bool link_is_full() const;
  /// For how long it has had work, and has not moved.
  Millis standstill() const { return now_.at - moved_; }
  /// Whether uploads have failed after sending bytes, and no others have yet made up for them.
  bool wasteful() const { return undone_ > 0; }

 private:
  struct Sample {
    Millis at{0};
    std::uint64_t sent = 0;
  };

  struct Counts {
    std::uint64_t sent = 0;
    std::uint64_t archived = 0;
  };

  bool stalled() const;

  std::map<NodeId, Counts> counts_;
  std::uint64_t undone_ = 0;  ///< Bytes of failed uploads. Sending as many again is no progress.
  std::uint64_t under_way_ = 0;
  Sample now_;    ///< On a clock that runs only while the drain is busy.
  Sample spell_;  ///< When it last became busy.
  Millis moved_{0};
  bool busy_ = false;
  std::deque<Sample> samples_{Sample{}};
};

}  // namespace cairn::commit
