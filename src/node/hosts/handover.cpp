#include "node/hosts/handover.hpp"

#include "archive/handovers.hpp"
#include "archive/log.hpp"
#include "commit/ledger/survivors.hpp"

namespace cairn::node {

// A closed catalog changes no more, so any member that shows it as closed has all of it.
void leave_handover(Resources& node, catalog::Catalog& catalog) {
  catalog::Records records = catalog.peek(node.stop());
  const auto cluster =
      commit::decode_stored<commit::ClusterRecord>(records[std::string(commit::cluster_key)]);
  if (cluster.halted != commit::closed_message) fail(Errc::refused, "the buffer has not been closed");
  archive::write_handover(*node.archive, catalog.status().incarnation, commit::encode_stored(records),
                          {.stop = node.stop()});
}

catalog::Records take_handover(archive::Archive& archive, const archive::Patience& patience) {
  const Incarnation last = archive::highest_incarnation(archive, patience);
  commit::Ledger empty({});
  if (last == 0) {
    // The first job has nothing to forget.
    empty.save(commit::Survivors{.incarnation = 1, .whole = true});
    catalog::Records records;
    for (catalog::Change& change : empty.take_changes())
      records[change.key] = std::move(change.value.value());
    return records;
  }
  const auto stored = archive::read_handover(archive, last, patience);
  if (!stored) return {};
  return commit::carry_over(
      {.incarnation = last, .records = commit::decode_stored<catalog::Records>(*stored), .whole = true});
}

}  // namespace cairn::node
