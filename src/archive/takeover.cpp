#include "archive/takeover.hpp"

#include <future>

#include "archive/incarnations.hpp"
#include "archive/names.hpp"
#include "archive/reserve.hpp"
#include "archive/verdicts.hpp"

namespace cairn::archive {
namespace {

constexpr Millis check_period = 250ms;
constexpr int requests_to_refuse = 24;

}  // namespace

Claims look_for_claims(Archive& archive, Incarnation own, Incarnation settled, bool side_by_side,
                       const Patience& patience) {
  const auto launch = side_by_side ? std::launch::async | std::launch::deferred : std::launch::deferred;
  const Incarnation first = std::max(own, settled) + 1;
  // A listing may omit objects, and a number may have been skipped or purged.
  auto named = std::async(launch, [&] { return archive.get(reservation_name(first), patience).has_value(); });
  // A purge frees the numbers again.
  auto stays = std::async(launch, [&] { return settled > own && is_void(archive, settled, patience); });
  Incarnation highest = 0;
  for (const std::string& name : archive.list_after(incarnations_prefix, reservation_name(own), patience))
    highest = std::max(highest, static_cast<Incarnation>(number_after(incarnations_prefix, name)));
  if (named.get()) highest = std::max(highest, first);
  if (stays.get() && highest <= settled) return {settled, false};
  return highest > own ? Claims{highest, true} : Claims{};
}

bool refuse_claims(Archive& archive, Incarnation own, Incarnation highest, const Patience& patience) {
  Incarnation last = 0;
  // The successor may spend the reserve too.
  write_with_reserve(archive, patience,
                     [&] { last = settle_recoveries(archive, own, highest, true, patience); });
  return last <= own;
}

bool check_claims(Archive& archive, Incarnation own, const Patience& patience) {
  const Claims claims = look_for_claims(archive, own, 0, true, patience);
  return !claims.open || refuse_claims(archive, own, claims.highest, patience);
}

Takeover::Takeover(Archive& archive, Incarnation next, const Patience& patience, Timer timer)
    : archive_(archive),
      next_(next),
      timer_(std::move(timer)),
      holder_(highest_incarnation(archive, patience)) {
  // One that wins from now on meets this claim at its first look, before it has acknowledged anything.
  for (Incarnation number = next_ - 1; number > std::max<Incarnation>(holder_, 1); --number) {
    if (has_won(archive_, number, patience)) holder_ = number;
  }
  counter_ = read_counter(archive_, holder_, patience);
}

void Takeover::refuse(const Patience& patience) const {
  // The holder raises its counter just after it has made a claim void.
  for (const Instant end = timer_.now() + counter_period;
       timer_.now() < end && timer_.sleep(check_period, patience.stop);) {
    const std::optional<Counter> latest = latest_counter(archive_, patience);
    if (latest && latest != counter_ && latest->incarnation >= holder_)
      fail(Errc::refused, "{} is serving from this archive, so nothing was replaced", describe(*latest));
  }
  fail(Errc::refused,
       "a cluster on the same archive or another recovery has been active since this one began, so nothing "
       "was replaced");
}

void Takeover::wait(Millis least, const Patience& patience) const {
  // The least so far, since any request may have been tried again.
  Instant::duration round_trip = usual_patience;
  Instant answered;
  for (std::optional<Instant> since;;) {
    const Instant asked = timer_.now();
    if (holder_ > next_ || is_void(archive_, next_, patience)) refuse(patience);
    const Instant before = std::exchange(answered, timer_.now());
    // A holder cannot object in an outage, and a site's serves through it. A pause may have hidden one.
    if (!since || answered - before > counter_period + 2 * round_trip) since = answered;
    round_trip = std::min(round_trip, answered - asked);
    if (answered >= *since + least + requests_to_refuse * round_trip) return;
    timer_.sleep(check_period, patience.stop);
    check_stop(patience.stop);
  }
}

void Takeover::win(const Patience& patience) const {
  bool won = false;
  write_with_reserve(archive_, patience, [&] {
    // So of two successors, either the earlier cannot win, or the later sees that it has.
    won = holder_ < next_;
    for (Incarnation rival = next_ - 1; won && rival > std::max<Incarnation>(holder_, 1); --rival)
      won = void_recovery(archive_, rival, patience);
    won = won && win_verdict(archive_, next_, patience);
  });
  if (!won) refuse(patience);
}

std::optional<Counter> take_over(Archive& archive, Incarnation next, const Patience& patience,
                                 const Judge& judge, const Timer& timer) {
  auto last = attempt([&] {
    const Takeover takeover(archive, next, patience, timer);
    if (takeover.must_wait()) takeover.wait(takeover_wait, patience);
    std::optional<Counter> counter = latest_counter(archive, patience);
    if (judge) judge(counter);
    takeover.win(patience);
    return counter;
  });
  // This spares the holder a write.
  if (!last.ok()) (void)attempt([&] { return void_recovery(archive, next, {2s}); });
  return std::move(last.value());
}

}  // namespace cairn::archive
