#include "net/window.hpp"

#include <utility>

#include "base/ids.hpp"

namespace cairn::net {

void Window::Turn::moved(std::size_t bytes) {
  bytes = std::min(bytes, left_);
  left_ -= bytes;
  if (bytes > 0) window_->release(line_, bytes);
}

void Window::acquire(std::size_t bytes, Priority priority, Granted granted, bool lagging) {
  {
    const std::lock_guard lock(mutex_);
    std::deque<Waiter>& waiting = (priority == Priority::background ? background_
                                   : lagging                        ? laggards_
                                                                    : foreground_)
                                      .waiting;
    waiting.push_back({bytes, std::move(granted)});
    // A host's writers ask together, and if it falters they would hold every turn. So a long line is
    // shuffled, apart from its front.
    if (const std::size_t length = waiting.size(); length > tuning::orderly_waiters) {
      Waiter& other =
          waiting[tuning::orderly_waiters + mix(++arrivals_) % (length - tuning::orderly_waiters)];
      if (other.setbacks++ < tuning::most_setbacks) std::swap(waiting.back(), other);
    }
  }
  release(foreground_, 0);
}

bool Window::poll() {
  release(foreground_, 0);
  const std::lock_guard lock(mutex_);
  return !background_.waiting.empty();
}

std::size_t Window::size() const {
  const std::lock_guard lock(mutex_);
  return size_;
}

Window::Line* Window::next_foreground_line() {
  // One large body may overshoot the window, so several small ones may together.
  const auto fits = [&](const Line& line, std::size_t outstanding) {
    return !line.waiting.empty() && outstanding + std::min(line.waiting.front().bytes, shape_.burst_bytes) <
                                        size_ + shape_.burst_bytes;
  };
  if (fits(foreground_, foreground_.outstanding)) return &foreground_;
  // Laggards get what the others leave, and at least one turn at a time.
  const std::size_t ahead = laggards_.outstanding == 0 ? 0 : laggards_.outstanding + foreground_.outstanding;
  return fits(laggards_, ahead) ? &laggards_ : nullptr;
}

Window::Line* Window::next_line() {
  const Instant now = Clock::now();
  lull_.pass(busy(), now);
  if (background_.waiting.empty()) {
    background_credit_ = 0;
  } else if (background_.outstanding < size_) {
    const std::size_t bytes = background_.waiting.front().bytes;
    const bool quiet = foreground_.waiting.empty() && laggards_.waiting.empty() && !busy() && lull_.over(now);
    if (background_credit_ >= bytes || quiet) {
      background_credit_ = 0;
      return &background_;
    }
  }
  Line* line = next_foreground_line();
  if (line == nullptr) return nullptr;
  background_credit_ += line->waiting.front().bytes / tuning::foreground_weight;
  lull_.renew();
  return line;
}

// One thread grants at a time, so a waiter that drops its turn at once does not recurse.
void Window::release(Line& released, std::size_t bytes) {
  std::unique_lock lock(mutex_);
  lull_.pass(busy(), Clock::now());
  released.outstanding -= bytes;
  if (std::exchange(granting_, true)) return;
  while (Line* line = next_line()) {
    {
      const Waiter next = std::move(line->waiting.front());
      line->waiting.pop_front();
      line->outstanding += next.bytes;
      lock.unlock();
      next.granted(std::make_shared<Turn>(shared_from_this(), *line, next.bytes));
    }
    lock.lock();
  }
  crowded_ |= !foreground_.waiting.empty() || !laggards_.waiting.empty() || !background_.waiting.empty();
  granting_ = false;
}

// Only the least delay of a round counts. A slow peer delays its own messages, but a queue delays them all.
void Window::note_delay(std::chrono::microseconds delay, Instant now) {
  {
    const std::lock_guard lock(mutex_);
    least_delay_ = std::min(least_delay_, delay);
    if (++samples_ < tuning::round_samples || now - round_began_ < tuning::queue_target) return;
    if (least_delay_ > tuning::queue_target) {
      size_ -= size_ / 5;
    } else if (crowded_) {
      size_ += size_ / (least_delay_ < tuning::queue_target / 4 ? 2 : 8);
    }
    size_ = std::clamp(size_, shape_.least_bytes, tuning::most_window_bytes);
    round_began_ = now;
    least_delay_ = std::chrono::microseconds::max();
    samples_ = 0;
    crowded_ = false;
  }
  release(foreground_, 0);
}

}  // namespace cairn::net
