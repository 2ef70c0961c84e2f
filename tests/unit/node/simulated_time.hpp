// Runs code that blocks, in simulated time: each actor has a thread, and only one of them runs at once.
#pragma once

#include <condition_variable>
#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <thread>

#include "base/clock.hpp"

namespace cairn::node {

class SimulatedTime {
 public:
  /// An actor's `sleep` throws this when the simulation ends.
  struct Ended {};

  /// Call it before anything that an actor uses is destroyed.
  void end() {
    ended_ = true;
    run_until(Millis::max());
  }

  Millis now() const { return now_; }
  /// A thread that an actor has started is none.
  static bool in_actor() { return current_ != nullptr; }

  void spawn(std::function<void()> work) {
    Actor& actor = actors_.emplace_back();
    due_.emplace(now_, &actor);
    actor.thread = std::jthread([this, &actor, work = std::move(work)] {
      current_ = &actor;
      actor.turn.acquire();
      try {
        if (!ended_) work();
      } catch (const Ended&) {
        current_ = nullptr;
      }
      actor.done = true;
      turn_.release();
    });
  }

  void sleep(Millis time) {
    if (!ended_) {
      due_.emplace(now_ + time, current_);
      turn_.release();
      current_->turn.acquire();
    }
    if (ended_) throw Ended();
  }

  void run_until(Millis end) {
    while (!due_.empty() && due_.begin()->first <= end) {
      const auto next = due_.extract(due_.begin());
      now_ = next.key();
      next.mapped()->turn.release();
      turn_.acquire();
    }
    now_ = end;
    actors_.remove_if([](const Actor& actor) { return actor.done; });
  }

 private:
  class Baton {
   public:
    void release() {
      const std::lock_guard lock(mutex_);
      given_ = true;
      changed_.notify_one();
    }
    void acquire() {
      std::unique_lock lock(mutex_);
      changed_.wait(lock, [this] { return given_; });
      given_ = false;
    }

   private:
    std::mutex mutex_;
    std::condition_variable changed_;
    bool given_ = false;
  };

  struct Actor {
    Baton turn;
    bool done = false;
    std::jthread thread;
  };

  static inline thread_local Actor* current_ = nullptr;
  Millis now_{0};
  bool ended_ = false;
  Baton turn_;
  std::multimap<Millis, Actor*> due_;
  std::list<Actor> actors_;
};

}  // namespace cairn::node
