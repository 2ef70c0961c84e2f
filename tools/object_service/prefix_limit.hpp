// S3's limit on the rate of requests for one prefix.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <string>

#include "base/clock.hpp"

namespace cairn::object_service {

/// A path's prefix ends at its last slash. Safe on many threads.
class PrefixLimit {
 public:
  /// Counts a request, and returns whether it is within this second's limit.
  bool admits(const std::string& path) {
    const std::uint64_t most = per_second;
    if (most == 0) return true;
    const std::scoped_lock lock(mutex_);
    if (Clock::now() >= second_ends_) {
      counts_.clear();
      second_ends_ = after(1s);
    }
    return ++counts_[path.substr(0, path.rfind('/'))] <= most;
  }

  std::atomic<std::uint64_t> per_second = 0;  ///< 0 for no limit.

 private:
  std::mutex mutex_;
  Instant second_ends_;
  std::map<std::string, std::uint64_t> counts_;
};

}  // namespace cairn::object_service
