#include "node/founding.hpp"

#include "archive/log.hpp"
#include "commit/founding.hpp"
#include "node/testimonies.hpp"

namespace cairn::node {

Incarnation reserve_next_incarnation(archive::Archive& archive, Incarnation last,
                                     const std::stop_token& stop) {
  const auto end = archive::scan_log(
      archive, 0, {.stop = stop},
      [&](const archive::LogEntry& entry) {
        // A log that no new catalog could be filled from must not cost the old one.
        commit::Remains().take(entry.incarnation, entry.payload);
        last = std::max(last, entry.incarnation);
      },
      [](std::uint64_t) {});
  if (end == 0)
    fail(Errc::refused, "the archive has no log; check that the configuration names the right one");
  // A recovery that this node cannot hear may be under way. The later incarnation then replaces the earlier.
  return archive::reserve_incarnation(archive, last, {.stop = stop});
}

void found_catalog(Resources& node, Registry& registry, catalog::Catalog& catalog, Incarnation incarnation,
                   commit::Ledger& ledger, const std::stop_token& stop) {
  if (ledger.cluster().founding == 0) {
    ledger.save(commit::ClusterRecord{random_u64() | 1});
    catalog.write(ledger.take_changes(), stop);
  }
  const std::uint64_t founding = ledger.cluster().founding;

  commit::Remains remains;
  const auto take = [&](const archive::LogEntry& entry) {
    remains.take(entry.incarnation, entry.payload, founding, incarnation);
  };
  const archive::Patience patience{.stop = stop};
  archive::scan_log(*node.archive, 0, patience, take, [&](std::uint64_t next) { remains.skip(next); });
  if (remains.log_position == 0) fail(Errc::refused, "the archive has no log; `cairn init` starts one");
  const auto append = [&](const commit::LogPayload& payload) {
    const archive::LogEntry own{incarnation, commit::encode_stored(payload)};
    take(archive::append_log(*node.archive, remains.log_position, own, patience));
  };
  while (!remains.entered && !remains.superseded) append({founding});

  // The members come first, since they say whom to ask.
  const Registry::Legacy legacy = registry.gather();
  remains.testimonies = gather_testimonies(node.links());
  remains.groups = legacy.groups;
  commit::restore_versions(ledger, remains);
  catalog.write(ledger.take_changes(), stop);
  while (const auto adoption = commit::next_adoption(ledger, remains, incarnation)) append(*adoption);
  commit::found(ledger, remains, legacy.members);
  catalog.write(ledger.take_changes(), stop);
}

}  // namespace cairn::node
