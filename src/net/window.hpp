// The scheduler for one direction of a node's link. Thousands of TCP flows into one link overrun its queue,
// and the heartbeats are lost with the data. So bulk messages take turns, and only enough are let onto the
// link to keep it busy. Small messages take no turn, and find the queue short.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <mutex>

#include "base/clock.hpp"
#include "base/priority.hpp"
#include "net/lull.hpp"
#include "net/tuning.hpp"

namespace cairn::net {

/// Safe on many threads. Make it with std::make_shared.
class Window : public std::enable_shared_from_this<Window> {
  struct Line;

 public:
  /// The right to move some bytes. What has not moved is given back when it is destroyed.
  class Turn {
   public:
    Turn(std::shared_ptr<Window> window, Line& line, std::size_t bytes)
        : window_(std::move(window)), line_(line), left_(bytes) {}
    ~Turn() { moved(left_); }
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;

    /// For one thread at a time.
    void moved(std::size_t bytes);

   private:
    std::shared_ptr<Window> window_;
    Line& line_;
    std::size_t left_;
  };
  using Granted = std::function<void(std::shared_ptr<Turn>)>;

  struct Shape {
    std::size_t least_bytes = 0;
    std::size_t burst_bytes = 0;
    /// After other turns, background work waits up to this long for the whole link. Then poll is needed.
    Millis lull{0};
  };

  explicit Window(Shape shape) : shape_(shape), lull_(shape.lull), size_(shape.least_bytes) {}
  explicit Window(std::size_t least_bytes = tuning::least_inflow_bytes) : Window(Shape{least_bytes}) {}

  /// Calls `granted` on this thread or another, with no lock held. It must not block. The turns of
  /// those who are `lagging` hold up nobody else.
  void acquire(std::size_t bytes, Priority priority, Granted granted, bool lagging = false);
  /// How much longer than on an empty link a round trip took.
  void note_delay(std::chrono::microseconds delay, Instant now = Clock::now());
  /// Grants what the passing of time allows. Returns whether background work still waits.
  bool poll();
  /// A turn is granted while fewer bytes than this are on their way.
  std::size_t size() const;

 private:
  struct Waiter {
    std::size_t bytes;
    Granted granted;
    std::size_t setbacks = 0;
  };

  /// Each line has the window to itself. Background work waits for other nodes, and must not leave the
  /// link idle meanwhile.
  struct Line {
    std::deque<Waiter> waiting;
    std::size_t outstanding = 0;
  };

  void release(Line& line, std::size_t bytes);
  bool busy() const { return foreground_.outstanding + laggards_.outstanding > 0; }
  Line* next_line();
  Line* next_foreground_line();

  mutable std::mutex mutex_;
  Line foreground_, laggards_, background_;
  std::uint64_t arrivals_ = 0;
  std::size_t background_credit_ = 0;
  const Shape shape_;
  Lull lull_;
  std::size_t size_;
  bool granting_ = false;

  Instant round_began_;
  std::chrono::microseconds least_delay_ = std::chrono::microseconds::max();
  std::size_t samples_ = 0;
  bool crowded_ = false;  ///< Someone has had to wait in this round.
};

}  // namespace cairn::net
