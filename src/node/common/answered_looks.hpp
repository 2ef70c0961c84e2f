// The versions whose looks before an eviction are getting answers from the archive on this node.
#pragma once

#include <mutex>
#include <set>
#include <utility>

#include "base/ids.hpp"

namespace cairn::node {

/// Safe on many threads.
class AnsweredLooks {
 public:
  void note(TxnId txn) {
    const std::lock_guard lock(mutex_);
    txns_.insert(txn);
  }
  /// Those since the last call.
  std::set<TxnId> take() {
    const std::lock_guard lock(mutex_);
    return std::exchange(txns_, {});
  }

 private:
  std::mutex mutex_;
  std::set<TxnId> txns_;
};

}  // namespace cairn::node
