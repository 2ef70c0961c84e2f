// What goes on beside a call that blocks.
#pragma once

#include <atomic>
#include <optional>
#include <string>
#include <thread>

#include "base/clock.hpp"

namespace cairn::cli {

/// While it lives, keeps one line on standard error up to date, if that is a terminal. Quick work shows
/// nothing.
class Progress {
 public:
  explicit Progress(std::string activity, std::optional<std::uint64_t> total_bytes = {});

  void add(std::uint64_t bytes) { bytes_ += bytes; }

 private:
  std::atomic<std::uint64_t> bytes_ = 0;
  std::jthread painter_;
};

template <class Work>
auto with_progress(std::string activity, Work work) {
  const Progress progress(std::move(activity));
  return work();
}

/// Ends the process with exit code 6 and `message` if it still lives shortly after `limit`. The delay lets
/// a more exact answer that is due at the same limit come first. Without a limit it does nothing.
class TimeLimit {
 public:
  TimeLimit(std::optional<Millis> limit, std::string message, Instant began = Clock::now(),
            void (*at_exit)() = nullptr);

 private:
  std::jthread timer_;
};

}  // namespace cairn::cli
