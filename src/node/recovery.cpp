#include "node/recovery.hpp"

#include <spdlog/spdlog.h>

#include "commit/ledger.hpp"
#include "node/founding.hpp"
#include "node/unreadable.hpp"

namespace cairn::node {
namespace {

namespace query = commit::query;

// Long enough for a failover, a rejoin and a restart, so that a catalog which would come back is not
// replaced.
constexpr Millis catalog_wait = 20s;
constexpr Millis founding_wait = 10min;

/// Throws Refused if only a later release can read the catalog, which is then not lost. Returns whether it
/// answered.
bool check_format(catalog::Keeper& keeper, const std::stop_token& stop) {
  if (!keeper.status().problem.empty()) return false;
  const auto read = attempt([&] { return commit::Ledger(keeper.open()->peek(stop)), Done{}; });
  if (read.code() == Errc::refused)
    fail(Errc::refused, "the catalog is left as it is: {}", read.failure().message);
  return read.code() != Errc::unavailable;
}

bool catalog_is_lost(Resources& node, catalog::Keeper& keeper, const RelayHost& relay) {
  bool checked = false;
  for (const Instant end = after(catalog_wait); Clock::now() < end && sleep_for(20ms, node.stop());) {
    if (attempt([&] { return node.session.ask(query::Health{}, {500ms, node.stop()}); }).ok()) return false;
    checked = checked || check_format(keeper, node.stop());
    if (keeper.status().needs_recovery || !relay.contact().halted.empty()) break;
  }
  check_stop(node.stop());
  return true;
}

void replace_catalog(Resources& node, catalog::Keeper& keeper) {
  const Incarnation next = reserve_next_incarnation(*node.archive, keeper.status().incarnation, node.stop());
  spdlog::warn("replacing the catalog with incarnation {}", next);
  keeper.refound(next, node.stop());

  // The coordinator of a halted catalog answers with a failure until it learns that it is deposed.
  for (client::Retry retry({founding_wait, node.stop()});;) {
    const auto health = attempt([&] { return node.session.ask(query::Health{}, {1s, node.stop()}); });
    if (health.ok()) return;
    retry.again(health.failure());
  }
}

}  // namespace

RecoverReport recover(Resources& node, catalog::Keeper& keeper, const RelayHost& relay) {
  if (node.book.at(node.self).retired()) fail(Errc::unavailable, "node {} has retired", node.self);
  RecoverReport report{.rebuilt_catalog = catalog_is_lost(node, keeper, relay)};
  if (report.rebuilt_catalog) replace_catalog(node, keeper);

  const client::Patience patience{catalog_wait, node.stop()};
  report.lost = lose_unreadable(node, patience);
  report.kept_versions = node.session.ask(query::Health{}, patience).health.readable_versions;
  return report;
}

}  // namespace cairn::node
