// What a server notes about its clients, so that those who stall or flood delay only themselves.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <optional>
#include <utility>

#include "base/fair_queue.hpp"
#include "net/tuning.hpp"

namespace cairn::net {

/// Tells a transfer that moves from one that has stopped or only trickles.
class Headway {
 public:
  /// `total` is any count of bytes that only rises.
  void start(Millis now, std::uint64_t total) { *this = {now, total}; }
  /// How long ago it last made a stride.
  Millis stalled(Millis now, std::uint64_t total) {
    if (total - total_ >= tuning::stride_bytes) start(now, total);
    if (std::exchange(latest_total_, total) != total) moved_at_ = now;
    return now - at_;
  }
  /// How long ago `stalled` last found that it had moved at all.
  Millis silent(Millis now) const { return now - moved_at_; }

  Headway() = default;

 private:
  Headway(Millis at, std::uint64_t total) : at_(at), moved_at_(at), total_(total), latest_total_(total) {}

  Millis at_{}, moved_at_{};
  std::uint64_t total_ = 0, latest_total_ = 0;
};

/// The turns that a server's clients have wasted. Safe on many threads.
class Lapses {
 public:
  /// How far one transfer's lapse has been noted.
  struct Noted {
    bool late = false;
    bool frozen = false;
  };

  /// Call it at each tick of a transfer that has wasted its turn, with the time for which it has stopped
  /// beyond what its client's round trips explain.
  void note(Owner client, Millis overdue, Noted& noted);
  /// How many transfers have frozen. Clients freeze together, so whoever has not been heard since the last
  /// may be frozen too.
  std::uint64_t count() const { return count_; }
  /// Whether the client has wasted one lately. Never true of a node.
  bool lagging(Owner client) const;

 private:
  std::atomic<std::uint64_t> count_ = 0;
  mutable std::mutex mutex_;
  std::map<Owner, Instant> lagging_until_;
};

/// Whether a client that waits for a turn is still there to use it.
class Presence {
 public:
  void heard(const Lapses& lapses) {
    seen_lapses_ = lapses.count();
    awaited_ = false;
  }
  /// Whether to nudge it now.
  bool doubt(const Lapses& lapses, Millis now);
  /// For how long a nudge has gone unanswered.
  Millis silence(Millis now) const { return awaited_ ? now - *nudged_at_ : 0ms; }
  bool absent(Millis now) const { return silence(now) >= tuning::tick; }
  bool awaited() const { return awaited_; }

 private:
  std::uint64_t seen_lapses_ = 0;
  std::optional<Millis> nudged_at_;
  bool awaited_ = false;
};

/// Keeps connections from using up the descriptors. An eighth are for those that have proved nothing yet, of
/// which the oldest makes way, and no client gets more than three quarters. Safe on many threads.
class Seats {
 public:
  /// Zero is as many as the process may have.
  explicit Seats(std::size_t descriptors);

  /// For a new connection. `expel` is called on any thread, unless it proves itself or leaves first.
  std::uint64_t enter(std::function<void()> expel);
  /// Throws Unavailable if the client has its share.
  void prove(std::uint64_t ticket, Owner client);
  /// `client` is none unless prove has returned.
  void leave(std::uint64_t ticket, Owner client);

 private:
  const std::size_t descriptors_;
  std::mutex mutex_;
  std::uint64_t last_ticket_ = 0;
  std::map<std::uint64_t, std::function<void()>> strangers_;
  std::map<Owner, std::size_t> proved_;
};

}  // namespace cairn::net
