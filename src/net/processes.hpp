#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>

#include "base/clock.hpp"
#include "base/fair_queue.hpp"

namespace cairn::net {

/// When each client process was last heard, which all its connections share. Safe on many threads.
class Processes {
 public:
  using Heard = std::shared_ptr<std::atomic<Instant>>;

  Heard find(Owner client, std::uint64_t process) {
    const std::lock_guard lock(mutex_);
    if (known_.size() >= sweep_at_) {
      std::erase_if(known_, [](const auto& entry) { return entry.second.use_count() == 1; });
      sweep_at_ = 2 * known_.size() + 1;
    }
    Heard& heard = known_[{client, process}];
    if (!heard) heard = std::make_shared<std::atomic<Instant>>();
    return heard;
  }

 private:
  std::mutex mutex_;
  std::map<std::pair<Owner, std::uint64_t>, Heard> known_;
  std::size_t sweep_at_ = 0;
};

}  // namespace cairn::net
