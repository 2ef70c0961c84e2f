// Finds out whether this node's disk, link or way to the archive is far slower than its peers'. A way that is
// busy and yet moves little is only a suspect, since the far end may be to blame. A trial decides.
#pragma once

#include "commit/protocol/messages.hpp"
#include "node/common/transfer_window.hpp"
#include "node/pace/pace_record.hpp"
#include "node/pace/trials.hpp"
#include "node/tasks/archive_watch.hpp"

namespace cairn::node {

/// Safe on many threads.
class PaceWatch {
 public:
  PaceWatch(Resources& node, ArchiveWatch& archive, TransferWindow& fetches, TransferWindow& uploads,
            net::Router& router)
      : node_(node), archive_(archive), fetches_(fetches), uploads_(uploads), trials_(node, router) {}

  /// Takes in the coordinator's medians.
  void hear(commit::Paces usual);
  /// Call it with each heartbeat. It reads the gauges, starts what trials are due, and adds to the facts.
  void look(commit::NodeFacts& facts);
  /// The parts that have been slow for long enough to tell the administrator.
  commit::SlowParts named() const;
  void stop();

 private:
  struct Case {
    PaceRecord record;
    bool on_trial = false;
    bool confirmed = false;  ///< The last trial found it slow again.
    Instant next_trial;
    Millis rest{0};                 ///< After the last trial in vain.
    std::uint64_t bytes_per_s = 0;  ///< When it fell under suspicion.
    std::optional<Instant> slow_since;
  };

  enum class Ground : std::uint8_t { behind, silent, was_slow };

  std::uint64_t slowest_transfer(Way way);
  std::optional<Ground> ground_for_trial(Way way, Case& own);
  /// Whether its other bytes may be what holds back the archive's, or those in the other direction.
  bool is_crowded(Way link, Millis time);
  Trials::Outcome try_way(Way way, std::uint64_t bytes_per_s, Ground ground);
  void settle(Way way, Trials::Outcome outcome);
  commit::SlowParts slow_for(Millis time) const;

  Resources& node_;
  ArchiveWatch& archive_;
  TransferWindow& fetches_;
  TransferWindow& uploads_;
  Trials trials_;
  mutable std::mutex mutex_;
  Instant next_look_;
  bool prepared_ = false;
  commit::Paces usual_;
  std::map<Way, Case> cases_;
  Pool judges_{all_ways.size(), Pool::Start::when_needed};
};

}  // namespace cairn::node
