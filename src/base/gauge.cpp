#include "base/gauge.hpp"

#include "base/clock.hpp"

namespace cairn {
namespace {

std::uint32_t clock_us() { return static_cast<std::uint32_t>(Clock::now().time_since_epoch() / 1us); }

}  // namespace

Gauge& Gauge::of(Way way) {
  static constinit std::array<Gauge, all_ways.size()> gauges;
  return gauges.at(static_cast<std::size_t>(way));
}

void Gauge::count(int change) {
  for (State seen = state_;;) {
    State next{seen.transfers + change, seen.busy_us};
    if (seen.transfers == 0) next.busy_us -= clock_us();
    if (next.transfers == 0) next.busy_us += clock_us();
    if (state_.compare_exchange_weak(seen, next)) return;
  }
}

Gauge::Reading Gauge::read() const {
  const State state = state_;
  return {bytes_, state.busy_us + (state.transfers > 0 ? clock_us() : 0), state.transfers};
}

}  // namespace cairn
