// How long a process's bulk replies take. On a full link all are late, and none of the nodes is to blame.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "base/clock.hpp"
#include "base/ids.hpp"
#include "base/limits.hpp"

namespace cairn::client {

/// Safe on many threads.
class ReplyTimes {
 public:
  /// Returns the time, which must be given to `ended`.
  Instant began(NodeId node) {
    const std::lock_guard lock(mutex_);
    return awaited_.emplace(Clock::now(), node)->first;
  }
  void ended(NodeId node, Instant asked, bool replied) {
    const std::lock_guard lock(mutex_);
    awaited_.erase(awaited_.find({asked, node}));
    if (!replied) return;
    last_ = Clock::now();
    times_.push_back(std::chrono::floor<Millis>(last_ - asked));
    if (times_.size() > remembered) times_.pop_front();
  }
  /// The median of the latest, so one slow node does not change it.
  Millis usual() const {
    const std::lock_guard lock(mutex_);
    if (times_.empty()) return 0ms;
    std::vector<Millis> sorted(times_.begin(), times_.end());
    std::ranges::sort(sorted);
    return sorted[(sorted.size() - 1) / 2];
  }
  /// Whether more nodes owe a reply for that long than parity could stand in for.
  bool many_late(Millis time, Protection protection) const {
    const std::lock_guard lock(mutex_);
    std::set<NodeId> late;
    for (const auto& [asked, node] : awaited_) {
      if (asked + time > Clock::now()) break;
      if (late.insert(node).second && late.size() > protection.parity) return true;
    }
    return false;
  }
  /// Stand-ins have come before the node's shard. That is remembered for `time`.
  void note_outrun(NodeId node, Clock::duration time) {
    const std::lock_guard lock(mutex_);
    outrun_until_[node] = std::max(outrun_until_[node], Clock::now() + time);
  }
  bool outrun(NodeId node) const {
    const std::lock_guard lock(mutex_);
    const auto until = outrun_until_.find(node);
    return until != outrun_until_.end() && Clock::now() < until->second;
  }
  /// Whether this host's link has been found to have no queue. That is remembered for `time`.
  void note_way(bool free, Clock::duration time) {
    const std::lock_guard lock(mutex_);
    way_is_free_ = free;
    way_known_until_ = Clock::now() + time;
  }
  std::optional<bool> way_is_free() const {
    const std::lock_guard lock(mutex_);
    return Clock::now() < way_known_until_ ? std::optional(way_is_free_) : std::nullopt;
  }
  /// When the latest came.
  Instant last() const {
    const std::lock_guard lock(mutex_);
    return last_;
  }

 private:
  static constexpr std::size_t remembered = 15;

  mutable std::mutex mutex_;
  std::multiset<std::pair<Instant, NodeId>> awaited_;
  std::deque<Millis> times_;
  Instant last_;
  std::map<NodeId, Instant> outrun_until_;
  bool way_is_free_ = false;
  Instant way_known_until_;
};

}  // namespace cairn::client
