// One network thread, and the things that live on it.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <unordered_map>
#include <vector>

#include "net/awake_clock.hpp"

namespace boost::asio {
class io_context;
}

namespace cairn::net {

class NameLookups;

/// A connection or a listener. It is used only on its loop's thread.
class Resident {
 public:
  virtual ~Resident() = default;
  /// The loop is ending. The resident must give up its sockets, even if it is still referenced.
  virtual void stop() = 0;
  /// Called every tuning::tick after Loop::watch, until it returns false.
  virtual bool tick() { return false; }

 private:
  friend class Loop;
  bool watched_ = false;
};

class Loop {
 public:
  using Work = std::function<void()>;

  /// A loop that `backs_off` puts its timers further apart while they fire late. On a crowded core the
  /// ticks of hundreds of ranks would otherwise leave no time for their work. It also moves all but the
  /// shortest to a multiple of the tick, up to half a tick early, so that they share one wake-up.
  explicit Loop(bool backs_off = false);
  ~Loop();

  // From any thread.

  /// Runs `work` on the loop, in the order of posting. After request_stop it returns false instead.
  bool post(Work work);
  void schedule(Millis delay, Work work);
  bool is_current() const;
  bool stopping() const { return stopping_; }
  /// It advances only while some resident is watched.
  Millis awake() const { return clock_.read(); }
  /// The loop runs what has been posted, stops its residents and ends.
  void request_stop();
  /// Waits for that, and drops the work that was scheduled for later.
  void join();

  // On the loop's thread.

  boost::asio::io_context& context() { return *context_; }
  NameLookups& names() { return *names_; }
  /// Keeps the resident alive until it is released.
  void adopt(std::shared_ptr<Resident> resident);
  void release(Resident& resident);
  /// Starts a resident's ticks. Does nothing if it has been released.
  void watch(Resident& resident);

 private:
  void run_after(Millis delay, Work work);
  void tick();
  void stop_residents();

  std::unique_ptr<boost::asio::io_context> context_;
  const bool backs_off_;
  Clock::duration lateness_{};  ///< Of recent timers.
  std::mutex posting_;
  std::atomic<bool> stopping_ = false;  ///< Set under posting_.
  AwakeClock clock_;
  std::unordered_map<Resident*, std::shared_ptr<Resident>> residents_;
  std::vector<std::shared_ptr<Resident>> watched_;
  bool ticking_ = false;
  std::unique_ptr<NameLookups> names_;
  std::jthread thread_;
};

/// A network's threads.
class Loops {
 public:
  explicit Loops(unsigned count, bool back_off = false);
  /// Each in turn.
  const std::shared_ptr<Loop>& next() { return loops_[turn_++ % loops_.size()]; }
  unsigned size() const { return loops_.size(); }
  /// Ends all the threads. It may be called again.
  void stop();

 private:
  std::vector<std::shared_ptr<Loop>> loops_;
  std::atomic<std::size_t> turn_ = 0;
  std::mutex joining_;
};

}  // namespace cairn::net
