// The table of evidence beside a plain model, which sees only what nodes are told to do and what they answer.
#include <gmock/gmock.h>

#include <random>

#include "unit/commit/rig.hpp"

namespace cairn::commit {
namespace {

class SeededEvidence : public testing::TestWithParam<int> {
 protected:
  static constexpr VersionId versions = 6;
  static constexpr std::uint32_t segments = 8;  ///< Each version's, from two ranks.
  static format::SegmentId segment(std::uint32_t number) { return {{.rank = number % 2}, number / 2}; }
  /// Each run has two, so the even ones are restart points.
  static bool is_point(VersionId version) { return version % 2 == 0; }

  enum class Pack : std::uint8_t { sound, gone, rotten };
  struct Running {
    NodeId node;
    CheckTask task;
    Millis began;
    Millis ends;
  };
  /// What the archive has answered about a version, with nothing amiss.
  struct Seen {
    Millis look = -1h;
    Millis look_or_glance = -1h;
    std::array<Millis, segments> read_counts_until{};
    Millis whole_began = -1h;
    Millis deep_began = -1h;
  };
  struct Client {
    query::CheckArchived query;
    Millis since;
  };

  SeededEvidence() {
    rig.log = [](const Task&) { return TaskResult{}; };
    rig.sweep = [](const SweepTask&) { return TaskResult{}; };
    rig.watch = [this](NodeId node, const Relay::Effects& effects) {
      for (const TaskId id : effects.cancelled) running.erase(id);
      for (const auto& [id, task] : effects.started) {
        const auto* check = std::get_if<CheckTask>(&task);
        const Millis takes(draw(calm ? 300 : draw(20) == 0 ? 12'000 : 900));
        if (check != nullptr) running[id] = {node, *check, now, now + takes};
      }
    };
    Ledger ledger({});
    for (VersionId version = 1; version <= versions; ++version) {
      Record record{
          txn_of(version), fmt::format("run{}", (version + 1) / 2), version, "job", 0, 1, State::persisted,
          version};
      record.root = {{{{record.txn}}, 100, Rig::everywhere}, 0, 100};
      record.revision = record.published = 1;
      ledger.save(record);
    }
    rig.store(ledger.take_changes());
    rig.fail_over();
    rig.pass(1s);
  }

  std::uint32_t draw(std::uint32_t bound) { return random() % bound; }

  TaskResult carry_out(const Running& one) {
    const CheckTask& task = one.task;
    const TxnId txn = task.portion.root.segment.id.pack.txn;
    if (outage || (!calm && draw(10) == 0)) return {failure(Errc::unavailable, "no answer")};
    if (task.mends) packs[txn] = Pack::sound;
    const bool reads = task.reads || task.suspects.contains({txn});
    if (packs[txn] == Pack::gone || (packs[txn] == Pack::rotten && reads))
      return {.packs = {{{txn}}, packs[txn] == Pack::rotten}};
    Seen& known = seen[txn];
    if (task.is_look()) known.look_or_glance = now;
    if (task.is_look() && !task.glances) known.look = now;
    if (task.only_buffered) {
      for (std::uint32_t number = 0; number < segments; ++number) {
        if ((task.within && !task.within->covers(segment(number))) || task.beyond.covers(segment(number)))
          continue;
        known.read_counts_until.at(number) =
            std::max(known.read_counts_until.at(number), now + std::max<Millis>(5s, now - one.began));
      }
    } else if (task.scope == CheckTask::Scope::whole) {
      known.whole_began = one.began;
      if (task.reads) known.deep_began = one.began;
    }
    return {};
  }

  void tick() {
    rig.pass(100ms);
    now += 100ms;
    std::erase_if(running, [this](const auto& entry) {
      if (now < entry.second.ends) return false;
      return rig.relays[entry.second.node].finished(entry.first, carry_out(entry.second)), true;
    });
    rig.settle(2);
  }

  bool has_loss(TxnId txn) { return rig.ask(query::ByTxn{txn}).records.at(0).loss.has_value(); }

  bool is_cleared(VersionId version, const std::optional<format::Reach>& part = {}) {
    const TxnId txn = txn_of(version);
    query::MayEvict question{{txn}};
    if (part) question.parts[txn] = *part;
    Answer answer = rig.ask(question);
    const bool all = answer.cleared.contains(txn);
    const Millis lease = all ? answer.cleared[txn] : answer.parts_cleared[txn];
    if (lease == 0ms) return false;
    EXPECT_FALSE(has_loss(txn));
    EXPECT_LE(now + lease, seen[txn].look + 30s);
    EXPECT_LE(now + lease, seen[txn].look_or_glance + 1250ms);
    for (std::uint32_t number = 0; number < segments && is_point(version); ++number) {
      if (all || part.value().covers(segment(number)))
        EXPECT_LE(now + lease, seen[txn].read_counts_until.at(number) + 100ms);
    }
    return true;
  }

  void poll_clients() {
    std::erase_if(clients, [this](const Client& client) {
      const Answer answer = rig.ask(client.query);
      const Seen& known = seen[client.query.txn];
      if (answer.checked && answer.checked->ok() && !answer.records.at(0).loss)
        EXPECT_GE(client.query.reads ? known.deep_began : known.whole_began, client.since);
      return answer.checked.has_value();
    });
  }

  std::mt19937 random{static_cast<std::uint32_t>(GetParam())};
  Rig rig;
  Millis now{0};
  bool outage = false;
  bool calm = false;
  std::map<TaskId, Running> running;
  std::map<TxnId, Pack> packs;
  std::map<TxnId, Seen> seen;
  std::vector<Client> clients;
};

TEST_P(SeededEvidence, NothingPassesOnWeakerEvidenceThanItNeedsAndAllEndsWell) {
  std::multimap<VersionId, std::optional<format::Reach>> awaited;  // As by several nodes.
  int cleared = 0;
  for (int step = 0; step < 600 && !HasFailure(); ++step) {
    const VersionId version = 1 + draw(versions);
    const std::uint32_t event = draw(200);
    if (event == 0 || (outage && event < 4)) outage = !outage;
    if (event == 4) running.clear(), seen.clear(), rig.fail_over(), rig.settle();
    if (event == 5 || event == 6) packs[txn_of(version)] = event == 5 ? Pack::gone : Pack::rotten;
    if (event >= 10 && event < 20) clients.push_back({{txn_of(version), random(), draw(2) == 0}, now});
    if (event >= 20 && event < 30) awaited.erase(version);
    if (event >= 30 && event < 50) {
      std::optional<format::Reach>& part = awaited.emplace(version, std::nullopt)->second;
      if (event >= 34) part.emplace().add(segment(draw(segments))), part->add(segment(draw(segments)));
    }
    poll_clients();
    for (const auto& [one, part] : awaited) cleared += is_cleared(one, part) ? 1 : 0;
    tick();
  }
  EXPECT_GT(cleared, 0);

  calm = true;
  outage = false;
  for (VersionId version = 1; version <= versions; ++version)
    clients.push_back({{txn_of(version), random(), true}, now});
  for (int step = 0; step < 300; ++step) poll_clients(), tick();
  EXPECT_TRUE(clients.empty());
  for (VersionId version = 1; version <= versions; ++version) {
    for (int asks = 0; asks < 20 && !is_cleared(version); ++asks) tick();
    EXPECT_TRUE(is_cleared(version));
    EXPECT_EQ(packs[txn_of(version)], Pack::sound);
  }
  EXPECT_THAT(rig.ask(query::Health{}).health.problems, testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, SeededEvidence, testing::Range(0, 40));

}  // namespace
}  // namespace cairn::commit
