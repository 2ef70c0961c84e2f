#include "base/lived_time.hpp"

namespace cairn {
namespace {

// Less is within the margin of any lease.
constexpr Millis least_jump = 500ms;
// So a clock that races ends no more than some leases.
constexpr Millis between_jumps = 4s;
constexpr Millis latest_possible = std::chrono::years(10'000);

}  // namespace

LivedTime::Clocks LivedTime::Clocks::now() {
  timespec boot{};
  ::clock_gettime(CLOCK_BOOTTIME, &boot);
  return {std::chrono::seconds(boot.tv_sec) + Millis(boot.tv_nsec / 1'000'000), date_now()};
}

Millis LivedTime::read(Clocks now) {
  const Millis passed = now.boot - last_.boot;
  const Millis dated = now.date - last_.date;
  lived_ += dated >= passed + least_jump ? dated : passed;
  latest_date_ = std::max(latest_date_ + passed, now.date);
  last_ = now;
  return lived_;
}

void LivedTime::hear(Millis date, Clocks now) {
  read(now);
  date = std::min(date, latest_possible);
  if (date < latest_date_ + least_jump || last_.boot < next_jump_) return;
  lived_ += date - latest_date_;
  latest_date_ = date;
  next_jump_ = last_.boot + between_jumps;
}

}  // namespace cairn
