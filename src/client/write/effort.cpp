#include "client/write/effort.hpp"

#include <ctime>
#include <numeric>

namespace cairn::client {
namespace {

// So much of a version's last wait is for round trips and syncs, which fewer bytes do not shorten.
constexpr Millis round_trips = 100ms;

}  // namespace

VersionEffort::Moment::Moment() {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  cpu = std::chrono::seconds(used.tv_sec) + std::chrono::nanoseconds(used.tv_nsec);
}

void VersionEffort::set_background(bool in_background) {
  in_background_ = in_background;
  choose();
}

void VersionEffort::packed(Level level, std::uint64_t raw_bytes, const Moment& began) {
  const Moment now;
  const Clock::duration time = now.wall - began.wall;
  // With helpers, it also waits for the last of those.
  const Clock::duration ran = context_.crew.size() > 1 ? time : std::min(time, now.cpu - began.cpu);
  rule_.packed(level, raw_bytes, time, time - ran);
  pass(time);
}

void VersionEffort::opened(Clock::duration wait) {
  segment_open_ = true;
  pass(wait);
}

void VersionEffort::sealed(std::uint64_t raw_bytes, std::uint64_t stored_bytes) {
  segment_open_ = false;
  on_their_way_.push_back(raw_bytes - std::exchange(raw_bytes_, raw_bytes));
  stored_share_ =
      static_cast<double>(stored_bytes) / static_cast<double>(std::max<std::uint64_t>(raw_bytes, 1));
}

void VersionEffort::waited(Clock::duration time) {
  rule_.sent(std::reduce(on_their_way_.begin(), on_their_way_.end()),
             std::max<Clock::duration>(time - round_trips, 0ms));
  on_their_way_.clear();
}

void VersionEffort::pass(Clock::duration time) {
  if (!on_their_way_.empty()) {
    // Another writer's segments count too, as this one's lie behind them.
    const std::size_t unsettled = context_.segment_memory.pieces() - (segment_open_ ? 1 : 0);
    std::uint64_t settled_bytes = 0;
    for (; on_their_way_.size() > unsettled; on_their_way_.pop_front())
      settled_bytes += on_their_way_.front();
    rule_.sent(settled_bytes, time);
  }
  choose();
}

void VersionEffort::choose() {
  using Seconds = EffortRule::Seconds;
  if (const auto fixed = context_.options.effort; fixed != StoreOptions::Effort::automatic) {
    level_ = fixed == StoreOptions::Effort::best ? Level::modelled : Level::fast;
    return;
  }
  const Seconds sending = in_background_ ? Seconds(0) : rule_.sending_per_byte();
  const Seconds draining(drain_bytes_per_s_ ? stored_share_ / std::max(*drain_bytes_per_s_, 1.0) : 0);
  level_ = rule_.level_within(sending, draining);
}

}  // namespace cairn::client
