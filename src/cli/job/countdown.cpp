#include "cli/job/countdown.hpp"

#include "cli/common/output.hpp"

namespace cairn::cli::job {
namespace {

/// For the command to end, and for the buffer to close.
constexpr Millis last_steps = 10s;
constexpr Millis look_period = 1s;
constexpr std::uint32_t versions_measured = 16;
constexpr std::size_t rates_kept = 600;

}  // namespace

Margins margins_for(const Activity& activity, Millis notice, Millis unmeasured) {
  // How long a version has taken to reach the archive covers its wait in line, and the log's round trips.
  Millis stall{0};
  Millis lag{0};
  std::uint64_t largest = 0;
  bool any_persisted = false;
  for (const auto& [run, info] : activity.timeline) {
    if (info.state != State::committed && info.state != State::persisted) continue;
    stall = std::max(stall, info.times.decided - info.times.opened - info.times.room_wait);
    if (info.state == State::persisted) lag = std::max(lag, info.times.persisted - info.times.decided);
    if (info.state == State::committed) lag = std::max(lag, activity.now - info.times.decided);
    any_persisted |= info.state == State::persisted;
    largest = std::max(largest, info.stored_bytes);
  }
  const DrainStatus& drain = activity.drain;
  const auto time_for = [&](std::uint64_t bytes) {
    if (bytes == 0) return 0ms;
    if (drain.bytes_per_s > 0) return Millis(bytes / std::max<std::uint64_t>(drain.bytes_per_s / 1000, 1));
    return lag;
  };
  const Millis backlog = time_for(drain.left_bytes);
  const Millis one_more =
      std::max(stall + time_for(largest), drain.bytes_per_s > 0 || any_persisted ? 0ms : unmeasured);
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

// A shared file system is slow at times, which must not end a command hours early.
std::uint64_t Countdown::usual_rate(std::uint64_t latest) {
  if (latest > 0) rates_.push_back(latest);
  if (rates_.size() > rates_kept) rates_.pop_front();
  std::vector<std::uint64_t> sorted(rates_.begin(), rates_.end());
  std::ranges::sort(sorted);
  return sorted.empty() ? 0 : sorted[(sorted.size() - 1) / 2];
}

void Countdown::run(const std::stop_token& ended) {
  std::optional<Millis> unmeasured;
  Activity activity;
  Instant warn_undue = Clock::now();
  Instant stop_undue = warn_undue;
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
    if (health.ok()) {
      activity = std::move(health.value().health.activity);
      activity.drain.bytes_per_s = usual_rate(activity.drain.bytes_per_s);
    }
    const Margins margins = margins_for(activity, notice_, *unmeasured);
    const Millis left = until(*end_);
    // The sooner a step would come, the longer it must stay due, since neither can be taken back.
    const auto stays_due = [&](Millis margin, Instant& undue) {
      if (left > margin) undue = Clock::now();
      return left <= margin && Clock::now() - undue >= std::min<Millis>(left / 50, 1min);
    };
    warns_ = stays_due(margins.warn, warn_undue) || warns_;
    stops_ = stays_due(margins.stop, stop_undue) || stops_;
    hurries_ = hurries_ || left <= margins.hurry;
  }
}

}  // namespace cairn::cli::job
