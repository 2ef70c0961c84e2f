// The bodies that a node has received and not yet stored. A writer can take a shard elsewhere until its turn,
// but not after it. So a node that asked for more than it can soon store would hold up every one of those
// stripes. A short line costs a disk some of its rate, so it is shortest while writers go around this node.
// See journal/detours.md.
#pragma once

#include <map>
#include <optional>

#include "net/tuning.hpp"

namespace cairn::net {

/// It has no I/O and no clock.
class Backlog {
 public:
  using Ticket = std::uint64_t;
  /// What became of an offer that could have gone elsewhere.
  enum class Fate : std::uint8_t { came, passed, came_in_vain };

  void note(Fate fate);
  Ticket add(std::size_t bytes, Instant now);
  void remove(Ticket ticket, Instant now);
  /// Whether further bodies should wait. Those that stand still, as on a hung disk, cease to count.
  bool full(Instant now);

 private:
  using Seconds = std::chrono::duration<double>;

  struct Body {
    std::size_t bytes;
    Instant came;
    bool telling;  ///< It came to a line near the limit, and so shows what that does.
  };
  /// The bodies that lead to one change.
  struct Round {
    Instant began;
    std::size_t bodies = 0;
    Seconds shortest = Seconds::max();
    Seconds waited{0};
  };

  Seconds allowed() const;
  double limit() const { return bytes_per_s_ * allowed().count(); }
  void set_rate(double bytes_per_s, Instant now);
  void end_round(Instant now);

  std::map<Ticket, Body> bodies_;
  Ticket last_ticket_ = 0;
  std::size_t bytes_ = 0;
  double bytes_per_s_ = tuning::first_backlog_bytes_per_s;
  std::optional<Seconds> least_wait_;  ///< Of any body so far.
  Seconds passing_cost_{0};            ///< A wait that a shorter line has lately failed to shorten.
  std::optional<double> rate_before_;  ///< When the line began to shrink.
  Round round_;
  double gone_around_ = 0;  ///< The part of the latest offers that others have stored.
};

}  // namespace cairn::net
