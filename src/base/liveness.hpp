// Busy is not dead: the one rule for how long a peer may be silent. See docs/internals/membership.md.
#pragma once

#include <algorithm>

#include "base/clock.hpp"

namespace cairn {

/// What is known of a peer besides its messages. A reset is not among them, as it ends every wait at once.
struct Signs {
  Millis lag{0};      ///< How far it, or this node, has lately been behind with its work.
  bool deaf = false;  ///< Its kernel does not acknowledge our bytes.
};

constexpr Millis longest_patience = 30s;

/// How long a peer may be silent, if a prompt one may for `limit`. The kernel of a stopped process
/// acknowledges too, so that earns nothing by itself.
constexpr Millis patience(Millis limit, Signs signs) {
  // An answer passes through several threads, and a lag may grow before the next word of it comes.
  constexpr int lags_per_answer = 8;
  return signs.deaf ? limit : std::max(limit, std::min(lags_per_answer * signs.lag, longest_patience));
}

/// From now on this process keeps track of its lag. Only nodes do.
void measure_lag();
/// The calling thread has got to work that was due then. Only the time counts for which it ran or waited for
/// a core, so a pause or a hung call is no lag.
void note_lag(Instant due);
/// The worst that any thread has noted. It halves every few seconds.
Millis own_lag();

}  // namespace cairn
