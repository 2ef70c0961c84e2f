#include "client/cluster/status.hpp"

#include <thread>

#include "catalog/head.hpp"
#include "client/cluster/protocol.hpp"

namespace cairn::client {
namespace {

// The catalog learns of a node's new rack after the map does, so its own word is not enough.
bool seats_are_spread(const std::vector<NodeStatus>& nodes, const Domains& domains) {
  catalog::Nodes seats;
  for (const NodeStatus& node : nodes) {
    if (node.catalog_member) seats.insert(node.node);
  }
  return std::ranges::all_of(domains.sizes({seats.begin(), seats.end()}), [&](std::uint32_t lost) {
    return seats.size() - lost >= catalog::quorum_among(seats);
  });
}

void add_health(Session& session, const StatusOptions& options, CredentialId caller, bool full_strength,
                ClusterStatus& status) {
  if (!full_strength) status.problems.emplace_back("the catalog is not at full strength");
  const auto ask = [&] { return session.ask(commit::query::Health{options}, {1s}, caller); };
  auto answer = attempt(ask);
  for (; answer.ok() && answer.value().health.awaits_archive && status.problems.empty();
       answer = attempt(ask))
    std::this_thread::sleep_for(20ms);
  if (!answer.ok()) return status.problems.push_back(answer.failure().message);
  const commit::Health& health = answer.value().health;
  status.activity = health.activity;
  status.open_versions = health.open_versions;
  status.unpersisted_versions = health.unpersisted_versions;
  status.drain_backlog_bytes = health.drain_backlog_bytes;
  status.versions_awaiting_repair = health.versions_awaiting_repair;
  const auto map = session.links.map();
  status.coordinator = map->coordinator;
  status.parity = map->protection().parity;
  const auto in_service = [&](const NodeStatus& node) { return node.serving && map->up(node.node); };
  if (full_strength && std::ranges::all_of(status.nodes, in_service)) {
    if (!seats_are_spread(status.nodes, map->domains)) {
      status.problems.push_back(
          fmt::format("the catalog's seats are not yet spread over the {}s", name_of(map->domains.kind)));
    } else if (health.versions_awaiting_repair + health.restart_points_lost == 0) {
      status.survives = name_of(health.crowded ? DomainKind::node : map->domains.kind);
    }
  }
  status.changes = health.changes;
  for (const NodeStatus& node : status.nodes) {
    if (node.serving && !map->up(node.node))
      status.problems.push_back(fmt::format("node {} is not yet back", node.node));
  }
  if (const auto due = health.versions_awaiting_repair; due > 0)
    status.problems.push_back(due == 1 ? "1 version awaits repair"
                                       : fmt::format("{} versions await repair", due));
  if (health.holdup != commit::Holdup::none) status.problems.emplace_back(explain(health.holdup));
  if (health.log.gap) {
    status.problems.push_back(
        fmt::format("the archive's log has a gap at entry {}, which is not yet mended", *health.log.gap));
  }
  if (health.log.behind) {
    status.problems.emplace_back(
        "the archive is behind the catalog, as an older copy is, so nothing is persisted or deleted; "
        "correct its url or copy the rest, or else `cairn recover --older-archive` goes on in it, "
        "and applies the prunes since");
  }
  if (const auto lost = health.restart_points_lost; lost > 0) {
    status.problems.push_back(
        fmt::format("the archive cannot give the restart point of {} run{}", lost, lost == 1 ? "" : "s"));
  }
  status.buffer_healthy = status.problems.empty();
  if (health.archive_fails)
    status.problems.emplace_back("the archive does not answer, or the drain to it has stopped");
  status.healthy = status.problems.empty();
  status.problems.insert(status.problems.end(), health.problems.begin(), health.problems.end());
}

// None of this makes the cluster unhealthy.
void add_details(const Membership& members, ClusterStatus& status) {
  for (NodeStatus& node : status.nodes) {
    const NodeRecord& member = members.at(node.node);
    node.host = member.host;
    node.rack = member.rack;
    node.leaving = !member.active();
    if (!node.serving) continue;
    for (const std::string& cause : node.lost_disks)
      status.problems.push_back(fmt::format("node {} has lost a disk: {}", node.node, cause));
  }
}

ClusterStatus survey(Session& session, const StatusOptions& options, CredentialId caller) {
  Links& links = session.links;
  NodeId next = 0;
  ClusterStatus status;
  bool any_in_touch = false;
  bool full_strength = true;
  std::vector<std::string> notices;
  auto replies = links.ask_all(protocol::GetStatus{}, {2s, 1s});
  if (const Status refusal = links.refusal(); !refusal.ok()) raise(refusal);
  for (auto& reply : replies) {
    const NodeId number = next++;
    if (reply.code() == Errc::refused) raise(reply.failure());
    if (reply.code() == Errc::not_found) continue;
    NodeStatus node = reply.ok() ? reply.value().status : NodeStatus{.problem = reply.failure().message};
    node.node = number;
    node.address = to_string(links.address(node.node));
    node.reachable = reply.ok();
    if (!node.serving)
      status.problems.push_back(fmt::format("node {} is not serving: {}", node.node, node.problem));
    if (reply.ok()) {
      for (const std::string& problem : reply.value().problems)
        status.problems.push_back(fmt::format("node {} {}", node.node, problem));
      if (!reply.value().notice.empty())
        notices.push_back(fmt::format("node {} {}", node.node, reply.value().notice));
      const commit::SlowParts slow = reply.value().slow;
      for (const auto& [is, part] :
           {std::pair(slow.disk, "disk"), {slow.link, "link"}, {slow.archive, "way to the archive"}}) {
        if (is) notices.push_back(fmt::format("node {} has a slow {}, beside its peers'", node.node, part));
      }
    }
    any_in_touch |= reply.ok() && reply.value().in_touch;
    full_strength &= !reply.ok() || reply.value().catalog_full_strength;
    status.nodes.push_back(std::move(node));
  }
  if (!any_in_touch) return status;
  add_health(session, options, caller, full_strength, status);
  std::ranges::move(notices, std::back_inserter(status.problems));
  return status;
}

}  // namespace

ClusterStatus survey_cluster(Session& session, const StatusOptions& options, CredentialId caller) {
  session.require_cluster("a status");
  // The coordinator's answer may show that the nodes are not those that were asked, and the later nodes'
  // answers that the first were refused in vain.
  for (AddressBook& book = session.links.book();;) {
    const std::vector<NodeId> asked = present_nodes(*book.read());
    const bool vouched = session.links.node_check().vouched();
    ClusterStatus status = survey(session, options, caller);
    const auto members = book.read();
    if (asked != present_nodes(*members) || vouched != session.links.node_check().vouched()) continue;
    add_details(*members, status);
    return status;
  }
}

}  // namespace cairn::client
