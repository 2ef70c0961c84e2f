// The table of what the archive has been seen to hold, with a row for each question about a version. It alone
// has nodes check packs, repeats what fails, records losses, and lets what was seen grow old. Its callers
// only decide what to ask. See journal/evidence.md.
#pragma once

#include "commit/core/state.hpp"
#include "commit/protocol/queries.hpp"

namespace cairn::commit {

class Evidence {
 public:
  /// Each has its line in `terms_of`, and its task in evidence_tasks.cpp.
  enum class Kind : std::uint8_t {
    own_look,   ///< The sizes of all its own packs, which counts only within a second of the archive's last
                ///< answer.
    look,       ///< The same with what it borrows.
    read_back,  ///< The bytes of it that its run's restart point needs, and that the buffer still has.
    reread,     ///< The bytes of its own segments that a node has failed to read.
    borrowed,   ///< The sizes of what a committed version borrows.
    sample,     ///< Those of about a thousand packs.
    verdict,    ///< The same, and whether the buffer can give what is lacking.
    whole,      ///< All that it needs, as deeply as its calls ask. If it has a loss, this mends that.
  };
  struct Question {
    Kind kind;
    TxnId txn = TxnId::none;
    TxnId lender = TxnId::none;  ///< Only the packs that this one wrote.

    auto operator<=>(const Question&) const = default;
  };
  /// One who needs a whole check that began after it first asked.
  struct Call {
    query::CheckArchived query;
    bool exposed = false;  ///< See CheckTask::reads_exposed.
    bool patient = false;  ///< A failure is no outcome for it.
    bool started = false;
    Millis asked{0};
    std::optional<Status> outcome;
    Millis good_until{0};
  };
  struct Row {
    std::optional<Spread> check;      ///< While it is under way.
    CheckTask task;                   ///< Of the last check, but for its portion.
    bool wanted = false;              ///< Another is to begin.
    TxnId subject = TxnId::none;      ///< By whose index it goes.
    std::optional<ArchiveLoss> loss;  ///< That one's. No eviction goes by the check once this has changed.
    Millis asked{0};
    Millis began{0};
    Millis sound_since{0};             ///< The time that it has lost must not lengthen its life.
    std::optional<Millis> first_part;  ///< When one ended.
    Millis good_until{0};
    Millis renew_at{0};
    std::map<std::uint64_t, Call> calls;

    std::optional<format::Reach> part;  ///< All that a read-back counts for, if that is not the whole.
    format::Reach asked_parts;

    // The rest is for looks.
    bool stuck = false;  ///< It has been silent for long, and has not ended since.
    bool repeated = false;
    bool untold = false;  ///< Nobody has asked since it ended.
    Millis answered{0};
    Millis last_silent{0};
    Millis fresh_until{0};  ///< Till `good_until`, a glance at a few packs is enough to renew this.
    TaskScheduler::Handle glance;
    Millis glance_at{0};  ///< When the next is due, or that one began.

    bool fails() const { return check && check->fails(); }
    bool keeps_failing() const { return check && check->keeps_failing(); }
    bool stands_still(Millis now) const { return check && check->stands_still(now); }
    Status trouble() const { return check ? check->trouble() : Status{}; }
  };
  struct Ended {
    Kind kind;
    TxnId subject;
    CheckTask task;
    PackFindings findings;
    bool had_loss = false;  ///< Before those were recorded.
  };
  /// How the catalog stands to the archive's log. Only what eviction asks is checked before they are
  /// compared, and a loss waits until it is at least known to be ahead.
  enum class Trust : std::uint8_t { none, ahead, compared };

  explicit Evidence(CoordinatorState& state) : state_(state) {}

  /// Collects checks, and starts those that are wanted. Returns those that have ended, with any loss
  /// recorded.
  std::vector<Ended> advance(Trust trust);
  /// See Evicting::answered.
  void hear(const std::set<TxnId>& answered);

  /// For how much longer the last check counts. A read-back may be asked for only a `part`.
  Millis left(const Question& question, const format::Reach* part = nullptr) const;
  /// The same, and another begins when it is due.
  Millis ask(const Question& question, const format::Reach* part = nullptr);
  /// Begins a check, if its kind has a place and none is under way. Returns whether it did.
  bool start(const Question& question);
  /// The same, as soon as it can.
  void want(const Question& question) { rows_[question].wanted = true; }
  void forget(const Question& question) { rows_.erase(question); }
  /// How the call's check has ended, or empty if it has not yet.
  std::optional<Status> outcome(const Call& call);
  /// Whether it has passed, or is needless. One that fails goes on for as long as this is called in each
  /// step.
  bool passes(Call call);
  bool has_place(Kind kind, bool mends = false) const;

  /// An empty one if nothing is known.
  const Row& row(const Question& question) const;
  auto rows(Kind kind) const {
    return std::ranges::subrange(rows_.lower_bound({kind}), rows_.upper_bound({kind, TxnId{UINT64_MAX}}));
  }
  /// Other versions may borrow the packs that were last found lacking, so the run's checks read those.
  bool has_suspects(const std::string& run) const { return suspects_.contains(run); }

  /// While it is `doubted`, finds out whether the archive can be read at all. Call it in every step.
  void probe(bool doubted);
  bool unanswered() const;

 private:
  /// How many checks are under way without a failure, and how many of those began a moment ago.
  struct Places {
    std::size_t sound = 0;
    std::size_t recent = 0;
  };

  bool may_check(Kind kind) const { return kind <= Kind::read_back || trust_ == Trust::compared; }
  bool start(const Question& question, Row& row, bool in_part = false);
  /// These three are in evidence_tasks.cpp.
  CheckTask task_for(const Question& question, const Row& row) const;
  Spread spread_for(const Question& question, const Row& row);
  static CheckTask glance_for(Kind kind, const Record& record);
  bool is_needed(const Question& question, const Row& row, bool awaited) const;
  /// Returns whether the look's parts have all ended, and close enough together.
  bool advance_look(const Question& question, Row& row);
  void glance_if_due(const Question& question, Row& row);
  void collect_glance(Row& row);
  bool advance_read_back(const Question& question, Row& row);
  /// Returns whether the check is still under way.
  bool collect(const Question& question, Row& row, std::vector<Ended>& ended);
  /// Before it is tried again.
  Millis rest_of(Kind kind, const Row& row) const;
  /// For a check that has failed.
  bool goes_on(const Question& question, Row& row);
  Ended conclude(const Question& question, Row& row);
  void note(const Question& question, const Ended& ended);
  /// Returns whether the check serves patient calls and no others.
  bool answer(Row& row, const Status& status) const;

  CoordinatorState& state_;
  std::map<Question, Row> rows_;
  Trust trust_ = Trust::none;
  std::map<std::pair<Kind, bool>, Places> places_;  ///< Mends have their own.
  std::size_t failing_samples_ = 0;
  std::map<std::string, std::set<format::PackId>> suspects_;

  TaskScheduler::Handle probe_;
  std::size_t probes_ = 0;
  Millis probed_{0};
  Millis answered_{0};
};

}  // namespace cairn::commit
