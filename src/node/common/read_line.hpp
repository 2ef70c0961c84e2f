// The bulk reads that clients are waiting for. Readers rebuild a late shard from others, so they are told how
// long this line is. That costs an idle node nothing and a busy one much, so a read that only races a late
// one waits here until the node has time. See journal/restarts-follow-the-sum.md.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <stop_token>

#include "base/budget.hpp"
#include "commit/protocol/cluster_map.hpp"

namespace cairn::node {

/// Safe on many threads. Make it with std::make_shared.
class ReadLine : public std::enable_shared_from_this<ReadLine> {
 public:
  /// A read is in line for as long as this is kept.
  using Place = std::shared_ptr<void>;
  struct Spare {
    Owner client = Owner::none;
    std::size_t bytes = 0;
    std::stop_token withdrawn;
    std::function<void(Place)> start;  ///< It must not block. If it is withdrawn, this is only dropped.
  };

  Place join(Owner client, std::size_t bytes);
  /// Starts the read once the line is short, now or on the thread that shortens it.
  void join_when_short(Spare read, std::uint8_t precedence);
  /// How long a new read would wait, or zero if that is short or unknown. It learns the pace from being
  /// called often with all that the node has `sent`.
  commit::ReadWait wait(std::uint64_t sent, Instant now);
  /// Drops those that wait.
  void clear();

 private:
  /// These need the lock.
  Place add(Owner client, std::size_t bytes);
  void start_spares(std::unique_lock<std::mutex>& lock);

  std::mutex mutex_;
  std::map<Owner, std::size_t> bytes_;
  std::deque<std::pair<Instant, std::uint64_t>> sent_;  ///< Lately, and while the line was long.
  std::multimap<std::uint8_t, Spare, std::greater<>> spares_;
  std::size_t swept_spares_ = 0;  ///< How many were left when the withdrawn were last dropped.
  bool starting_ = false;
};

}  // namespace cairn::node
