#include "commit/membership_changes.hpp"

#include <algorithm>

#include "base/units.hpp"
#include "commit/protocol/timing.hpp"
#include "commit/room/archive_loss.hpp"
#include "commit/room/room.hpp"
#include "commit/versions/waiting.hpp"

namespace cairn::commit {
namespace {

constexpr Millis round_period = 250ms;
constexpr Millis drain_trusted_for = 60s;  // After it has persisted a version.
constexpr Millis restart_time = 60s;

void save(CoordinatorState& state, const Membership& members) {
  if (members == state.ledger.members()) return;
  state.ledger.save(members);
  state.roster.set_members(members);
}

const NodeRecord& known_node(const Membership& members, NodeId node) {
  if (node >= members.size()) fail(Errc::not_found, "there is no node {}; `cairn status` lists them", node);
  return members[node];
}

// A successor that has never come up does not count, since the node that it replaces will then stay.
std::size_t lasting_nodes(const Membership& members) {
  return std::ranges::count_if(members, [&](const NodeRecord& node) {
    return node.active() && !(node.replaces && members[*node.replaces].active());
  });
}

// Losing a node that is down already costs no room, so only the count can speak against it.
void check_leaving(const CoordinatorState& state, OpenVersions& versions, const Membership& after) {
  const Protection protection = state.roster.map().protection();
  if (lasting_nodes(after) < protection.fewest_nodes()) {
    fail(Errc::refused, "{} needs {} nodes, and only {} would be left; add one first",
         name_cluster_with(protection), protection.fewest_nodes(), lasting_nodes(after));
  }
  const std::vector<NodeId> now = state.roster.taking_nodes();
  std::vector<NodeId> left = now;
  std::erase_if(left, [&](NodeId node) { return !after[node].active(); });
  if (left == now) return;
  if (left.size() < protection.fewest_domains()) {
    fail(Errc::refused,
         "only {} of the other nodes are up, and a cluster needs {}; bring the rest back first", left.size(),
         protection.fewest_domains());
  }
  std::uint64_t held = 0;
  for (const auto& [txn, version] : versions.all()) held += version.ranks.room();
  // Busy writers refill whatever drains, until the node's leaving holds them back.
  const bool draining = state.last_persisted && state.now - *state.last_persisted < drain_trusted_for;
  if (!draining) held += state.ledger.unpersisted_totals().footprint;
  const std::uint64_t room = writable(state.roster.capacity_of(left, domains_of(after)));
  if (held > room) {
    fail(Errc::buffer_full,
         "the other nodes take {}, but {} is not yet persisted; add a node, or wait for the drain",
         format_size(room), format_size(held));
  }
}

// The next coordinator may find that archive out, and cannot then see it for itself.
void note_older_archive(Ledger& ledger, const DrainPlan& drain) {
  const bool behind = drain.may_be_behind();
  const bool known = behind ? drain.tried_archive() : drain.checked();
  if (!known || ledger.cluster().archive_behind == behind) return;
  ClusterRecord cluster = ledger.cluster();
  cluster.archive_behind = behind;
  ledger.save(cluster);
}

}  // namespace

void enlist(CoordinatorState& state, const query::Enlist& order) {
  Membership members = state.ledger.members();
  const NodeRecord& node = order.node;
  if (order.number < members.size() && members[order.number].address == node.address &&
      members[order.number].replaces == node.replaces && members[order.number].active()) {
    return;
  }
  for (const NodeId other : present_nodes(members)) {
    if (members[other].address == node.address) {
      fail(Errc::refused, "node {} has the address {}; to give it new hardware, just start it there", other,
           to_string(members[other].address));
    }
    if (node.replaces && members[other].replaces == node.replaces)
      fail(Errc::refused, "node {} is to replace node {} already; retire it first", other, *node.replaces);
  }
  if (order.number != members.size()) {
    fail(Errc::refused,
         "the cluster has had {} nodes, but this configuration lists {}; use the cluster.toml to which the "
         "last one was added",
         members.size(), order.number);
  }
  if (node.replaces && !known_node(members, *node.replaces).active())
    fail(Errc::refused, "node {} is retiring or has retired; use `cairn add`", *node.replaces);
  if (members.size() >= limits::nodes)
    fail(Errc::refused, "a cluster can have {} nodes, the retired ones included", limits::nodes);
  members.emplace_back(node).tenure = Tenure::active;
  save(state, members);
}

void dismiss(CoordinatorState& state, OpenVersions& versions, const std::vector<NodeId>& nodes) {
  Membership members = state.ledger.members();
  for (const NodeId node : nodes) {
    if (known_node(members, node).active()) members[node].tenure = Tenure::leaving;
  }
  if (members == state.ledger.members()) return;
  check_leaving(state, versions, members);
  save(state, members);
}

void relist(CoordinatorState& state, const query::Relist& found) {
  std::vector<Group> groups = state.ledger.groups();
  for (const auto& [place, node] : found.holders) {
    if (found.group >= groups.size() || place >= groups[found.group].size())
      fail(Errc::invalid, "group {} has no slot {}", found.group, place);
    Slot& slot = groups[found.group][place];
    if (!known_node(state.ledger.members(), node).retired() && std::ranges::count(slot, node) == 0)
      slot.push_back(node);
  }
  if (groups == state.ledger.groups()) return;
  state.ledger.save(groups);
  state.roster.set_groups(groups);
}

void MembershipChanges::advance() {
  note_older_archive(state_.ledger, drain_);
  // At once when a node returns, so that a new parity applies to the very next version.
  const bool upheaval =
      std::exchange(noted_at_upheaval_, state_.roster.upheavals()) != state_.roster.upheavals();
  if (upheaval || state_.now >= next_round_) note_places();
  if (state_.now < next_round_) return;
  next_round_ = state_.now + round_period;
  begin_replacements();
  const std::vector<NodeId> active = active_nodes(state_.ledger.members());
  if (!active_ || !std::ranges::includes(active, *active_)) await_open_versions();
  active_ = active;
  std::erase_if(awaited_, [this](TxnId txn) { return !versions_.all().contains(txn); });
  // What repair knows must not be older than the last change.
  repair_.observe();
  retire_those_done();
  regroup_nodes();
  tell_bequests();
}

void MembershipChanges::await_open_versions() {
  for (const auto& [txn, version] : versions_.all()) awaited_.insert(txn);
}

void MembershipChanges::note_places() {
  std::optional<Membership> members;
  for (const NodeId node : state_.roster.up_nodes()) {
    const NodeFacts& facts = state_.roster.facts(node);
    NodeRecord record = state_.ledger.members()[node];
    if (!facts.host.empty()) std::tie(record.host, record.rack) = std::tie(facts.host, facts.rack);
    record.protection = facts.protection.value_or(record.protection);
    if (record == state_.ledger.members()[node]) continue;
    if (!members) members = state_.ledger.members();
    (*members)[node] = std::move(record);
  }
  if (members) save(state_, *members);
}

void MembershipChanges::begin_replacements() {
  replacing_.clear();
  for (const NodeId node : active_nodes(state_.ledger.members())) {
    const auto predecessor = state_.ledger.members()[node].replaces;
    if (!predecessor || !state_.ledger.members()[*predecessor].active()) continue;
    const auto begun = attempt([&] {
      if (!state_.roster.map().up(node)) fail(Errc::unavailable, "it has yet to be started");
      return dismiss(state_, versions_, {*predecessor}), Done{};
    });
    if (!begun.ok()) {
      replacing_[node] =
          fmt::format("node {} is to replace node {}, but {}", node, *predecessor, begun.failure().message);
    }
  }
}

bool MembershipChanges::may_need(TxnId open, NodeId leaving) const {
  // A writer may have chosen the node's slot and sent nothing yet. That is harmless if another holds it now.
  for (const Group& group : state_.ledger.groups()) {
    if (std::ranges::any_of(group,
                            [&](const Slot& slot) { return !slot.empty() && slot.front() == leaving; }))
      return true;
  }
  return state_.roster.map().up(leaving) &&
         std::ranges::count(state_.roster.facts(leaving).unsettled, open) > 0;
}

bool MembershipChanges::long_dead(NodeId node) const {
  // Before the first version there is nothing to move, and a new cluster's nodes may still be starting.
  if (!state_.ledger.has_records()) return false;
  const NodeSessions& roster = state_.roster;
  return !roster.map().up(node) && state_.now - roster.last_up(node) > state_.settings.replace_after;
}

std::set<NodeId> MembershipChanges::missed_nodes() const {
  std::set<NodeId> missed;
  for (const NodeId node : state_.roster.map().down_nodes()) {
    if (state_.now - state_.roster.last_up(node) <= timing::node_silence) continue;
    for (const auto& [txn, version] : versions_.all()) {
      // It may have died before it reported its shards, or hold those of a base.
      if (version.most_bytes.contains(node) || (version.indexed() && !version.trouble.ok()))
        missed.insert(node);
    }
  }
  return missed;
}

std::string MembershipChanges::obstacle(NodeId leaving) const {
  if (leaving == state_.settings.self) return "another node to become the coordinator";
  const NodeFacts& own = state_.roster.facts(state_.settings.self);
  const std::vector<NodeId>& seats = own.catalog_seats;
  const std::size_t wanted = std::clamp<std::size_t>(state_.roster.taking_nodes().size(), limits::min_nodes,
                                                     state_.roster.map().protection().catalog_seats());
  if (seats.size() < wanted || std::ranges::count(seats, leaving) > 0)
    return "the catalog to reach its strength on other nodes";
  for (const auto& [txn, version] : versions_.all()) {
    if (awaited_.contains(txn) && may_need(txn, leaving)) return name_commit(state_, versions_, version);
  }
  // No repair moves the staged copies of a version that had been persisted. A dead node has none to give.
  const bool dead =
      !state_.roster.map().up(leaving) && state_.now - state_.roster.last_up(leaving) > restart_time;
  // The looks for what an older copy of the archive lacks have not ended, or cannot begin.
  const ClusterRecord& cluster = state_.ledger.cluster();
  const bool doubted =
      state_.uncompared() || drain_.may_be_behind() || cluster.archive_behind || cluster.log_lacks_records;
  if (doubted && !dead && state_.ledger.has_records())
    return "the archive to show that it has the persisted versions";
  if (const auto kept = only_buffered(state_.ledger); !kept.empty() && !dead)
    return name_of(*kept.front()) + ", which the archive has lost, to be persisted again or replaced";
  if (state_.roster.map().up(leaving) && state_.roster.facts(leaving).evicting.oldest && !repair_.first_due())
    return "its persisted versions to be seen in the archive, and evicted";
  const auto due = repair_.first_due();
  return due ? name_of(state_.ledger.at(*due)) + " to be persisted, or whole on other nodes" : "";
}

void MembershipChanges::retire_those_done() {
  for (const NodeId node : present_nodes(state_.ledger.members())) {
    if (state_.ledger.members()[node].active() || !obstacle(node).empty()) continue;
    Membership members = state_.ledger.members();
    members[node].tenure = Tenure::retired;
    save(state_, members);
  }
}

Spaces MembershipChanges::survey_spaces() const {
  const NodeSessions& roster = state_.roster;
  Spaces spaces;
  for (const NodeId node : roster.taking_nodes()) {
    if (roster.map().avoided(node) && roster.facts(node).lacks_room()) spaces.cramped.insert(node);
  }
  // A node only guesses what it is owed until it has read the tables, so repair must have tried.
  if (spaces.cramped.empty() || !repair_.fell_short()) return {};
  for (const NodeId node : roster.writable_nodes()) {
    if (roster.facts(node).due_bytes() == 0) spaces.unused.insert(node);
  }
  return spaces;
}

void MembershipChanges::regroup_nodes() {
  const NodeSessions& roster = state_.roster;
  const auto long_dead = std::bind_front(&MembershipChanges::long_dead, this);
  const bool moved = awaited_.empty() && repair_.idle() && !state_.uncompared();
  Spaces spaces = survey_spaces();
  spaces.all_unused = versions_.all().empty() && state_.ledger.committed().empty() &&
                      state_.ledger.at_risk().empty() && !roster.any_impaired();
  const std::set<NodeId> missed = missed_nodes();
  if (!missed.empty()) spaces.emptier = emptier_nodes(roster);
  spaces.spares_untried = !missed.empty() && std::ranges::none_of(versions_.all(), [](const auto& entry) {
    const OpenVersion& version = entry.second;
    return !version.trouble.ok() && (version.surveyed || !version.repair);
  });
  const std::tuple seen(roster.upheavals(), std::ranges::count_if(*active_, long_dead), moved,
                        roster.writable_nodes(), spaces, missed);
  if (seen == at_rest_) return;
  ClusterRecord cluster = state_.ledger.cluster();
  const std::vector<Group> groups =
      regroup(roster.map(), long_dead, moved, spaces, missed, &cluster.lent_slots);
  if (cluster.lent_slots != state_.ledger.cluster().lent_slots) state_.ledger.save(cluster);
  if (groups == state_.ledger.groups()) {
    at_rest_ = seen;
    return;
  }
  state_.ledger.save(groups);
  state_.roster.set_groups(groups);
  await_open_versions();
}

void MembershipChanges::tell_bequests() {
  NodeSessions& roster = state_.roster;
  std::vector<std::uint64_t> slots(roster.size());
  std::vector<std::pair<NodeId, NodeId>> handed;  // From, and to.
  for (const Group& group : roster.map().groups) {
    for (const Slot& slot : group) {
      for (const NodeId node : slot) ++slots[node];
      if (slot.size() > 1) handed.emplace_back(slot[1], slot[0]);
    }
  }
  std::vector<std::uint64_t> bequests(roster.size());
  for (const auto& [from, to] : handed) {
    for (const auto& [txn, bytes] : roster.facts(from).open_bytes) {
      if (awaited_.contains(txn) && !repair_.open().in_place(txn)) bequests[to] += bytes / slots[from];
    }
  }
  if (std::exchange(told_at_upheaval_, roster.upheavals()) != roster.upheavals()) told_none_.clear();
  // Early in a term, a former holder may not have reported yet.
  const bool all_heard = state_.now > silence_among(roster.size(), timing::node_silence);
  for (const NodeId node : roster.taking_nodes()) {
    if (bequests[node] > 0) told_none_.erase(node);
    if (bequests[node] > 0 || (all_heard && told_none_.insert(node).second))
      roster.ruling(node).bequeathed_bytes = bequests[node];
  }
}

void MembershipChanges::describe(Health& health) const {
  const Membership& members = state_.ledger.members();
  for (const NodeId node : present_nodes(members)) {
    const auto predecessor = members[node].replaces;
    if (!members[node].active()) {
      const std::string awaited = obstacle(node);
      health.changes.push_back(
          fmt::format("node {} is retiring{}{}", node, awaited.empty() ? "" : ", and waits for ", awaited));
    } else if (predecessor && members[*predecessor].active()) {
      const auto known = replacing_.find(node);
      health.changes.push_back(known != replacing_.end()
                                   ? known->second
                                   : fmt::format("node {} is to replace node {}", node, *predecessor));
    } else if (predecessor && !members[*predecessor].retired() && !state_.roster.map().up(node)) {
      health.changes.push_back(
          fmt::format("node {} would take over node {}'s shards, but it is not running", node, *predecessor));
    }
  }
}

}  // namespace cairn::commit
