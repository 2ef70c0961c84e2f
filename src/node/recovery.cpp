#include "node/recovery.hpp"

#include <spdlog/spdlog.h>

#include "archive/log.hpp"
#include "commit/founding.hpp"
#include "node/repair.hpp"
#include "node/term.hpp"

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
  Incarnation last = keeper.status().incarnation;
  const auto end =
      archive::scan_log(*node.archive, 0, {.stop = node.stop()}, [&](const archive::LogEntry& entry) {
        // A log that no new catalog could be filled from must not cost the old one.
        commit::Remains().take(entry.incarnation, entry.payload);
        last = std::max(last, entry.incarnation);
      });
  if (end == 0)
    fail(Errc::refused, "the archive has no log; check that the configuration names the right one");
  // A recovery that this node cannot hear may be under way. The later incarnation then replaces the earlier.
  const Incarnation next = archive::reserve_incarnation(*node.archive, last, {.stop = node.stop()});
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

void found_catalog(Resources& node, Registry& registry, catalog::Catalog& catalog, Incarnation incarnation,
                   commit::Ledger& ledger, const std::stop_token& stop) {
  if (ledger.cluster().founding == 0) {
    ledger.save(commit::ClusterRecord{random_u64() | 1});
    flush(catalog, ledger.take_changes(), stop);
  }
  const std::uint64_t founding = ledger.cluster().founding;
  const archive::LogEntry own{incarnation, commit::encode_stored(commit::LogPayload{founding})};

  commit::Remains remains;
  const auto take = [&](const archive::LogEntry& entry) {
    remains.take(entry.incarnation, entry.payload, founding, incarnation);
  };
  const archive::Patience patience{.stop = stop};
  archive::scan_log(*node.archive, 0, patience, take);
  if (remains.log_position == 0) fail(Errc::refused, "the archive has no log; `cairn init` starts one");
  while (!remains.entered && !remains.superseded)
    take(archive::append_log(*node.archive, remains.log_position, own, patience));

  // The members come first, since they say whom to ask.
  const Registry::Legacy legacy = registry.gather();
  for (auto& reply : node.links().ask_all(protocol::GetTestimonies{}, {10s, 2s})) {
    if (reply.ok()) std::ranges::move(reply.value(), std::back_inserter(remains.testimonies));
  }
  remains.groups = legacy.groups;
  commit::found(ledger, remains, legacy.members);
  flush(catalog, ledger.take_changes(), stop);
}

RecoverReport recover(Resources& node, catalog::Keeper& keeper, const RelayHost& relay) {
  if (node.book.at(node.self).retired()) fail(Errc::unavailable, "node {} has retired", node.self);
  RecoverReport report{.rebuilt_catalog = catalog_is_lost(node, keeper, relay)};
  if (report.rebuilt_catalog) replace_catalog(node, keeper);

  const client::Patience patience{catalog_wait, node.stop()};
  std::set<TxnId> lost;
  for (query::Unpersisted next;;) {
    const std::vector<commit::Record> page = node.session.ask(next, patience).records;
    if (page.empty()) break;
    next.after_order = page.back().order;
    for (const commit::Record& record : page) {
      if (lost.contains(record.txn) || can_be_read(node, record)) continue;
      const query::Lose lose{record.txn, "more nodes failed than its parity covers before it was persisted"};
      for (const commit::Record& given_up : node.session.ask(lose, patience).records) {
        if (given_up.state != State::lost || !lost.insert(given_up.txn).second) continue;
        spdlog::warn("{} is lost", commit::name_of(given_up));
        report.lost.emplace_back(given_up.run, given_up.version);
      }
    }
  }
  std::ranges::sort(report.lost);
  report.kept_versions = node.session.ask(query::Health{}, patience).health.readable_versions;
  return report;
}

}  // namespace cairn::node
