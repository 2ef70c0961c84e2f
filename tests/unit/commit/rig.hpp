// A coordinator and four relays, joined by a perfect network and a catalog that by default writes at once.
#pragma once

#include "commit/coordinator.hpp"
#include "commit/ledger/bootstrap.hpp"
#include "commit/ledger/groups.hpp"
#include "commit/relay.hpp"

namespace cairn::commit {

inline TxnId txn_of(VersionId version) { return make_txn(1, version << 16); }

class Rig {
 public:
  static constexpr std::uint32_t nodes = 4;
  static constexpr Millis lease = 3s;
  static constexpr format::Placement everywhere{0, 0b1111};

  Rig() {
    Ledger ledger({});
    found(ledger, {}, Membership(nodes));
    store(ledger.take_changes());
    for (NodeId node = 0; node < nodes; ++node) relays.emplace_back(node, boot_of(node), lease);
    fail_over();
    settle();
  }

  static BootId boot_of(NodeId node) { return 100 + node; }

  /// A holding with a shard on each of the first nodes.
  static Holding held_by(std::uint8_t holders) {
    Holding holding{everywhere};
    for (std::uint8_t node = 0; node < holders; ++node)
      holding.holders.push_back({node, node, boot_of(node)});
    return holding;
  }

  /// A new coordinator takes office, and has heard nothing yet.
  void fail_over() {
    ++term;
    write_.reset();
    coordinator.emplace(Settings{0, term, 1, 0, false, lease, 600s, term}, Ledger(catalog));
    for (Relay& relay : relays) relay.follow(term);
  }

  /// A new coordinator finds these in the catalog. Those beyond the four never start.
  void set_members(const Membership& members) {
    Ledger ledger(catalog);
    ledger.save(members);
    store(ledger.take_changes());
    fail_over();
  }

  /// A writer's report reaches its home, with its keys if it has finished, and a fresh date if it has none.
  void report(NodeId home, Report report) {
    if (report.date.term == 0) report.date = relays[home].date();
    if (report.writing && report.writing->receipt)
      relays[home].keys_arrived(report.party, true, report.writing->receipt->revised);
    relays[home].receive(report.party, {report});
  }

  /// Passes a relay's batch to the coordinator, and carries out its other effects.
  void upward(NodeId node) {
    if (dead.contains(node)) return;
    Relay& relay = relays[node];
    Relay::Effects effects = relay.take(relay.heartbeat_due() ? std::optional(facts[node]) : std::nullopt);
    if (watch) watch(node, effects);
    if (effects.batch)
      most_bytes_at_once = std::max(most_bytes_at_once, serial::encode(*effects.batch).size());
    if (effects.batch) coordinator->receive(std::move(*effects.batch));
    for (const auto& [peer, notice] : effects.notices) {
      if (notice.verdict) verdicts[notice.party] = *notice.verdict;
    }
    for (const auto& [id, task] : effects.started) {
      if (const auto result = work(task)) relay.finished(id, *result);
      if (const auto* drain = std::get_if<DrainTask>(&task); drain != nullptr && drain->held) held.insert(id);
    }
    for (const TaskId id : effects.released) held.erase(id);
  }

  /// Lets the coordinator decide, and passes its rulings to the relays.
  void downward() {
    coordinator->step();
    if (auto changes = coordinator->outbox().begin_flush()) write_ = std::move(changes);
    if (!slow_catalog) end_write();
    Output output = coordinator->outbox().release();
    std::map<NodeId, std::size_t> bytes;
    for (auto& [node, ruling] : output.rulings) {
      most_bytes_at_once = std::max(most_bytes_at_once, bytes[node] += serial::encode(ruling).size());
      if (node != deaf) relays[node].receive(std::move(ruling));
    }
    for (auto& [ticket, reply] : output.answers) answers[ticket] = answer = std::move(reply);
  }

  /// The write under way, if there is one, becomes durable.
  void end_write() {
    if (!write_) return;
    store(*std::exchange(write_, {}));
    coordinator->outbox().end_flush();
  }

  /// Exchanges messages until a commit has had time to happen. No time passes.
  void settle(int rounds = 10) {
    for (; rounds > 0; --rounds) {
      for (NodeId node = 0; node < nodes; ++node) upward(node);
      downward();
    }
  }

  void pass(Millis time) {
    for (; time > 0ms; time -= 100ms) {
      coordinator->pass(100ms);
      for (Relay& relay : relays) relay.pass(100ms);
      settle(2);
    }
  }

  /// One copy of a request reaches the coordinator.
  Answer deliver(const Ask& copy) {
    coordinator->ask(1, copy);
    downward();
    return answer;
  }

  Answer ask(const Query& query) {
    const auto turn = deliver({query}).again_with;
    return turn ? deliver({.query = query, .turn = *turn}) : answer;
  }

  Term term = Term{1} << 32;
  std::map<std::string, std::string> catalog;
  std::optional<Coordinator> coordinator;
  std::vector<Relay> relays;
  std::vector<NodeFacts> facts{nodes, NodeFacts{GiB}};
  std::map<PartyId, Verdict> verdicts;  ///< The last that each party heard.
  Answer answer;                        ///< The last.
  std::map<Ticket, Answer> answers;
  std::optional<NodeId> deaf;
  std::set<NodeId> dead;      ///< They say nothing.
  bool slow_catalog = false;  ///< A write lasts until `end_write`.
  std::uint8_t shards_after_repair = nodes;
  Status build_failure;
  int repairs = 0;
  bool repairs_end = true;
  int drains = 0;  ///< Shares that were started.
  bool drains_fail = false;
  std::set<TaskId> held;  ///< Drains that have not been released.
  bool log_answers = false;
  bool packs_are_whole = false;  ///< Otherwise no check of packs ends.
  std::function<TaskResult(const SweepTask&)> sweep;
  std::function<std::optional<TaskResult>(const LoanTask&)> loan;  ///< Otherwise the archive has it all.
  std::function<std::optional<TaskResult>(const Task&)> log;       ///< Is given publications and audits.
  std::function<void(NodeId, const Relay::Effects&)> watch;
  std::size_t most_bytes_at_once = 0;  ///< In a batch, or in one step's rulings for a node.

  void store(const std::vector<catalog::Change>& changes) {
    for (const catalog::Change& change : changes) {
      catalog.erase(change.key);
      if (change.value) catalog[change.key] = *change.value;
    }
  }

 private:
  /// No drain ever succeeds.
  std::optional<TaskResult> work(const Task& task) {
    if (const auto* build = std::get_if<BuildTask>(&task)) {
      if (!build_failure.ok()) return TaskResult{build_failure};
      TaskResult built{.holdings = {held_by(nodes)}, .root = {{{{build->txn}}, 100, everywhere}, 0, 100}};
      std::ranges::copy(build->holdings, std::back_inserter(built.holdings));
      for (const KeySource& source : build->sources) {
        if (source.home >= nodes) return TaskResult{failure(Errc::invalid, "no such node")};
        auto holdings =
            attempt([&] { return relays[source.home].receipts_of(source.writers, source.revised).holdings; });
        if (!holdings.ok()) return TaskResult{holdings.failure()};
        std::ranges::copy(holdings.value(), std::back_inserter(built.holdings));
      }
      return built;
    }
    if (const auto* search = std::get_if<LoanTask>(&task)) return loan ? loan(*search) : TaskResult{};
    if (const auto* order = std::get_if<SweepTask>(&task); order != nullptr && sweep) return sweep(*order);
    if (log && (std::holds_alternative<PublishTask>(task) || std::holds_alternative<AuditTask>(task)))
      return log(task);
    if (log_answers && std::holds_alternative<PublishTask>(task)) return TaskResult{};
    if (packs_are_whole && std::holds_alternative<CheckTask>(task)) return TaskResult{};
    if (std::holds_alternative<DrainTask>(task)) {
      ++drains;
      if (drains_fail) return TaskResult{failure(Errc::unavailable, "rejected")};
    }
    if (!std::holds_alternative<RepairTask>(task)) return std::nullopt;
    ++repairs;
    if (!repairs_end) return std::nullopt;
    return TaskResult{.holdings = {held_by(shards_after_repair)}};
  }

  std::optional<std::vector<catalog::Change>> write_;
};

inline Report claim_of(PartyId party, const std::string& job) { return {party, 0, "run", job, "host"}; }

inline Report writer_of(PartyId party, VersionId version, std::uint32_t rank = 0, std::uint32_t ranks = 1) {
  Report report = claim_of(party, "job");
  report.writing = {version, 0, rank, ranks};
  return report;
}

inline Report finished(Report report, std::uint8_t holders = Rig::nodes) {
  ++report.serial;
  report.writing->receipt = {.holdings = {Rig::held_by(holders)}};
  return report;
}

}  // namespace cairn::commit
