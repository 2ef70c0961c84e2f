#include "cli/job/countdown.hpp"

#include "cli/common/output.hpp"

namespace cairn::cli::job {
namespace {

/// For the command to end, and for the buffer to close.
constexpr Millis last_steps = 10s;
constexpr Millis look_period = 1s;
constexpr std::uint32_t versions_measured = 16;

}  // namespace

Margins margins_for(const Activity& activity, Millis notice, Millis unmeasured) {
  // How long a version has taken to reach the archive covers its wait in line, and the log's round trips.
  Millis stall{0};
  Millis lag{0};
  std::uint64_t largest = 0;
  for (const auto& [run, info] : activity.timeline) {
    if (info.state != State::committed && info.state != State::persisted) continue;
    stall = std::max(stall, info.times.decided - info.times.opened - info.times.room_wait);
    if (info.state == State::persisted) lag = std::max({lag, info.times.persisted - info.times.decided, 1ms});
    largest = std::max(largest, info.stored_bytes);
  }
  const DrainStatus& drain = activity.drain;
  const auto time_for = [&](std::uint64_t bytes) {
    if (bytes == 0) return 0ms;
    if (drain.bytes_per_s > 0) return Millis(bytes / std::max<std::uint64_t>(drain.bytes_per_s / 1000, 1));
    return lag > 0ms ? lag : unmeasured;
  };
  const Millis backlog = time_for(drain.left_bytes);
  const Millis one_more = largest == 0 ? unmeasured : stall + time_for(largest);
  const Millis stop = last_steps + backlog * 5 / 4;
  return {.warn = stop + notice + one_more * 3 / 2, .hurry = stop + backlog, .stop = stop};
}

Countdown::Countdown(client::Session& session, const Allocation& allocation, std::optional<Instant> end,
                     Millis notice, const std::stop_token& stop)
    : session_(session),
      allocation_(allocation),
      fixed_(end.has_value()),
      end_(end),
      notice_(notice),
      stop_(stop),
      thread_([this](const std::stop_token& ended) { run(ended); }) {}

// A limit may be changed, but a scheduler must not be asked often.
void Countdown::ask_scheduler() {
  const Instant asked = Clock::now();
  auto left = attempt([this] { return allocation_.time_left(); });
  if (left.ok()) {
    end_ = left.value() ? std::optional(asked + *left.value()) : std::nullopt;
  } else if (!end_ && !std::exchange(told_, true)) {
    tell(fmt::format("the job's time limit is not known, as {}; --time-limit gives it",
                     left.failure().message));
  }
  next_question_ = after(std::clamp<Millis>(end_ ? until(*end_) / 4 : left.ok() ? 5min : 1min, 10s, 5min));
}

void Countdown::run(const std::stop_token& ended) {
  std::optional<Millis> unmeasured;
  Activity activity;
  for (Instant next_look = Clock::now(); !ended.stop_requested(); sleep_for(50ms, ended)) {
    // A signal does not wait for the next look.
    if (Clock::now() < next_look && hurries() == hurries_) continue;
    next_look = after(look_period);
    hurries_ = hurries();
    const client::Patience patience{0ms, ended};
    if (hurries_)
      (void)attempt([&] { return session_.ask(commit::query::WindUp{.hurries = true}, patience); });
    if (!fixed_ && !stop_.stop_requested() && Clock::now() >= next_question_) ask_scheduler();
    if (!end_) continue;
    if (!unmeasured) unmeasured = until(*end_) / 10;
    auto health = attempt([&] {
      return session_.ask(commit::query::Health{{.runs = 0, .timeline = versions_measured}}, patience);
    });
    if (health.ok()) activity = std::move(health.value().health.activity);
    const Margins margins = margins_for(activity, notice_, *unmeasured);
    const Millis left = until(*end_);
    warns_ = warns_ || left <= margins.warn;
    hurries_ = hurries_ || left <= margins.hurry;
    stops_ = stops_ || left <= margins.stop;
  }
}

}  // namespace cairn::cli::job
