// Simulated time, processes and the network between them. All chance comes from one seed.
#pragma once

#include <fmt/core.h>

#include <functional>
#include <map>
#include <random>
#include <set>
#include <vector>

#include "base/clock.hpp"

namespace cairn::sim {

/// A broken promise. It ends the seed.
struct Violation {
  std::string what;
};

template <class... Args>
void demand(bool holds, fmt::format_string<Args...> format, Args&&... args) {
  if (!holds) throw Violation{fmt::format(format, std::forward<Args>(args)...)};
}

/// Uses no standard distribution, since those differ between libraries.
class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t next() { return engine_(); }
  std::uint64_t below(std::uint64_t end) { return next() % end; }
  std::uint64_t between(std::uint64_t least, std::uint64_t most) { return least + below(most - least + 1); }
  Millis between(Millis least, Millis most) { return least + Millis(below((most - least).count() + 1)); }
  bool percent(unsigned chance) { return chance > 0 && below(100) < chance; }
  template <class T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }

 private:
  std::mt19937_64 engine_;
};

struct Process {
  void restart() {
    alive = true;
    paused_until = inbox_until = {};
    ++life;
  }

  std::uint32_t life = 0;  ///< Rises at each start. Events of an earlier life are dropped.
  bool alive = true;
  Millis paused_until{0};

  int side = 0;  ///< Of a partition. Side 0 reaches both others.
  bool mute = false;
  bool deaf = false;
  std::set<const Process*> deaf_to;
  Millis inbox_until{0};  ///< When the last message sent to it in order arrives.
};

/// How the network treats each message, in percent.
struct Weather {
  static Weather draw(Random& random) {
    return {random.one_of({0U, 2U, 15U}), random.one_of({0U, 5U, 20U}), random.one_of({0U, 3U, 20U}),
            random.one_of({30ms, 500ms, 4000ms})};
  }

  unsigned lost = 0;
  unsigned repeated = 0;
  unsigned late = 0;  ///< These are also overtaken.
  Millis latest{0};
  Millis distance{0};  ///< Added to each message that is not late.
};

class Schedule {
 public:
  using Action = std::function<void()>;

  explicit Schedule(Random& random) : random_(random) {}

  Millis now() const { return now_; }
  /// Runs the action in this life of the process, once it is not paused.
  void after(Process& process, Millis delay, Action action);
  /// Runs the action on the receiver, if the network lets it.
  void send(const Process& from, Process& to, Action action);
  /// Runs every event up to `end`.
  void run_until(Millis end);

  bool awake(const Process& process) const { return process.alive && process.paused_until <= now_; }
  /// Whether a call from one to the other would be answered now.
  bool answers(const Process& from, const Process& to) const {
    return awake(to) && reaches(from, to) && reaches(to, from);
  }

  Weather weather;

 private:
  struct Event {
    Process* process;
    std::uint32_t life;
    Action action;
  };

  static bool reaches(const Process& from, const Process& to);

  Random& random_;
  Millis now_{0};
  std::multimap<Millis, Event> events_;
};

}  // namespace cairn::sim
