#include "link.hpp"

#include <thread>

#include "base/limits.hpp"

namespace cairn::object_service {
namespace {

constexpr std::uint64_t small_transfer_bytes = 512 * KiB;
constexpr std::uint64_t turns_per_second = 500;
constexpr std::uint64_t largest_turn_bytes = 2 * MiB;
/// How much idle time may be made up for. Without any, each late wake-up would lower the rate for good.
constexpr Millis catch_up = 25ms;

}  // namespace

Instant next_due(Instant due, std::uint64_t bytes, std::uint64_t rate) {
  return std::max<Instant>(due, Clock::now() - catch_up) +
         std::chrono::nanoseconds(bytes * std::nano::den / rate);
}

std::size_t Link::take_turn(std::uint64_t total, std::uint64_t left) {
  const std::uint64_t rate = rate_;
  if (rate == 0) return std::min<std::uint64_t>(left, largest_turn_bytes);
  const std::size_t bytes =
      std::min(left, std::clamp<std::uint64_t>(rate / turns_per_second, 1, largest_turn_bytes));

  Lane& lane = total <= small_transfer_bytes ? small_lane_ : bulk_lane_;
  std::condition_variable my_turn;
  std::unique_lock lock(mutex_);
  lane.push_back(&my_turn);
  my_turn.wait(lock, [&] { return lane.front() == &my_turn; });
  free_at_ = next_due(free_at_, bytes, rate);
  const Instant done_at = free_at_;
  lock.unlock();
  std::this_thread::sleep_until(done_at);
  lock.lock();
  lane.pop_front();
  if (!lane.empty()) lane.front()->notify_one();
  return bytes;
}

}  // namespace cairn::object_service
