// Whether this cluster still holds its archive, as a state machine with no I/O. It says when to look for
// claims and to raise the counter, and whether the coordinator may speak. See docs/internals/ownership.md.
#pragma once

#include "archive/takeover.hpp"
#include "commit/core/reply_gate.hpp"
#include "commit/ledger/ledger.hpp"

namespace cairn::commit {

/// One errand to the archive, which any node can run.
struct ArchiveErrand {
  enum class Kind : std::uint8_t { look, refuse_claims, raise };

  Kind kind = Kind::look;
  Incarnation claims = 0;    ///< Those that are known to be void for a look, and else those to be made so.
  archive::Counter counter;  ///< Says whose errand it is. Only one that raises has it whole.
};

struct ErrandResult {
  archive::Claims claims;
  std::optional<std::uint64_t> count;  ///< The archive's, if it has this catalog's counter.
  bool superseded = false;
  bool piles_up = false;  ///< The archive keeps each counter that is replaced.
  /// That counter, if other hosts have written it: the folders have moved, or have been cloned.
  std::optional<archive::Counter> twin;
};

class Tenancy {
 public:
  /// An archive that answers no node for this long is in an outage.
  static constexpr Millis outage_after = 3s;

  /// How the catalog that this term has loaded compares with the archive's counter.
  enum class Standing : std::uint8_t {
    level,   ///< Also if neither has counted yet.
    behind,  ///< The disks are old.
    ran_on,  ///< It served without raising the counter, which therefore proves nothing.
  };

  /// Since the term began.
  struct Moment {
    Millis lived{0};  ///< With every pause that any clock of the host shows. Leases end by it.
    Millis awake{0};  ///< Without pauses. Only in this time can the archive fail to answer.
  };

  struct Order {
    std::uint64_t ticket = 0;
    bool elsewhere =
        false;  ///< Another node should run it than the one that has last answered or been asked.
    ArchiveErrand errand;
  };

  /// `own` has the fields that never change. Without it there is no archive to hold, as in a simulation.
  Tenancy(std::optional<archive::Counter> own, Ledger& ledger);

  /// Returns whether the coordinator may decide and speak. Ask again just before its output leaves, which
  /// was then durable before any successor could win. While `doubted`, it changes no count.
  bool advance(Moment now, bool doubted, ReplyGate& outbox);
  std::vector<Order> take_orders() { return std::exchange(orders_, {}); }
  void hear(std::uint64_t ticket, Result<ErrandResult> result);

  /// A job's buffer commits only while the archive has what it needs to name a loss.
  bool may_commit() const { return !strict() || now_.lived < raised_until_; }
  /// Whether that has been so for longer than a start or a pause explains.
  bool is_overdue() const { return !may_commit() && now_.awake > raised_ + outage_after; }
  /// Nothing that this term has yet to say may leave.
  bool superseded() const { return superseded_; }
  /// Why it may not speak or commit.
  std::string problem() const;

  /// Empty until the archive has answered.
  std::optional<Standing> standing() const { return standing_; }
  /// Goes on from disks that are behind.
  void accept_old_disks();

 private:
  struct Running {
    ArchiveErrand::Kind kind;
    Moment begun;
    Incarnation claims = 0;
  };

  bool strict() const { return own_ && own_->holder == archive::Holder::job; }
  bool runs(ArchiveErrand::Kind kind) const;
  void order(ArchiveErrand errand, bool elsewhere);
  void save(const Tally& tally);
  void look_if_due();
  void saw(const Running& look, const ErrandResult& result);
  /// Whether a claim that it cannot make void no longer keeps it silent.
  bool ignores_claims() const;
  /// Whether the other hosts have left the counter alone for as long as a successor would wait.
  bool outwaited(const archive::Counter& twin);
  void ride_out_outage(bool doubted);
  void raise_if_due(ReplyGate& outbox);

  const std::optional<archive::Counter> own_;
  Ledger& ledger_;
  Moment now_;
  std::vector<Order> orders_;
  std::map<std::uint64_t, Running> running_;
  std::uint64_t last_ticket_ = 0;
  std::string trouble_;

  Millis lease_end_{0};
  Millis outage_end_{0};  ///< Of the lease that an outage has given, unless a claim has shown since.
  std::optional<Moment> last_look_;
  std::deque<Moment> unanswered_;  ///< The looks since the last that the archive has answered, of late.
  std::size_t silent_looks_ = 0;   ///< How many those are in all.
  Millis round_trip_{0};
  bool move_on_ = false;          ///< The last node could look, but not write.
  unsigned failed_refusals_ = 0;  ///< In a row.
  bool quiet_;                    ///< The catalog is halted, and has said all that it had decided before.
  bool superseded_ = false;
  Incarnation open_claim_ = 0;
  Millis contest_end_{0};  ///< By `awake`, the successor behind it has won or died by then.
  std::optional<archive::Counter> twin_;
  Millis twin_seen_{0};

  std::optional<Standing> standing_;
  std::optional<std::uint64_t> archive_count_;
  bool raise_due_ = false;
  std::optional<std::uint64_t> counted_flush_;  ///< The one that has stored the last count.
  std::optional<std::uint64_t> awaited_flush_;  ///< The same, until a raise has followed it.
  std::uint64_t beats_ = 0;
  bool piles_up_ = false;
  Millis raised_until_{0};
  Millis raised_{0};  ///< When it last was, by `awake`.
};

}  // namespace cairn::commit
