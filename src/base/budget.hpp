#pragma once

#include <cstddef>
#include <functional>
#include <memory>

#include "base/fair_queue.hpp"

namespace cairn {

/// Hands out a fixed number of bytes: first come, first served for each owner, and to the owners in turn.
/// None but Owner::none may hold more than three quarters, unless in one share. Safe to use from many
/// threads.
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
  void acquire(std::size_t bytes, std::function<void(Share)> granted, Owner owner = Owner::none);
  /// Whether anyone is waiting.
  bool contended() const;

 private:
  struct Pool;
  std::shared_ptr<Pool> pool_;
};

}  // namespace cairn
