// Watches the time that a job has left, beside what its drain needs.
#pragma once

#include <deque>

#include "cli/job/allocation.hpp"
#include "client/cluster/session.hpp"

namespace cairn::cli::job {

/// With how much time left each step is due.
struct Margins {
  Millis warn;   ///< The command is told, in time for one more checkpoint.
  Millis hurry;  ///< Restart points go first.
  Millis stop;   ///< The command is ended, so that the rest can be persisted.
};

/// `notice` is what the command needs from its warning until it begins to save. `unmeasured` stands for a
/// checkpoint and its drain until there has been one.
Margins margins_for(const Activity& activity, Millis notice, Millis unmeasured);

/// It has a thread of its own, since a scheduler may be slow to answer.
class Countdown {
 public:
  /// `end` takes the place of the scheduler's word. Once `stop` is requested, time is short.
  Countdown(client::Session& session, const Allocation& allocation, std::optional<Instant> end, Millis notice,
            const std::stop_token& stop);

  bool warns() const { return warns_; }
  bool hurries() const { return hurries_ || stop_.stop_requested(); }
  bool stops() const { return stops_; }

 private:
  void run(const std::stop_token& ended);
  void ask_scheduler();
  std::uint64_t usual_rate(std::uint64_t latest);

  client::Session& session_;
  const Allocation& allocation_;
  const bool fixed_;
  std::optional<Instant> end_;
  const Millis notice_;
  const std::stop_token stop_;
  Instant next_question_;
  std::deque<std::uint64_t> rates_;
  bool told_ = false;
  std::atomic<bool> warns_ = false;
  std::atomic<bool> hurries_ = false;
  std::atomic<bool> stops_ = false;
  std::jthread thread_;
};

}  // namespace cairn::cli::job
