// Holds back the eviction of a version until the coordinator has had its packs looked for in the archive.
// If no word comes, eviction for room goes on without it, so that commits do in an outage.
#pragma once

#include <map>
#include <set>

#include "node/resources.hpp"

namespace cairn::node {

/// Safe on many threads.
class EvictionGuard {
 public:
  /// `drop` is called on its thread, and must not block.
  EvictionGuard(Resources& node, std::function<void(TxnId)> drop);
  ~EvictionGuard() { stop(); }

  /// Has these dropped, each once it is cleared. They take the place of those given before.
  void set_surplus(std::set<TxnId> txns);
  void stop();

 private:
  /// See ShardStore::guard_evictions.
  bool may_evict(const std::vector<TxnId>& next);
  /// What to ask about. Waits until there is something.
  std::vector<TxnId> await_work(const std::stop_token& stop);
  /// Returns whether all were cleared.
  bool ask(const std::vector<TxnId>& txns, const std::stop_token& stop);
  void work(const std::stop_token& stop);

  Resources& node_;
  const std::function<void(TxnId)> drop_;
  std::mutex mutex_;  ///< Taken under a store's lock, so no store is called under it.
  std::condition_variable_any wanted_;
  std::map<TxnId, Instant> next_;     ///< When a store last named each.
  std::map<TxnId, Instant> cleared_;  ///< Until when.
  std::map<TxnId, Instant> awaited_;  ///< Since when a put has waited for each.
  std::set<TxnId> surplus_;
  std::jthread thread_;
};

}  // namespace cairn::node
