// The writers and claims that the coordinator knows of, and where each was last seen.
//
// A former home may pass on a copy of a report long after its party has ended. So a party that is new here,
// and has never been admitted, needs a recent date of this term, and ended parties are remembered for longer.
#pragma once

#include <array>

#include "commit/core/node_sessions.hpp"
#include "commit/core/party_table.hpp"

namespace cairn::commit {

enum class Standing : std::uint8_t {
  present,
  orphaned,  ///< Its home is out of touch. It has a lease's time to find another.
  gone,      ///< Its home lost it. It has a short grace to turn up elsewhere.
};

/// By run and job, how many admitted parties have each standing.
using JobCounts = std::map<std::pair<std::string, std::string>, std::array<std::size_t, 3>>;

/// Which of a ruling's verdicts, and which of the parties that share it.
using VerdictPlace = std::pair<std::uint32_t, std::uint32_t>;

struct Party {
  Report report;
  NodeId home = 0;
  Standing standing = Standing::present;
  Millis arrived{0};
  bool admitted = false;
  bool unread = false;  ///< Its report came before the coordinator was serving.
  TxnId txn = TxnId::none;
  JobCounts::iterator job;  ///< Once it is admitted.
  VerdictPlace told_at;     ///< The place of `told` in its home's ruling, until that leaves.
  std::optional<Verdict> told;
};

class Parties {
 public:
  Parties(NodeSessions& roster, Millis lease, Millis vacancy = {})
      : roster_(roster), lease_(lease), vacancy_(vacancy) {}

  /// Takes in a report. Null if it is out of date, or its party has been refused.
  Party* update(NodeId home, Report report, Millis now);
  Party* find(PartyId id);
  /// Visits the items in order. Each names a party, whose memory is fetched a few visits ahead.
  void walk(auto& items, const auto& party_of, const auto& visit) {
    constexpr std::size_t ahead = 4;
    for (std::size_t next = 0; next < items.size() + 2 * ahead; ++next) {
      if (next < items.size()) {
        parties_.fetch_slot(party_of(items[next]));
        ended_.fetch_slot(party_of(items[next]));
      }
      if (next - ahead < items.size()) parties_.fetch_value(party_of(items[next - ahead]));
      if (next >= 2 * ahead) visit(items[next - 2 * ahead]);
    }
  }
  std::size_t size() const { return parties_.size(); }
  /// Orphans the parties of a home, and returns them.
  std::vector<PartyId> orphan_all_at(NodeId home, Millis now);
  /// Returns those whose time to come back has run out, each once.
  std::vector<PartyId> take_lapsed(Millis now);
  /// Whether the parties of an earlier term have had their time to find this coordinator.
  bool all_back(Millis now) const;
  /// By when they should have.
  Millis due_back() const;
  /// Has the effect of a party that comes back: no lease ends for a moment.
  void expect_more(Millis now) { returned_ = now; }

  /// From now on it counts as a writer of its job.
  void admit(Party& party, TxnId txn);
  /// How many admitted parties of the job have that standing.
  std::size_t count(const std::string& run, const std::string& job, Standing standing) const;

  /// Sends a verdict that is news. After a final one the party is forgotten.
  void tell(Party& party, const Verdict& verdict);
  /// The same for a final verdict and very many parties, as forgetting them takes ten times as long as
  /// telling them. They are no longer found, but are counted until `forget_told`.
  void tell_first(const std::vector<PartyId>& ids, const Verdict& verdict);
  bool any_told() const { return !ending_.empty(); }
  void forget_told();
  /// Forgets it without a verdict.
  void dismiss(Party& party);
  /// Whether a party has been told of a refusal since the last call.
  bool take_refused() { return std::exchange(refused_, false); }

 private:
  struct Ended {
    std::uint64_t serial = 0;
    std::optional<Status> refusal;
  };

  /// Answers a report of an unknown party, unless it may bring that party in.
  bool turn_away(NodeId home, const Report& report, Millis now);
  /// Whether others are still coming back, so that one who is `due` may only stand in line behind them.
  bool crowd_returns(Millis due, Millis now) const;
  /// How long one has to turn up at another home.
  Millis grace() const;
  /// How long one has to come back once the coordinator has lost its home.
  Millis time_to_return(Millis lease) const;
  void set_standing(Party& party, Standing standing, Millis now);
  void forget(Party& party, std::optional<Status> refusal = {});

  NodeSessions& roster_;
  Millis lease_;
  Millis vacancy_;  ///< See Settings.
  PartyTable<Party> parties_;
  std::vector<std::uint32_t> at_home_ =
      std::vector<std::uint32_t>(limits::nodes);  ///< How many each node has.
  std::map<PartyId, Millis> lapses_;              ///< Since when each has not been present.
  std::vector<PartyId> ending_;
  JobCounts jobs_;
  PartyTable<Ended> ended_;  ///< Since `ended_since_`.
  PartyTable<Ended> ended_before_;
  Millis ended_since_{0};
  Millis returned_{0};  ///< When a party last came back, or turned up at another home.
  bool refused_ = false;
};

}  // namespace cairn::commit
