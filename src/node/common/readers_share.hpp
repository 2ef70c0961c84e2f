// Holds a node's fetches for readers to their share of the archive, while jobs wait for the drain.
#pragma once

#include <array>
#include <mutex>
#include <set>

#include "base/clock.hpp"
#include "base/ids.hpp"

namespace cairn::node {

/// Small and bulk fetches each have a line, in which a fetch waits until those before it are paid for. So a
/// light reader never waits, and a cell does not wait behind segments. Safe on many threads.
class ReadersShare {
 public:
  struct Place {
    bool small;
    double bytes_before;
  };

  /// See Answer::readers_bytes_per_s and `restarting`.
  void set(std::uint64_t bytes_per_s, std::set<TxnId> restarting, Instant now = Clock::now());
  /// Whether that version's readers are held to the share.
  bool limits(TxnId txn) const;
  /// A fetch that is not limited could wait for the streams of those that are, so for a moment none is.
  void make_way(Instant now = Clock::now());
  Place join(bool small, std::uint64_t bytes, Instant now = Clock::now());
  bool may_start(const Place& place, Instant now = Clock::now());

 private:
  struct Line {
    double asked = 0;
    double paid = 0;

    bool owes() const { return paid < asked; }
  };

  /// Needs the lock.
  void pay(Instant now);

  mutable std::mutex mutex_;
  double bytes_per_s_ = 0;
  std::set<TxnId> restarting_;
  Instant limited_from_;
  Instant limited_until_;
  Instant paid_at_;
  std::array<Line, 2> lines_;
};

}  // namespace cairn::node
