// A node's side of the commit protocol, as a state machine: it keeps the leases of the writers that call it
// home, batches their reports for the coordinator, and passes the verdicts back. It decides nothing.
#pragma once

#include <set>

#include "commit/protocol/messages.hpp"
#include "commit/protocol/send_window.hpp"

namespace cairn::commit {

class Relay {
 public:
  /// Names a writer's connection.
  using PeerId = std::uint64_t;

  struct Effects {
    std::optional<Batch> batch;
    std::vector<std::pair<PeerId, VerdictNotice>> notices;
    std::vector<PartyId> forgotten;  ///< Their keys are no longer needed.
    bool cancel_all_tasks = false;   ///< Comes before the next two.
    std::vector<std::pair<TaskId, Task>> started;
    std::vector<TaskId> cancelled;  ///< May name tasks that have just been started.
    std::vector<TaskId> released;   ///< These too.
    std::vector<NodeInventory> committed;
    std::vector<Fate> fates;     ///< Come after `committed`.
    std::vector<TxnId> doubted;  ///< These too.
    std::optional<std::uint64_t> bequeathed_bytes;
    std::optional<std::vector<TxnId>> kept;  ///< Comes before `fates`.
  };

  struct Receipts {
    std::vector<Holding> holdings;        ///< Joined.
    std::map<PartyId, std::string> keys;  ///< Of those that have theirs.
  };

  Relay(NodeId self, BootId boot, Millis lease) : self_(self), mark_{boot}, lease_(lease) {}

  /// Follows a coordinator, if its term is later than any so far.
  void follow(Term term);
  void receive(NodeUpdate ruling);

  void receive(PeerId peer, ReportNotice notice);
  void disconnected(PeerId peer);
  /// These connections' processes have shown life in another way than by a report.
  void renew(std::set<PeerId> peers) { renewed_.merge(peers); }
  /// Some of the party's keys have come. Its receipt is passed on only when the node holds `all`.
  void keys_arrived(PartyId party, bool all, bool revised = false);
  void finished(TaskId task, TaskResult result);

  /// Call it every few tens of milliseconds, or after its rest.
  void pass(Millis elapsed);
  /// For how long it has nothing to do, unless something comes.
  Millis rest() const;
  /// Takes the coordinator's signs, and this node's own lag.
  void note(Signs coordinator, Millis lag) { signs_ = coordinator, lag_ = lag; }
  /// Whether the next take wants fresh facts.
  bool heartbeat_due() const;
  Effects take(std::optional<NodeFacts> facts);

  Term term() const { return term_; }
  Date date() const { return {term_, clock_}; }
  /// Since the last ruling.
  Millis silence() const { return now_ - heard_; }
  bool in_touch() const;
  /// Whether a coordinator has served since this node started, and the last had no doubt about the archive.
  bool was_served() const { return unserved_for_ && holdup_ == Holdup::none; }
  const std::string& halted() const { return halted_; }
  const ClusterMap& map() const { return map_; }
  /// Throws Unavailable if it lacks one of the receipts that a KeySource names, and Invalid if one makes no
  /// sense.
  Receipts receipts_of(const std::vector<PartyId>& writers, const std::set<PartyId>& revised) const;
  /// Whether it is the home of some rank of that version.
  bool has_rank_of(TxnId txn) const;
  std::size_t parties() const { return entries_.size(); }

 private:
  /// A version, and how far a rank has got in it.
  using Stage = std::pair<TxnId, int>;

  struct Entry {
    std::optional<Report> report;  ///< Keys can come before it.
    PeerId peer = 0;
    Millis heard{0};
    bool has_keys = false;  ///< The node holds all that the party has sent it,
    bool revised = false;   ///< and they are these.
    MapStamp map;           ///< What its last report said that it has.
    std::optional<Verdict> verdict;
    Millis passed_on{0};
    std::uint64_t wanted = 0;          ///< As last passed on.
    bool kept_back = false;            ///< The coordinator lacks some routine progress.
    std::optional<Millis> unanswered;  ///< Since when.
    std::optional<Stage> counted;      ///< Its place in `stages_`.

    /// Whether the keys that go with its receipt are here.
    bool keyed() const;
    bool is_rank_of(TxnId txn) const;
  };

  void restart_session();
  /// Call it whenever the entry's report or verdict has changed.
  void recount(Entry& entry);
  /// Sees to the parties' timers.
  void sweep();
  /// Whether the party's news is only a receipt, while another of the version's ranks here has yet to get as
  /// far.
  bool receipt_can_wait(PartyId party) const;
  /// Whether it asks to be admitted to a version so large that its ranks go together, once in a tick.
  bool joins_crowd(PartyId party) const;
  /// Whether its parties' news waits, as it has many and sent a batch just now. A commit never waits so.
  bool gathers() const;
  Batch next_batch(std::optional<NodeFacts> facts);
  /// Cuts a long list of unsettled transactions down to those whose turn it is.
  void take_turn(NodeFacts& facts);
  void pass_on(PartyId party, Batch& batch);
  void keep_copies(const NodeUpdate& ruling);
  void take_verdict(PartyId party, const Verdict& verdict);
  /// Whether the answer would be no news, and a verdict is likely to follow soon.
  bool answer_can_wait(const Entry& entry) const;
  void notify(PartyId party, Entry& entry);
  /// Whether the newer report can wait: the rank only got on with its work, well within its room.
  static bool routine(const Entry& entry, const Report& newer);
  /// Whether what was kept back has waited long enough.
  bool due(const Entry& entry) const;
  /// Marks the party as gone, or forgets it if the coordinator has no more use for it.
  void lose(PartyId party);
  void forget(PartyId party);

  NodeId self_;
  SessionMark mark_;  ///< Of the next batch.
  Millis lease_;
  Term term_ = 0;
  Millis clock_{0};  ///< The coordinator's, in its last ruling.
  std::uint64_t rulings_ = 0;
  Millis now_ = std::chrono::hours(1);  ///< So that it starts out long silent.
  Millis heard_{0};
  Millis served_{0};
  Millis beaten_{0};
  Millis batched_{0};
  Millis swept_{0};
  Signs signs_;
  Millis lag_{0};
  std::string halted_;
  ClusterMap map_;
  MapNews news_;

  std::map<PartyId, Entry> entries_;
  std::map<Stage, std::size_t> stages_;  ///< How many admitted ranks are at each.
  std::set<PeerId> renewed_;             ///< Since the last sweep.
  std::set<PartyId> changed_;
  std::vector<PartyId> unhurried_;  ///< They go with the next batch, but are no reason for one.
  std::map<TxnId, OpenCopy> copies_;
  std::set<TaskId> tasks_;
  std::deque<std::pair<TaskId, TaskResult>> results_;
  SendWindow window_;
  PartyId resume_at_ = 0;  ///< In `changed_`, so that all get their turn while the window is the limit.
  std::size_t unsettled_turn_ = 0;
  Holdup holdup_ = Holdup::none;
  bool crowd_waits_ = false;
  std::optional<Millis> unserved_for_;  ///< Its own pauses included.
  bool owes_batch_ = false;             ///< The coordinator waits for one.
  /// The session's `committed`, `fates` and `doubted`, until its list of versions is whole. A recovery takes
  /// one testimony of a new incarnation to mean that all without one were given up.
  std::optional<Effects> held_;
  Effects effects_;
};

}  // namespace cairn::commit
