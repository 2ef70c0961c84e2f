#include "net/window.hpp"

#include <utility>

#include "net/tuning.hpp"

namespace cairn::net {

void Window::Turn::moved(std::size_t bytes) {
  bytes = std::min(bytes, left_);
  left_ -= bytes;
  if (bytes > 0) window_->release(bytes);
}

void Window::acquire(std::size_t bytes, Priority priority, Granted granted) {
  {
    const std::lock_guard lock(mutex_);
    (priority == Priority::background ? background_ : foreground_).push_back({bytes, std::move(granted)});
  }
  release(0);
}

std::size_t Window::size() const {
  const std::lock_guard lock(mutex_);
  return size_;
}

std::deque<Window::Waiter>* Window::next_queue() {
  if (background_.empty()) {
    background_credit_ = 0;
    return foreground_.empty() ? nullptr : &foreground_;
  }
  if (!foreground_.empty() && background_credit_ < background_.front().bytes) {
    background_credit_ += foreground_.front().bytes / tuning::foreground_weight;
    return &foreground_;
  }
  background_credit_ -= std::min(background_credit_, background_.front().bytes);
  return &background_;
}

// One thread grants at a time, so a waiter that drops its turn at once does not recurse.
void Window::release(std::size_t bytes) {
  std::unique_lock lock(mutex_);
  outstanding_ -= bytes;
  if (std::exchange(granting_, true)) return;
  while (std::deque<Waiter>* queue = outstanding_ < size_ ? next_queue() : nullptr) {
    {
      const Waiter next = std::move(queue->front());
      queue->pop_front();
      outstanding_ += next.bytes;
      lock.unlock();
      next.granted(std::make_shared<Turn>(shared_from_this(), next.bytes));
    }
    lock.lock();
  }
  crowded_ |= !foreground_.empty() || !background_.empty();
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
    size_ = std::clamp(size_, tuning::least_window_bytes, tuning::most_window_bytes);
    round_began_ = now;
    least_delay_ = std::chrono::microseconds::max();
    samples_ = 0;
    crowded_ = false;
  }
  release(0);
}

}  // namespace cairn::net
