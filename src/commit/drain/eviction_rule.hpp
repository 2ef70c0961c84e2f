// Tells nodes what they may evict: only what the archive has just been seen to hold. What a restart needs is
// also read back, since a pack may have the right size and wrong bytes. See journal/last-good-copy.md.
// A check that fails or is silent clears nothing. It only moves its version to the end of the line.
#pragma once

#include "commit/drain/pack_audit.hpp"
#include "commit/room/room_ahead.hpp"

namespace cairn::commit {

class EvictionRule {
 public:
  EvictionRule(CoordinatorState& state, Evidence& evidence, const PackAudit& audit)
      : state_(state), evidence_(evidence), audit_(audit) {}

  /// See Answer::cleared.
  Answer clear(const query::MayEvict& query, const OpenVersions& versions);
  /// OK if no read stands in the way of an order to evict it. Otherwise the read's last failure, if any.
  std::optional<Status> read_for_order(TxnId txn);
  /// Call it in every step, after the evidence has advanced.
  void advance(const std::vector<Evidence::Ended>& ended);
  /// Whether a look has had no answer for long.
  bool any_stuck() const { return stuck_look() != nullptr; }
  void describe(Health& health) const;

 private:
  /// The first heirs of a pruned version that are neither pruned nor aborted, as of the last question.
  struct Heirs {
    std::vector<TxnId> txns;
    Millis asked{0};
  };
  /// A read-back that a put has waited for.
  struct Awaited {
    Millis last{0};
    bool owed = false;  ///< See Answer::owed.
  };

  std::vector<const Record*> nearest_heirs(const Record& base);
  std::vector<Evidence::Question> looks_for(TxnId txn);
  /// Unlike may_serve_restart, it takes for a base any version that may be one.
  RestartNeed need(TxnId txn) const;
  /// Only the restart needs that the line has `reached` are read back.
  void clear(TxnId txn, const format::Reach* part, RestartNeed reached, Answer& answer);
  bool is_slow(const Evidence::Row& read) const;
  const std::pair<const Evidence::Question, Evidence::Row>* stuck_look() const;

  CoordinatorState& state_;
  Evidence& evidence_;
  const PackAudit& audit_;
  RoomAhead room_ahead_;
  std::map<TxnId, Heirs> heirs_;
  std::map<TxnId, Awaited> awaited_;
};

}  // namespace cairn::commit
