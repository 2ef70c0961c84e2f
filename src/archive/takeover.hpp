// How an archive changes hands. A successor's reservation is its claim, and the holder, who looks for claims
// every few seconds, makes it void. The successor goes on only when the holder's lease has ended.
#pragma once

#include "archive/counter.hpp"
#include "base/threads.hpp"

namespace cairn::archive {

/// What a holder finds in one round trip.
struct Claims {
  Incarnation highest = 0;  ///< Of the reservations above its own incarnation, or 0.
  bool open = false;        ///< Some may not be void. Otherwise no successor can win within takeover_wait.
};

/// `settled` is the highest up to which the holder has made them void. `side_by_side` takes threads, of which
/// a file system that hangs would keep each.
Claims look_for_claims(Archive& archive, Incarnation own, Incarnation settled, bool side_by_side,
                       const Patience& patience);
/// Makes every claim void, of which `highest` is one. Returns false if a successor has won.
bool refuse_claims(Archive& archive, Incarnation own, Incarnation highest, const Patience& patience);
/// Both, for a holder whose catalog does not serve yet.
bool check_claims(Archive& archive, Incarnation own, const Patience& patience);

/// A test gives its own.
struct Timer {
  std::function<Instant()> now = Clock::now;
  std::function<bool(Millis, const std::stop_token&)> sleep = sleep_for;
};

/// The successor's side. Of two that overlap, at most one wins.
class Takeover {
 public:
  /// The caller has reserved `next`.
  Takeover(Archive& archive, Incarnation next, const Patience& patience, Timer timer = {});

  /// Whether a holder may have a lease, so that the caller must `wait` before it may `win`.
  bool must_wait() const { return holder_ != 0 && !(counter_ && counter_->released); }
  /// The holder's, as of the claim.
  const std::optional<Counter>& counter() const { return counter_; }
  /// Returns when the archive has answered throughout `least`, and for the requests that a live holder needs
  /// to object. Throws Refused, with the holder's name, once the claim is void.
  void wait(Millis least, const Patience& patience) const;
  /// Throws likewise, unless the verdict is now "won".
  void win(const Patience& patience) const;

 private:
  [[noreturn]] void refuse(const Patience& patience) const;

  Archive& archive_;
  const Incarnation next_;
  const Timer timer_;
  Incarnation holder_ = 0;  ///< The last to win or to enter the log, as of the claim.
  std::optional<Counter> counter_;
};

using Judge = std::function<void(const std::optional<Counter>&)>;

/// All of that, for one who has no old catalog to wait for. `judge` sees the last holder's counter once that
/// can acknowledge nothing more, and may throw to leave the archive as it is. Returns that counter.
std::optional<Counter> take_over(Archive& archive, Incarnation next, const Patience& patience,
                                 const Judge& judge = {}, const Timer& timer = {});

}  // namespace cairn::archive
