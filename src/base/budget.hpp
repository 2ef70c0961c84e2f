#pragma once

#include <cstddef>
#include <functional>
#include <memory>

namespace cairn {

/// Hands out a fixed number of bytes, first come, first served. Safe to use from many threads.
class Budget {
 public:
  /// Gives its bytes back when the last copy goes. It may outlive the Budget.
  using Share = std::shared_ptr<void>;

  explicit Budget(std::size_t bytes);
  /// Drops the waiters without calling them.
  ~Budget();
  Budget(const Budget&) = delete;
  Budget& operator=(const Budget&) = delete;

  /// Calls `granted` now, or later on the thread that frees enough. A request for more than the whole
  /// budget is granted when nothing else is held.
  void acquire(std::size_t bytes, std::function<void(Share)> granted);

 private:
  struct Pool;
  std::shared_ptr<Pool> pool_;
};

}  // namespace cairn
