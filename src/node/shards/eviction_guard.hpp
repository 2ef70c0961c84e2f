// Holds back the eviction of a version until the coordinator has cleared it. See
// commit/drain/eviction_leases.hpp.
#pragma once

#include <map>
#include <set>

#include "commit/protocol/messages.hpp"
#include "commit/protocol/queries.hpp"
#include "node/common/resources.hpp"

namespace cairn::node {

/// Safe on many threads.
class EvictionGuard {
 public:
  /// `drop` is called on its thread, and must not block.
  EvictionGuard(Resources& node, std::function<void(TxnId)> drop);
  ~EvictionGuard() { stop(); }

  /// Has these dropped, each once it is cleared. They take the place of those given before.
  void set_surplus(std::set<TxnId> txns);
  /// For how long it has held puts back since the node started.
  Millis waited() const;
  /// For the next facts.
  commit::Evicting evicting();
  /// Puts that need an eviction fail from then on.
  void stop();

 private:
  /// See ShardStore::guard_evictions.
  store::Eviction may_evict(TxnId txn);
  /// Call it with the lock.
  bool evicts() const { return !awaited_.empty() || Clock::now() < evicts_until_; }
  /// Waits until there is something to ask.
  std::vector<TxnId> await_question(const std::stop_token& stop);
  /// Tells the store what to evict last, and returns those that are new among them.
  std::set<TxnId> note_last(const commit::Answer& answer);
  /// Returns whether all were cleared.
  bool ask(const std::vector<TxnId>& txns, const std::stop_token& stop);
  void work(const std::stop_token& stop);

  Resources& node_;
  const std::function<void(TxnId)> drop_;
  mutable std::mutex mutex_;  ///< Taken under a store's lock, so no store is called under it.
  std::condition_variable_any wanted_;
  std::map<TxnId, Instant> cleared_;  ///< Until when.
  std::set<TxnId> surplus_;
  Instant evicts_until_;  ///< Till then, what will be evicted next is kept cleared.
  std::set<TxnId> next_;
  std::set<TxnId> last_;  ///< To be evicted last. Only its own thread uses it.
  Millis foresight_{0};   ///< The longest clearance in the last answer that had any.

  std::set<TxnId> awaited_;  ///< Puts wait for these.
  bool unasked_ = false;     ///< One of them is new.
  Instant awaited_since_;
  Instant answered_at_;
  Instant::duration waited_{0};  ///< Before awaited_since_.
  std::jthread thread_;
};

}  // namespace cairn::node
