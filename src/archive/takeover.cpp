#include "archive/takeover.hpp"

#include <future>

#include "archive/incarnations.hpp"
#include "archive/names.hpp"
#include "archive/reserve.hpp"
#include "archive/verdicts.hpp"
#include "base/threads.hpp"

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
  return settle_recoveries(archive, own, highest, true, patience) <= own;
}

bool check_claims(Archive& archive, Incarnation own, const Patience& patience) {
  const Claims claims = look_for_claims(archive, own, 0, true, patience);
  return !claims.open || refuse_claims(archive, own, claims.highest, patience);
}

Takeover::Takeover(Archive& archive, Incarnation next, const Patience& patience)
    : archive_(archive), next_(next), holder_(highest_incarnation(archive, patience)) {
  // One that wins from now on meets this claim at its first look, before it has acknowledged anything.
  for (Incarnation number = next_ - 1; number > std::max<Incarnation>(holder_, 1); --number) {
    if (has_won(archive_, number, patience)) holder_ = number;
  }
  // The least of a few, since any may have been tried again.
  Millis round_trip = Millis::max();
  for (int sample = 0; sample < 3 && (sample == 0 || must_wait()); ++sample) {
    const Instant begun = Clock::now();
    counter_ = read_counter(archive_, holder_, patience);
    round_trip = std::min(round_trip, std::chrono::floor<Millis>(Clock::now() - begun));
  }
  holder_delay_ = requests_to_refuse * round_trip;
}

void Takeover::refuse(const Patience& patience) const {
  // The holder raises its counter just after it has made a claim void.
  for (const Instant end = after(counter_period);
       Clock::now() < end && sleep_for(check_period, patience.stop);) {
    const std::optional<Counter> latest = latest_counter(archive_, patience);
    if (latest && latest != counter_ && latest->incarnation >= holder_)
      fail(Errc::refused, "{} is serving from this archive, so nothing was replaced", describe(*latest));
  }
  fail(Errc::refused,
       "a cluster on the same archive or another recovery has been active since this one began, so nothing "
       "was replaced");
}

void Takeover::check(const Patience& patience) const {
  if (holder_ > next_ || is_void(archive_, next_, patience)) refuse(patience);
}

void Takeover::win(const Patience& patience) {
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
                                 const std::function<void(const std::optional<Counter>&)>& judge) {
  Instant end = after(takeover_wait);
  auto last = attempt([&] {
    Takeover takeover(archive, next, patience);
    end += takeover.holder_delay();
    while (takeover.must_wait() && Clock::now() < end) {
      takeover.check(patience);
      sleep_for(std::min(check_period, until(end)), patience.stop);
      check_stop(patience.stop);
    }
    std::optional<Counter> counter = latest_counter(archive, patience);
    if (judge) takeover.check(patience), judge(counter);
    takeover.win(patience);
    return counter;
  });
  // This spares the holder a write.
  if (!last.ok()) (void)attempt([&] { return void_recovery(archive, next, {2s}); });
  return std::move(last.value());
}

}  // namespace cairn::archive
