// Has nodes check that the archive holds the packs that versions need, and upload again those that it lacks.
// It samples persisted versions in the background, and checks all of a version for the drain or a client.
// It also follows up every read that has failed; see failed_reads.cpp.
#pragma once

#include <deque>

#include "commit/core/state.hpp"
#include "commit/protocol/queries.hpp"

namespace cairn::commit {

/// About a thousand of the version's packs, chosen by that number, or all if it has no more.
Portion sample_of(const Record& record, std::uint64_t random);

class PackAudit {
 public:
  explicit PackAudit(CoordinatorState& state);

  /// Starts and collects checks. Call it only once the catalog has been compared with the log.
  void advance();
  /// Sees to the restart points that new disks may have left with no spare shard. Call it in every step.
  void guard_exposed(bool in_outage);
  /// Tells the nodes if what they must keep has changed. Call it in every step.
  void tell_kept();
  /// Tells a node that has begun a session.
  void tell_kept(NodeId node) { state_.roster.ruling(node).kept = kept_; }
  const std::vector<TxnId>& kept() const { return kept_; }
  bool keeps(TxnId txn) const { return std::ranges::count(kept_, txn) > 0; }

  /// Puts it into its writer's record, until the segment has been read or a loss is recorded.
  void note_failed_read(const format::SegmentRef& segment);
  /// OK unless a failed read stands in the way of its eviction. Otherwise the reread's last failure, if any.
  std::optional<Status> reread(TxnId txn) const;

  /// Whether the packs that a committed version borrows have been checked, and any loss is in its record.
  /// Call it in every step, once the earlier versions of its lineage are in the archive.
  bool checked_borrowed(const Record& record);
  /// Whether a check of it, other than a sample, has failed on two nodes in a row.
  bool keeps_failing(TxnId txn) const { return !is_idle(txn) && running_.at(txn).spread.keeps_failing(); }
  /// Whether its check has long been failing.
  bool stands_still(TxnId txn) const {
    return running_.contains(txn) && running_.at(txn).spread.stands_still(state_.now);
  }
  /// The publisher has found a pack of that version lacking, which may be a borrowed one.
  void doubt_borrowed(TxnId txn) { borrowed_checked_.erase(txn); }
  /// The publisher has just found all of it.
  void found_whole(TxnId txn) { just_whole_.insert(txn); }
  /// Those of `due`, which are in order, for which the run's fallback has just been found whole, or is known
  /// not to be. For the rest it is checked, and take_checked_runs then gives the run. See first_to_read.
  std::vector<VersionId> may_prune(const std::string& run, const std::vector<VersionId>& due);
  std::set<std::string> take_checked_runs() { return std::exchange(checked_runs_, {}); }
  /// How a check ended that began after the first such query, or empty if it has not yet.
  std::optional<Status> outcome(const query::CheckArchived& query);
  /// Whether such a check has passed, or is needless. One that fails goes on as failing work does, for as
  /// long as this is called in every step.
  bool passes(const query::CheckArchived& query);
  bool doubts_archive() const { return failing_samples_ > 0 || !exposed_.empty(); }
  void describe(Health& health) const;

 private:
  using Scope = CheckTask::Scope;

  struct Check {
    Scope scope;
    bool mends;
    Spread spread;
    Millis began;
    bool partial;  ///< Only for the packs of one lender.
  };
  /// How many checks of a kind are under way without a failure, and how many of those began a moment ago.
  struct Places {
    std::size_t sound = 0;
    std::size_t recent = 0;
  };
  struct Request {
    bool reads = false;
    VersionId reads_from = reads_nothing;
    bool started = false;
    std::optional<Status> outcome;
    Millis asked{0};
    Millis began{0};
    Millis good_until{0};  ///< The outcome is.
    bool patient = false;  ///< A failure is no outcome for it.
  };
  struct Doubt {
    std::uint64_t call = 0;
    TxnId fallback = TxnId::none;
    VersionId newest = 0;  ///< That was persisted.
    bool fresh = false;    ///< The fallback had just been.
    VersionId reads_from = reads_nothing;
    std::vector<VersionId> pruned;
  };
  struct Exposed {
    std::uint64_t call = 0;
    bool has_kept_failing = false;  ///< Its check.
    std::optional<Spread> repair;
    bool has_spares = false;
  };
  struct Reread {
    std::vector<format::SegmentRef> segments;
    std::optional<Spread> spread;

    /// The buffer has no copy to keep.
    bool hopeless() const { return spread && spread->has_failed_with(Errc::lost); }
  };
  using Requests = std::map<std::pair<TxnId, std::uint64_t>, Request>;

  std::ranges::subrange<Requests::iterator> requests_for(TxnId txn);
  /// Whether another check like this may start.
  bool has_place(Scope scope, bool mends);
  /// Whether none but a sample is under way.
  bool is_idle(TxnId txn) const;
  /// Takes note of a check that has failed. Returns whether it is tried again.
  bool goes_on(const Record& record, const Check& check);
  void start(const Record& record, CheckTask task);
  void start_whole(const Record& record);
  void start_samples();
  void choose_samples();
  void review_losses();
  void check_draining_heirs();
  void collect();
  void check_fallbacks();
  void advance_rereads();
  /// Returns whether the record has no failed read left.
  bool advance_reread(TxnId txn, Reread& reread, std::size_t& places);
  std::set<format::PackId> suspects_in(const std::string& run) const;
  void describe_rereads(Health& health) const;
  /// Has those looked at that may borrow what was found lacking. Call it before that is recorded.
  void warn_heirs(const Record& record, const PackFindings& findings);
  void conclude(const Record& record, const Check& check);
  /// Returns whether the check serves patient requests and no others.
  bool answer(TxnId txn, const Status& status);

  CoordinatorState& state_;
  std::map<TxnId, Check> running_;
  std::map<std::pair<Scope, bool>, Places> places_;
  std::set<TxnId> borrowed_checked_;
  Requests requests_;
  std::set<TxnId> wanted_;  ///< They need a whole check that has yet to start.
  /// By run, the packs that were last found lacking. Other versions may borrow them, so samples include them.
  std::map<std::string, std::set<format::PackId>> suspects_;
  std::map<TxnId, Reread> rereads_;  ///< One for each record that has failed reads.

  std::map<std::string, Doubt> doubts_;   ///< Runs whose rule waits for a check.
  std::map<std::string, Doubt> settled_;  ///< Those whose check has ended in this step.
  std::set<TxnId> just_whole_;
  std::set<std::string> checked_runs_;

  std::map<TxnId, Exposed> exposed_;  ///< Restart points that may have lost shards.
  Millis emptied_ =
      state_.ledger.cluster().emptied_seen_to;  ///< The latest of the nodes', when those were chosen.
  std::uint64_t exposed_upheavals_ = 0;
  std::optional<std::ptrdiff_t> retired_;  ///< How many nodes had, at that time.
  std::set<std::pair<TxnId, TxnId>>
      doubted_loans_;  ///< Unpersisted restart points, and lenders that have lost packs.

  std::deque<TxnId> to_sample_;
  std::size_t failing_samples_ = 0;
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
