#include "commit/prune/skipping.hpp"

#include <ranges>

#include "commit/ledger/line.hpp"
#include "commit/ledger/needed.hpp"
#include "commit/ledger/parent_choice.hpp"
#include "commit/ledger/stored_bytes.hpp"
#include "commit/room/room.hpp"
#include "commit/versions/loss.hpp"

namespace cairn::commit {
namespace {

// Each has a note on every node and a place in its heartbeats, and a run that has ended leaves one.
constexpr std::size_t most_aside = 256;

struct Superseded {
  std::set<VersionId> versions;
  VersionId stay_from = 0;  ///< The fit version before the newest.
};

bool is_wanted(const Ledger::Run& run, const Record& record) {
  return record.pinned || record.loss || record.is_multiple_of(run.rule.drain->every) ||
         (run.rule.keep && record.is_multiple_of(run.rule.keep->keep_every)) ||
         (run.record.pick && run.record.pick->txn == record.txn) || run.being_read.contains(record.txn);
}

// An heir that has outlived a lost base may borrow from that one's bases.
void spare_base(const Ledger& ledger, const Record& heir, std::set<VersionId>& superseded) {
  for (const Record* one = &heir; one != nullptr && one->base;) {
    superseded.erase(one->base->version);
    one = ledger.find(one->base->txn);
    if (one != nullptr && one->readable()) return;
  }
}

void spare_needed(const Ledger& ledger, const Ledger::Run& run, Superseded& found) {
  for (const auto& [version, txn] : run.open) {
    spare_base(ledger, ledger.at(txn), found.versions);
    if (const auto fork = way_back(ledger, ledger.at(txn)); fork && fork->parent)
      found.versions.erase(*fork->parent);
  }
  for (std::size_t count = 0; !found.versions.empty() && count != found.versions.size();) {
    std::set<VersionId> kept;
    const std::ranges::subrange later(run.readable.upper_bound(*found.versions.begin()), run.readable.end());
    for (const auto& [version, txn] : std::views::reverse(later)) {
      if (version < found.stay_from && found.versions.contains(version)) continue;
      // Each of a chain of doubts would keep the one before, and nothing would be skipped.
      if (version > found.stay_from || !run.has_needs || !needs_only_in_doubt(ledger.at(txn)))
        kept.insert(version);
      spare_base(ledger, ledger.at(txn), found.versions);
    }
    count = found.versions.size();
    for (const auto& [version, reason] : needed_by(ledger, run, kept)) found.versions.erase(version);
  }
}

// Only what continues a version supersedes it, so a wrong turn does not cost the line that it has left.
Superseded find_superseded(const Ledger& ledger, const Ledger::Run& run) {
  const RunLine line(ledger, run);
  const Record* newest = line.newest_fit([](const Record& record) { return !record.loss; });
  if (!run.rule.drain || newest == nullptr) return {};
  const Record* before = line.newest_fit([&](const Record& one) { return one.version < newest->version; });
  Superseded found{.stay_from = before != nullptr ? before->version : 0};
  for (const auto& [version, txn] : run.skippable) {
    if (version < newest->version && line.contains(version) && !is_wanted(run, ledger.at(txn)))
      found.versions.insert(version);
  }
  spare_needed(ledger, run, found);
  return found;
}

// Heirs go first, so that a failover leaves none without its base.
void review(CoordinatorState& state, const Ledger::Run& run) {
  const Superseded superseded = find_superseded(state.ledger, run);
  const Passage otherwise = run.rule.drain ? Passage::optional : Passage::due;
  for (const auto skippable = run.skippable; const auto& [version, txn] : std::views::reverse(skippable)) {
    if (!superseded.versions.contains(version)) {
      state.set_passage(txn, otherwise);
    } else if (version >= superseded.stay_from) {
      state.set_passage(txn, Passage::aside);
    } else {
      skip(state, state.ledger.at(txn));
    }
  }
}

// A version is expected to be as large as its run's last, so that its writers never wait for the skip.
std::uint64_t claim_of(const Ledger& ledger, const OpenVersion& version) {
  const Record* last = newest_of(ledger, ledger.run(version.record.run));
  const std::uint64_t asked = version.room() + version.ranks.shortfall() + version.index_wanted;
  return last == nullptr || version.finished() ? asked : std::max(asked, last->totals.footprint);
}

/// `left` is what the runs under the prefix may take, beside their versions that are to drain.
void make_room(CoordinatorState& state, const OpenVersions& versions, std::string_view prefix,
               std::uint64_t left) {
  const Ledger& ledger = state.ledger;
  for (const auto& [txn, version] : versions.all()) {
    if (covers(prefix, version.record.run)) left = less(left, claim_of(ledger, version));
  }
  for (const auto aside = ledger.aside(); const auto& [order, txn] : std::views::reverse(aside)) {
    const Record& record = ledger.at(txn);
    if (!covers(prefix, record.run)) continue;
    record.totals.footprint > left ? skip(state, record) : void(left -= record.totals.footprint);
  }
}

bool nodes_lack_room(const NodeSessions& roster, const OpenVersions& versions) {
  const auto is_full = [&](NodeId node) { return nearly_full(roster.facts(node)); };
  const auto owes = [&](NodeId node) { return is_full(node) && roster.facts(node).owed_bytes > 0; };
  const std::vector<NodeId> nodes = roster.taking_nodes();
  return std::ranges::any_of(nodes, owes) ||
         std::ranges::any_of(versions.all() | std::views::values, [&](const OpenVersion& version) {
           return version.ranks.any_held() &&
                  (version.look_wait > 0ms || std::ranges::any_of(nodes, is_full));
         });
}

}  // namespace

std::string describe(const DrainRule& rule) {
  return rule.every == 0 ? "the newest version"
                         : fmt::format("the newest version and multiples of {}", rule.every);
}

void replace_drain_rule(Ledger& ledger, const std::string& name, const std::optional<DrainRule>& drain,
                        const std::function<bool(const Record&)>& begun) {
  Rule rule = ledger.run(name).rule;
  const bool had_one = std::exchange(rule.drain, drain).has_value();
  ledger.save(name, rule);
  const auto backlog = ledger.unpersisted_by_run().find(name);
  if (had_one || !drain || backlog == ledger.unpersisted_by_run().end()) return;
  for (const auto txns = backlog->second; const auto& [order, txn] : txns) {
    if (Record record = ledger.at(txn); record.passage == Passage::due && !begun(record)) {
      record.passage = Passage::optional;
      ledger.save(record);
    }
  }
}

void review_skips(CoordinatorState& state) {
  Ledger& ledger = state.ledger;
  for (const std::string& name : ledger.take_unreviewed_runs()) {
    if (!ledger.run(name).being_removed()) review(state, ledger.run(name));
  }
  while (ledger.aside().size() > most_aside) skip(state, ledger.at(ledger.aside().begin()->second));
}

void skip_for_room(CoordinatorState& state, const OpenVersions& versions) {
  const Ledger& ledger = state.ledger;
  if (ledger.aside().empty()) return;
  if (nodes_lack_room(state.roster, versions)) return skip_all_aside(state);
  if (versions.all().empty()) return;
  const Room room = survey_room(state, versions);
  make_room(state, versions, "", less(room.limit, room.unpersisted + room.uneven));
  for (const auto& [prefix, quota] : ledger.quotas()) {
    if (quota.buffer_bytes)
      make_room(state, versions, prefix,
                less(*quota.buffer_bytes, committed_usage(ledger, quota).buffer_bytes));
  }
}

void skip_all_aside(CoordinatorState& state) {
  review_skips(state);
  while (!state.ledger.aside().empty()) skip(state, state.ledger.at(state.ledger.aside().begin()->second));
}

}  // namespace cairn::commit
