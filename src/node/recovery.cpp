#include "node/recovery.hpp"

#include <spdlog/spdlog.h>

#include "commit/ledger.hpp"
#include "node/founding.hpp"
#include "node/unreadable.hpp"
#include "upgrade/pending.hpp"

namespace cairn::node {
namespace {

namespace query = commit::query;

// Long enough for a failover, a rejoin and a restart, so that a catalog which would come back is not
// replaced.
constexpr Millis catalog_wait = 20s;
constexpr Millis founding_wait = 10min;

/// Throws Refused if only a later release can read the catalog, which is then not lost. Returns whether it
/// answered.
bool check_format(catalog::Catalog& catalog, const std::stop_token& stop) {
  const auto read = attempt([&] {
    catalog::Records records = catalog.peek(stop);
    records.erase(std::string(upgrade::pending_key));
    const commit::Ledger readable(records);
  });
  if (read.code() == Errc::refused)
    fail(Errc::refused, "the catalog is left as it is: {}", read.failure().message);
  return read.code() != Errc::unavailable;
}

bool catalog_is_lost(Resources& node, catalog::Catalog& catalog, const RelayHost& relay) {
  bool checked = false;
  for (const Instant end = after(catalog_wait); Clock::now() < end && sleep_for(20ms, node.stop());) {
    if (attempt([&] { return node.session.ask(query::Health{}, {500ms, node.stop()}); }).ok()) return false;
    checked = checked || check_format(catalog, node.stop());
    if (catalog.status().needs_recovery || !relay.contact().halted.empty()) break;
  }
  check_stop(node.stop());
  return true;
}

/// Three nodes that are only cut off or paused could be the old catalog, and go on acknowledging versions.
void require_old_catalog_stopped(Resources& node, const std::set<NodeId>& stopped) {
  std::vector<NodeId> unknown;
  const auto replies = node.links().ask_all(protocol::GetStatus{}, {10s, 2s});
  for (NodeId other = 0; other < replies.size(); ++other) {
    const auto& reply = replies[other];
    if (reply.code() != Errc::unavailable) continue;
    // From another host, a refused connection may be a firewall's doing.
    const bool here = node.links().address(other).host == node.links().address(node.self).host;
    if (!here || !net::nobody_listens(reply.failure())) unknown.push_back(other);
  }
  if (std::cmp_less(std::ranges::count_if(unknown, [&](NodeId other) { return !stopped.contains(other); }),
                    catalog::quorum))
    return;
  fail(Errc::refused,
       "nodes {} are silent, and may still be serving; a recovery would lose all that they acknowledge. "
       "Reconnect "
       "them, or make sure that they are off and run `cairn recover --yes --stopped {}`",
       fmt::join(unknown, ", "), fmt::join(unknown, " --stopped "));
}

void replace_catalog(Resources& node, catalog::Catalog& catalog) {
  const Incarnation next = reserve_next_incarnation(*node.archive, catalog.status().incarnation, node.stop());
  spdlog::warn("replacing the catalog with incarnation {}", next);
  catalog.refound(next, node.stop());

  // The coordinator of a halted catalog answers with a failure until it learns that it is deposed.
  for (client::Retry retry({founding_wait, node.stop()});;) {
    const auto health = attempt([&] { return node.session.ask(query::Health{}, {1s, node.stop()}); });
    if (health.ok()) return;
    retry.again(health.failure());
  }
}

}  // namespace

protocol::Recovered recover(Resources& node, catalog::Catalog& catalog, const RelayHost& relay,
                            const std::set<NodeId>& stopped) {
  if (node.book.at(node.self).retired()) fail(Errc::unavailable, "node {} has retired", node.self);
  RecoverReport report{.rebuilt_catalog = catalog_is_lost(node, catalog, relay)};
  if (report.rebuilt_catalog) {
    require_old_catalog_stopped(node, stopped);
    replace_catalog(node, catalog);
  }

  const client::Patience patience{catalog_wait, node.stop()};
  auto lost = lose_unreadable(node, patience);
  const commit::Health health = node.session.ask(query::Health{}, patience).health;
  report.kept_versions = health.readable_versions;
  if (report.rebuilt_catalog) {
    report.log_gap = health.log.founded_over_gap;
    report.unknown =
        "the old catalog is gone, so it is not known what the archive had yet to receive. Later versions, "
        "pins, unfit marks and prunes may be missing without being listed; check each run with `cairn ls` "
        "before you restart or prune. Retention rules are gone too; set them again with `cairn retain`";
  }
  return {std::move(report), std::move(lost)};
}

}  // namespace cairn::node
