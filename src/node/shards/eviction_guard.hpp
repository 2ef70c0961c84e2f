// Holds back the eviction of a version until the coordinator has cleared it, and makes room ahead of need.
// See commit/drain/eviction_rule.hpp and commit/room/room_ahead.hpp.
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

  /// Has these dropped, each once it is cleared. They take the place of those given before. One that comes
  /// with true stays if a restart needs it.
  void set_surplus(std::map<TxnId, bool> txns);
  /// The room that is to be kept free may have changed, or what can go for it.
  void review_room();
  /// For how long it has held puts back since the node started.
  Millis waited() const;
  /// For the next facts.
  commit::Evicting evicting();
  /// Puts that need an eviction fail from then on.
  void stop();

 private:
  struct Part {
    std::optional<format::Reach> reach;  ///< Empty until it has been chosen, or if all must be read.
    Instant cleared_until;
    bool outgrown = true;
    double least = 1.0 / 32;  ///< Of the capacity. It doubles with each choice.
  };

  /// See ShardStore::guard_evictions.
  store::Eviction may_evict(TxnId txn, const store::FileReach& reach);
  /// Names the parts of restart points that puts wait for, so that no more of those is read back.
  void choose_parts(std::unique_lock<std::mutex>& lock);
  /// Call it with the lock.
  bool evicts() const { return !awaited_.empty() || Clock::now() < evicts_until_; }
  /// Waits until there is something to ask.
  commit::query::MayEvict await_question(const std::stop_token& stop);
  void note_leases(const commit::query::MayEvict& question, const commit::Answer& answer);
  /// Returns whether a later answer could make no more room.
  bool make_room(const commit::Answer& answer);
  /// Returns whether nothing is left that a later answer could clear.
  bool ask(const commit::query::MayEvict& question, const std::stop_token& stop);
  void work(const std::stop_token& stop);

  Resources& node_;
  const std::function<void(TxnId)> drop_;
  mutable std::mutex mutex_;  ///< Taken under a store's lock, so no store is called under it.
  std::condition_variable_any wanted_;
  std::map<TxnId, Instant> cleared_;  ///< Until when.
  std::map<TxnId, Instant> evicted_;  ///< When a put last took its room.
  std::map<TxnId, bool> surplus_;
  std::map<TxnId, Part> parts_;
  std::set<TxnId> spared_;              ///< As of the last answer.
  std::uint64_t writers_bytes_ = 0;     ///< Likewise.
  std::set<TxnId> owed_;                ///< As of the last answer.
  std::map<TxnId, Instant> reprieved_;  ///< Surplus that a restart needs, and until when that is believed.
  Instant evicts_until_;                ///< Till then, what will be evicted next is kept cleared.
  Millis foresight_{0};                 ///< The longest clearance in the last answer that had any.

  std::set<TxnId> ahead_;  ///< In line for the room that is to be free. Only its own thread uses it.
  std::set<TxnId> bases_;  ///< The same, of restart points' bases, once nothing else is left.
  Instant review_at_ = Instant::max();

  std::map<TxnId, Instant> awaited_;  ///< Puts wait for these, or did when the store last asked.
  bool unasked_ = false;              ///< One of them is new.
  Instant awaited_since_;
  Instant answered_at_;
  Instant::duration waited_{0};  ///< Before awaited_since_.
  std::jthread thread_;
};

}  // namespace cairn::node
