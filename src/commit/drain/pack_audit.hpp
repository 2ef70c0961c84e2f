// What is asked of the archive when nobody waits for it: samples of the persisted versions, and whatever
// follows from a loss, a failed read or a new disk. It also tells the nodes what a loss has them keep.
#pragma once

#include <deque>

#include "commit/drain/evidence.hpp"

namespace cairn::commit {

/// Puts it into its writer's record, until the segment has been read or a loss is recorded. One failure may
/// be an outage, so it only holds the buffer's copy meanwhile. See journal/failed-reads.md.
void note_failed_read(Ledger& ledger, const format::SegmentRef& segment);

class PackAudit {
 public:
  PackAudit(CoordinatorState& state, Evidence& evidence);

  /// Call it only once the catalog has been compared with the log.
  void advance(const std::vector<Evidence::Ended>& ended);
  /// Sees to the restart points that new disks may have left with no spare shard. Call it in every step.
  void guard_exposed(bool in_outage);
  /// Tells the nodes if what they must keep has changed. Call it in every step.
  void tell_kept();
  /// Tells a node that has begun a session.
  void tell_kept(NodeId node) { state_.roster.ruling(node).kept = kept_; }
  const std::vector<TxnId>& kept() const { return kept_; }
  bool keeps(TxnId txn) const { return std::ranges::count(kept_, txn) > 0; }
  /// OK unless a failed read stands in the way of its eviction. Otherwise the reread's last failure, if any.
  std::optional<Status> reread(TxnId txn) const;
  bool doubts_archive() const;
  void describe(Health& health) const;

 private:
  struct Exposed {
    std::uint64_t call = 0;
    bool has_kept_failing = false;  ///< Its check.
    std::optional<Spread> repair;
    bool has_spares = false;
  };

  void follow_up(const Evidence::Ended& ended);
  void start_rereads();
  void start_mends();
  void check_exposed();
  void check_draining_heirs();
  void start_samples();
  void choose_samples();

  CoordinatorState& state_;
  Evidence& evidence_;

  std::map<TxnId, Exposed> exposed_;  ///< Restart points that may have lost shards.
  /// The latest of the nodes', when those were chosen.
  Millis emptied_ = state_.ledger.cluster().emptied_seen_to;
  std::uint64_t exposed_upheavals_ = 0;
  Millis heeds_until_{0};
  std::optional<std::ptrdiff_t> retired_;  ///< How many nodes had, at that time.

  std::deque<TxnId> to_sample_;
  std::string sampled_run_;     ///< Runs take turns,
  Ledger::Turn sampled_up_to_;  ///< and so do versions.
  Millis sampled_at_{0};        ///< When the last sample ended.
  Millis least_rest_{0};
  std::uint64_t sample_requests_ = 0;  ///< To the archive, in this round.
  std::uint64_t upheavals_ = 0;        ///< When the losses were last reviewed.

  std::vector<TxnId> kept_;
  std::uint64_t kept_revisions_ = 0;
  std::uint64_t kept_order_ = 0;  ///< Of the last unpersisted version at that time.
  Millis kept_at_{0};
};

}  // namespace cairn::commit
