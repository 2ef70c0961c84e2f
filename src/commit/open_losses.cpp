#include "commit/open_losses.hpp"

#include <limits>

#include "commit/waiting.hpp"

namespace cairn::commit {
namespace {

// Stands for a node's most bytes once it has had fewer, since later shards would hide the loss.
constexpr std::uint64_t some_lost = std::numeric_limits<std::uint64_t>::max();

void raise_most(OpenVersion& version, NodeId node, std::uint64_t bytes) {
  if (bytes == 0 || bytes <= version.most_bytes[node]) return;
  version.most_bytes[node] = bytes;
  version.bytes_rose = true;
}

std::optional<NodeId> loser(const Membership& members, const OpenVersion& version) {
  for (const auto& [node, most] : version.most_bytes) {
    if (most == some_lost || (node < members.size() && members[node].retired())) return node;
  }
  return {};
}

}  // namespace

void note_open_shards(OpenVersions& versions, const Batch& batch) {
  if (!batch.facts) return;
  for (auto& [txn, version] : versions.all()) {
    if (const auto copy = batch.most_bytes.find(txn); copy != batch.most_bytes.end()) {
      for (const auto& [node, bytes] : copy->second) raise_most(version, node, bytes);
    }
    const auto held = batch.facts->open_bytes.find(txn);
    const std::uint64_t bytes = held == batch.facts->open_bytes.end() ? 0 : held->second;
    const auto most = version.most_bytes.find(batch.node);
    raise_most(version, batch.node,
               most != version.most_bytes.end() && bytes < most->second ? some_lost : bytes);
  }
}

void describe_open_losses(const CoordinatorState& state, const OpenVersions& versions, Health& health) {
  for (const auto& [txn, version] : versions.all()) {
    const std::optional<NodeId> node = loser(state.ledger.members(), version);
    if (!node) continue;
    ++health.versions_awaiting_repair;
    health.problems.push_back(fmt::format("node {} lacks shards of an open version, so repair waits for {}",
                                          *node, name_commit(state, versions, version)));
  }
}

}  // namespace cairn::commit
