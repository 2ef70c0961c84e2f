#include "commit/repair/repair_plan.hpp"

#include <algorithm>
#include <ranges>

#include "base/units.hpp"
#include "commit/protocol/stripes.hpp"
#include "commit/protocol/timing.hpp"
#include "commit/repair/decision.hpp"
#include "commit/versions/loss.hpp"

namespace cairn::commit {
namespace {

constexpr std::size_t most_running = 4;
constexpr std::size_t most_with_bases = 16;
// Any change of the nodes ends this rest.
constexpr Millis rest_while_nodes_are_down = 60s;
// Time for a portion to be tried on several nodes, as some may be cut off from one that it needs.
constexpr Millis tries_elsewhere = 10s;

bool lacks_only_dead_nodes(const NodeSessions& roster, const Holding& holding) {
  const ClusterMap& map = roster.map();
  if (holding.placement.group_number() >= map.groups.size()) return false;
  const Group& group = map.groups[holding.placement.group_number()];
  const std::uint32_t missing = holding.placement.slots & ~roster.live_slots(holding);
  for (std::size_t slot = 0; slot < group.size(); ++slot) {
    if ((missing >> slot & 1) != 0 && !group[slot].empty() && map.up(group[slot].front())) return false;
  }
  return true;
}

std::vector<NodeId> by_pinned_bytes(const NodeSessions& roster) {
  std::vector<NodeId> nodes = roster.up_nodes();
  std::ranges::sort(nodes, {}, [&](NodeId node) { return std::pair(roster.facts(node).pinned_bytes, node); });
  return nodes;
}

}  // namespace

std::set<NodeId> emptier_nodes(const NodeSessions& roster) {
  const std::vector<NodeId> nodes = by_pinned_bytes(roster);
  std::set<NodeId> emptier;
  for (const NodeId node : nodes) {
    if (roster.facts(node).pinned_bytes < roster.facts(nodes[nodes.size() / 2]).pinned_bytes / 2)
      emptier.insert(node);
  }
  return emptier;
}

std::vector<NodeId> gatherers(const NodeSessions& roster) {
  std::vector<NodeId> nodes = by_pinned_bytes(roster);
  nodes.erase(nodes.begin(), nodes.begin() + std::ssize(emptier_nodes(roster)));
  for (const Group& group : roster.map().groups) {
    for (const Slot& slot : group) {
      if (slot.size() > 1 && nodes.size() > 1 && is_second_slot(roster.map(), group, slot))
        std::erase(nodes, slot.front());
    }
  }
  return nodes;
}

void RepairPlan::observe() {
  if (std::exchange(upheavals_, state_.roster.upheavals()) == state_.roster.upheavals()) return;
  // A repair under way may have counted shards that are now gone, so it starts again. Its work is kept.
  running_.clear();
  // The newest go first: a restart needs them, and the drain reaches them last.
  for (const auto& [order, txn] : state_.ledger.committed() | std::views::reverse) doubt(txn);
  for (const TxnId txn : kept_) doubt(txn);
}

// Nothing has repaired a version while it counted as persisted.
void RepairPlan::keep(const std::vector<TxnId>& txns) {
  if (txns == told_kept_ && lenders_.empty()) return;
  told_kept_ = txns;
  const std::set<TxnId> before = std::exchange(kept_, {});
  lenders_.clear();
  for (const TxnId txn : txns) {
    const Record& record = state_.ledger.at(txn);
    if (record.state == State::aborted || record.state == State::open) continue;
    kept_.insert(txn);
    // A lost version's own table may be gone, so its heirs see to what they borrow.
    for (const Record* heir : outliving(state_.ledger, record)) {
      if (!heir->readable()) continue;
      kept_.insert(heir->txn);
      lenders_[heir->txn].insert(txn);
    }
  }
  for (const TxnId txn : kept_) {
    if (!before.contains(txn)) doubt(txn);
  }
}

bool RepairPlan::needs_parity(TxnId txn) const {
  return state_.ledger.at(txn).state == State::committed || kept_.contains(txn);
}

void RepairPlan::doubt(TxnId txn) {
  if (!due_.contains(txn)) line_up(txn);
  due_[txn] = {.at = state_.now, .trouble = due_[txn].trouble, .last_spare = due_[txn].last_spare};
  tell_nodes(txn);
}

std::optional<TxnId> RepairPlan::first_due() const {
  const auto due = std::ranges::find_if(
      due_, [this](const auto& entry) { return state_.ledger.at(entry.first).state == State::committed; });
  return due == due_.end() ? std::nullopt : std::optional(due->first);
}

void RepairPlan::add(TxnId txn) {
  due_[txn] = {.at = state_.now,
               .spare = true,
               .last_spare = static_cast<std::uint32_t>(state_.roster.map().protection().margin())};
  line_up(txn);
  tell_nodes(txn);
}

void RepairPlan::line_up(TxnId txn) {
  line_.erase(std::exchange(turns_[txn], ++last_turn_));
  line_[last_turn_] = txn;
}

void RepairPlan::tell_nodes(TxnId txn) {
  for (const NodeId node : state_.roster.taking_nodes()) state_.roster.ruling(node).doubted.push_back(txn);
}

std::vector<TxnId> RepairPlan::doubted_bases(const Record& record) const {
  std::vector<TxnId> doubted;
  for (const Record* heir = &record; heir->base && !due_.empty();) {
    heir = state_.ledger.find(heir->base->txn);
    if (heir == nullptr || heir->state != State::committed) break;
    if (const auto due = due_.find(heir->txn); due != due_.end() && !due->second.spare)
      doubted.push_back(heir->txn);
  }
  return doubted;
}

bool RepairPlan::start(TxnId txn, std::size_t places) {
  if (running_.size() >= places) return false;
  const Record& record = state_.ledger.at(txn);
  const auto make = [this, txn](const Portion& portion) {
    RepairTask task{portion, state_.ledger.at(txn).state != State::committed};
    if (const auto found = lenders_.find(txn); found != lenders_.end()) task.lenders = found->second;
    return task;
  };
  if (due_.at(txn).at > state_.now || running_.contains(txn)) return true;
  // A node that one gatherer does not hear may answer the next.
  std::vector<NodeId> nodes = gatherers(state_.roster);
  if (!nodes.empty()) std::ranges::rotate(nodes, nodes.begin() + due_.at(txn).tries % std::ssize(nodes));
  running_.try_emplace(txn, record, nodes, make);
  return true;
}

void RepairPlan::advance(OpenVersions& versions) {
  open_.advance(versions);
  const auto settled = [this](const auto& entry) { return !needs_parity(entry.first); };
  std::erase_if(running_, settled);
  std::erase_if(due_, settled);
  std::erase_if(weakest_, settled);
  std::erase_if(crowded_, [this](TxnId txn) { return !needs_parity(txn); });

  std::set<TxnId> bases;
  for (const auto& [txn, version] : versions.all())
    std::ranges::copy(doubted_bases(version.record), std::inserter(bases, bases.end()));
  // What they have done is kept.
  if (open_.yields())
    std::erase_if(running_, [&](const auto& entry) { return !bases.contains(entry.first); });
  for (const TxnId base : bases) start(base, most_with_bases);
  for (auto next = line_.begin(); !open_.yields() && next != line_.end();) {
    if (!due_.contains(next->second)) {
      turns_.erase(next->second);
      next = line_.erase(next);
    } else if (!start((next++)->second, most_running)) {
      break;
    }
  }
  for (auto entry = running_.begin(); entry != running_.end();) {
    auto& [txn, spread] = *entry;
    const bool done = spread.advance(state_.tasks, state_.now);
    const Status trouble = spread.trouble();
    // One that keeps failing must not hold its place while others wait.
    Millis& untroubled = due_.at(txn).untroubled;
    if (trouble.ok()) untroubled = state_.now;
    const bool hopeful =
        trouble.ok() || (trouble.code == Errc::unavailable &&
                         state_.now - std::max(untroubled, state_.roster.last_mended()) < tries_elsewhere);
    const bool yields = trouble.code == Errc::lost || (!hopeful && due_.size() > most_running);
    if (!done && !yields) {
      ++entry;
      continue;
    }
    const std::vector<Holding> holdings = spread.holdings();
    int least = done ? static_cast<int>(Protection::most_parity) : 0;
    if (holdings.empty()) least = std::min(least, static_cast<int>(state_.roster.map().protection().parity));
    if (done) weakest_[txn] = weakest(holdings);
    for (const Holding& holding : holdings) least = std::min(least, spare_shards(state_.roster, holding));
    const bool whole =
        done && std::ranges::all_of(holdings, std::bind_front(is_whole, std::cref(state_.roster)));
    crowded_.erase(txn);
    if (std::ranges::any_of(holdings, std::bind_front(crowded, std::cref(state_.roster))))
      crowded_.insert(txn);
    if (done && state_.ledger.at(txn).is_aside()) {
      const auto may_return = [this](NodeId node) { return state_.ledger.members()[node].active(); };
      const bool stuck =
          whole ? crowded_.contains(txn) || state_.roster.any_leaving(holdings)
                : due_[txn].surveyed && std::ranges::none_of(state_.roster.map().down_nodes(), may_return);
      // Only its drain would ever end the trouble.
      if (stuck) state_.set_passage(txn, Passage::due);
    }
    const auto surveyed = done ? std::optional<std::uint32_t>(std::max(least, 0)) : std::nullopt;
    if (const Due& before = due_[txn]; surveyed != before.surveyed || trouble.code != before.trouble.code)
      state_.events.emplace_back(event::Repaired{state_.ledger.at(txn), surveyed, trouble.message, whole});
    if (whole && !state_.roster.any_leaving(holdings)) {
      due_.erase(txn);
    } else {
      // A survey has every node ask every other.
      const bool in_vain =
          done && !state_.roster.map().down_nodes().empty() &&
          std::ranges::all_of(holdings, std::bind_front(lacks_only_dead_nodes, std::cref(state_.roster)));
      due_[txn] = {state_.now + (in_vain ? rest_while_nodes_are_down : timing::repair_retry),
                   trouble,
                   least > 0,
                   surveyed,
                   surveyed.value_or(0),
                   whole,
                   due_[txn].tries + 1};
      line_up(txn);
    }
    entry = running_.erase(entry);
  }
}

bool RepairPlan::under_way() const {
  return std::ranges::any_of(running_, [this](const auto& entry) {
    const Due& due = due_.at(entry.first);
    return !due.surveyed && due.trouble.ok();
  });
}

bool RepairPlan::fell_short() const {
  return std::ranges::any_of(due_ | std::views::values,
                             [](const Due& due) { return due.surveyed && !due.whole; });
}

std::vector<Exposure> RepairPlan::exposed() const {
  std::vector<Exposure> all;
  for (const auto& [txn, due] : due_) {
    const Record& record = state_.ledger.at(txn);
    if (!due.surveyed || !due.whole)
      all.push_back({record.run, record.version, due.surveyed, due.trouble.message});
  }
  return all;
}

void RepairPlan::describe(Health& health) const {
  health.versions_awaiting_repair += due_.size();
  health.crowded = !crowded_.empty();
  for (const NodeId node : state_.roster.taking_nodes()) {
    const NodeFacts& facts = state_.roster.facts(node);
    if (due_.empty() || !facts.lacks_room()) continue;
    health.problems.push_back(fmt::format(
        "node {} lacks room for {} of its shards, so their repair waits for the drain or for more room there",
        node, format_size(facts.due_bytes() - facts.capacity_bytes)));
  }
  // Until a survey has ended, each failure domain with a node down may have taken a shard.
  const ClusterMap& map = state_.roster.map();
  const std::uint32_t parity = map.protection().parity;
  const auto down = std::min<std::uint32_t>(map.domains.sizes(map.down_nodes()).size(), parity);
  health.spare_nodes = parity;
  for (const auto& [txn, own] : weakest_) health.spare_nodes = std::min(health.spare_nodes, own.parity);
  for (const auto& [txn, due] : due_) {
    health.spare_nodes = std::min({health.spare_nodes, due.last_spare, due.surveyed.value_or(parity - down)});
    health.needs_recovery |= due.trouble.code == Errc::lost;
    if (due.trouble.ok() || health.problems.size() >= 20) continue;
    health.problems.push_back(
        fmt::format("{} cannot be repaired: {}", name_of(state_.ledger.at(txn)), due.trouble.message));
  }
}

}  // namespace cairn::commit
