#include "base/liveness.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cmath>
#include <cstdlib>
#include <utility>

#include "base/file.hpp"

namespace cairn {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Seconds half_life = 5s;
constexpr Millis least_noted = 30ms;
constexpr Millis longest_unread = 1s;

std::atomic<bool> measuring = false;
/// When the lag will have fallen to a millisecond.
std::atomic<Instant> fades{};

/// For how long this thread has run or been ready to. A control group's limit counts as a wait for a core.
std::chrono::nanoseconds demand() {
  thread_local const Descriptor counts(::open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
  std::array<char, 96> text{};
  if (::pread(counts.get(), text.data(), text.size() - 1, 0) <= 0) return {};
  char* rest = nullptr;
  const std::int64_t ran = std::strtoll(text.data(), &rest, 10);
  const std::int64_t waited = std::strtoll(rest, nullptr, 10);
  return std::chrono::nanoseconds(ran + waited);
}

}  // namespace

void measure_lag() { measuring = true; }

void note_lag(Instant due) {
  if (!measuring) return;
  thread_local std::chrono::nanoseconds demanded{};
  thread_local Instant noted;
  thread_local Instant read;
  const Instant now = Clock::now();
  const Instant before = std::exchange(noted, now);
  // A thread that is called on seldom has little demand in between, and must not pay for reading it.
  if (now - due < least_noted && now - read < (now - before < 5ms ? 2 * least_noted : longest_unread)) return;
  read = now;
  const auto total = demand();
  const Seconds lag = std::min<Seconds>(now - due, total - std::exchange(demanded, total));
  if (lag < least_noted) return;
  const Instant end = now + std::chrono::floor<Millis>(half_life * std::log2(lag / 1ms));
  for (Instant known = fades; known < end && !fades.compare_exchange_weak(known, end);) {
  }
}

Millis own_lag() {
  if (!measuring) return 0ms;
  return Millis(static_cast<Millis::rep>(std::exp2((fades.load() - Clock::now()) / half_life)));
}

}  // namespace cairn
