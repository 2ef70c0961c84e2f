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
    reread,    ///< The bytes of its own segments that a node has failed to read.
    borrowed,  ///< The sizes of what a committed version borrows.
    sample,    ///< Those of about a thousand packs.
    verdict,   ///< The same, and whether the buffer can give what is lacking.
    whole,     ///< All that it needs, as deeply as its calls ask. If it has a loss, this mends that.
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
    std::optional<Spread> check;  ///< While it is under way.
    CheckTask task;               ///< Of the last check, but for its portion.
    bool wanted = false;          ///< Another is to begin.
    Millis began{0};
    Millis good_until{0};
    std::map<std::uint64_t, Call> calls;

    bool fails() const { return check && check->fails(); }
    bool keeps_failing() const { return check && check->keeps_failing(); }
    bool stands_still(Millis now) const { return check && check->stands_still(now); }
    Status trouble() const { return check ? check->trouble() : Status{}; }
  };
  struct Ended {
    Question question;
    PackFindings findings;
    bool had_loss = false;  ///< Before those were recorded.
    std::size_t rereads = 0;
  };

  explicit Evidence(CoordinatorState& state) : state_(state) {}

  /// Collects checks, and starts those that are wanted. Nothing is done until the catalog has been `compared`
  /// with the log. Returns those that have ended, with any loss in the record.
  std::vector<Ended> advance(bool compared);

  /// For how much longer the last check counts. If it does not, another begins.
  Millis ask(const Question& question);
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
  using Rows = std::map<Question, Row>;
  /// How many checks are under way without a failure, and how many of those began a moment ago.
  struct Places {
    std::size_t sound = 0;
    std::size_t recent = 0;
  };

  bool start(const Question& question, Row& row);
  /// These two are in evidence_tasks.cpp.
  CheckTask task_for(const Question& question, const Row& row) const;
  Spread spread_for(const Record& record, const CheckTask& task);
  /// Returns whether the check is still under way.
  bool collect(const Question& question, Row& row, std::vector<Ended>& ended);
  /// For a check that has failed.
  bool goes_on(const Question& question, Row& row);
  Ended conclude(const Question& question, Row& row);
  /// Returns whether the check serves patient calls and no others.
  bool answer(Row& row, const Status& status) const;

  CoordinatorState& state_;
  Rows rows_;
  bool compared_ = false;
  std::map<std::pair<Kind, bool>, Places> places_;  ///< Mends have their own.
  std::size_t failing_samples_ = 0;
  std::map<std::string, std::set<format::PackId>> suspects_;

  TaskScheduler::Handle probe_;
  std::size_t probes_ = 0;
  Millis probed_{0};
  Millis answered_{0};
};

}  // namespace cairn::commit
