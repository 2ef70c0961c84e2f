#include "commit/open_losses.hpp"

#include <algorithm>

#include "commit/waiting.hpp"

namespace cairn::commit {
namespace {

std::uint64_t bytes_on(const Roster& roster, NodeId node, TxnId txn) {
  const auto& bytes = roster.facts(node).open_bytes;
  const auto found = bytes.find(txn);
  return found == bytes.end() || roster.map().members[node].retired() ? 0 : found->second;
}

std::optional<NodeId> loser(const CoordinatorState& state, const OpenVersion& version) {
  const Roster& roster = state.roster;
  const TxnId txn = version.record.txn;
  for (const auto& [node, most] : version.most_bytes) {
    if (bytes_on(roster, node, txn) < most) return node;
  }
  // What the last coordinator's own node held was known only there. It had some if all the others do.
  const std::optional<NodeId> last = state.settings.predecessor;
  if (version.watched || !last || *last >= roster.size() || bytes_on(roster, *last, txn) > 0) return {};
  const auto holds = [&](NodeId node) {
    return node == *last || state.ledger.members()[node].replaces == last || bytes_on(roster, node, txn) > 0;
  };
  return std::ranges::all_of(roster.up_nodes(), holds) ? last : std::nullopt;
}

}  // namespace

void note_open_shards(OpenVersions& versions, NodeId node, const NodeFacts& facts) {
  for (const auto& [txn, bytes] : facts.open_bytes) {
    const auto found = versions.all().find(txn);
    if (found == versions.all().end()) continue;
    std::uint64_t& most = found->second.most_bytes[node];
    most = std::max(most, bytes);
  }
}

void describe_open_losses(const CoordinatorState& state, const OpenVersions& versions, Health& health) {
  for (const auto& [txn, version] : versions.all()) {
    const std::optional<NodeId> node = loser(state, version);
    if (!node) continue;
    ++health.versions_awaiting_repair;
    health.problems.push_back(fmt::format("node {} lacks shards of an open version, so repair waits for {}",
                                          *node, name_commit(state, versions, version)));
  }
}

}  // namespace cairn::commit
