#include "sim/schedule.hpp"

namespace cairn::sim {

void Schedule::after(Process& process, Millis delay, Action action) {
  events_.emplace(now_ + delay, Event{&process, process.life, std::move(action)});
}

bool Schedule::reaches(const Process& from, const Process& to) {
  return &from == &to || (!from.mute && !to.deaf && !to.deaf_to.contains(&from) &&
                          (from.side == to.side || from.side == 0 || to.side == 0));
}

void Schedule::send(const Process& from, Process& to, Action action) {
  if (!to.alive || !reaches(from, to) || random_.percent(weather.lost)) return;
  if (random_.percent(weather.repeated)) after(to, random_.between(0ms, weather.latest), action);
  if (random_.percent(weather.late))
    return after(to, random_.between(0ms, weather.latest), std::move(action));
  const Millis delay = random_.between(1ms, 4ms) + (&from == &to ? 0ms : weather.distance);
  to.inbox_until = std::max({to.inbox_until, to.paused_until + 1ms, now_ + delay});
  after(to, to.inbox_until - now_, std::move(action));
}

void Schedule::run_until(Millis end) {
  while (!events_.empty() && events_.begin()->first <= end) {
    auto next = events_.extract(events_.begin());
    now_ = next.key();
    const Process& process = *next.mapped().process;
    if (!process.alive || process.life != next.mapped().life) continue;
    if (process.paused_until > now_) {
      next.key() = process.paused_until;
      events_.insert(std::move(next));
    } else {
      next.mapped().action();
    }
  }
  now_ = end;
}

}  // namespace cairn::sim
