#include "commit/versions/open_losses.hpp"

#include <limits>

#include "commit/protocol/timing.hpp"

namespace cairn::commit {
namespace {

// Stands for a node's most bytes once it has had fewer, since later shards would hide the loss.
constexpr std::uint64_t some_lost = std::numeric_limits<std::uint64_t>::max();
// The same, if it may have had some that it never reported.
constexpr std::uint64_t perhaps_lost = some_lost - 1;

void raise_most(OpenVersion& version, NodeId node, std::uint64_t bytes) {
  if (bytes == 0 || bytes <= version.most_bytes[node]) return;
  version.most_bytes[node] = bytes;
  version.bytes_rose = true;
}

void compare(OpenVersion& version, NodeId node, const NodeFacts& facts) {
  const auto held = facts.open_bytes.find(version.record.txn);
  const std::uint64_t bytes = held == facts.open_bytes.end() ? 0 : held->second;
  const auto most = version.most_bytes.find(node);
  if (most != version.most_bytes.end() && most->second == perhaps_lost) return;
  raise_most(version, node, most != version.most_bytes.end() && bytes < most->second ? some_lost : bytes);
}

// A node that died just as its first shards came has reported none, so their loss would not show.
void doubt_restarted(OpenVersion& version) {
  if (!version.rises) return;
  const auto [first, last] = *version.rises;
  for (const auto& [node, last_up] : std::exchange(version.restarted, {})) {
    if (first <= last_up + timing::out_of_touch && last + timing::node_silence / 2 >= last_up)
      raise_most(version, node, perhaps_lost);
  }
}

std::string name_restart(NodeId node) {
  return fmt::format("node {} has restarted, and perhaps lacks shards of an open version", node);
}

}  // namespace

std::string name_open_loss(const CoordinatorState& state, const OpenVersion& version) {
  const Membership& members = state.ledger.members();
  for (const auto& [node, most] : version.most_bytes) {
    if (most == some_lost || (node < members.size() && members[node].retired()))
      return fmt::format("node {} lacks shards of an open version", node);
  }
  if (!version.bytes_known)
    return "after a restart it is not known whether a node lacks shards of an open version";
  for (const auto& [node, most] : version.most_bytes) {
    if (most == perhaps_lost) return name_restart(node);
  }
  return {};
}

// The others may be about to report their first shards.
std::string name_fresh_restart(const CoordinatorState& state, const OpenVersion& version) {
  for (const auto& [node, last_up] : version.restarted) {
    if (state.now <= last_up + timing::out_of_touch) return name_restart(node);
  }
  return {};
}

void note_open_shards(const CoordinatorState& state, OpenVersions& versions, const Batch& batch,
                      Millis last_up) {
  if (!batch.facts) return;
  const NodeSessions& roster = state.roster;
  // A node that is just joining has had no slot, and so no shards.
  const auto has_slot = [&](const Group& group) {
    return std::ranges::any_of(group,
                               [&](const Slot& slot) { return std::ranges::count(slot, batch.node) > 0; });
  };
  const bool restarted =
      batch.mark.session == 1 && batch.mark.number == 0 && std::ranges::any_of(roster.map().groups, has_slot);
  for (auto& [txn, version] : versions.all()) {
    const bool rose_before = std::exchange(version.bytes_rose, false);
    if (const auto copy = batch.copies.find(txn); copy != batch.copies.end() && copy->second.most_bytes) {
      version.bytes_known = true;
      for (const auto& [node, bytes] : *copy->second.most_bytes) {
        // It did report some, so a comparison tells more.
        if (const auto own = version.most_bytes.find(node);
            own != version.most_bytes.end() && own->second == perhaps_lost)
          own->second = 0;
        raise_most(version, node, bytes);
        // It may have reported before the copy came.
        if (node < roster.size() && roster.connected(node)) compare(version, node, roster.facts(node));
      }
    }
    if (restarted && !version.most_bytes.contains(batch.node))
      version.restarted.try_emplace(batch.node, last_up);
    compare(version, batch.node, *batch.facts);
    if (version.bytes_rose) version.rises = {version.rises ? version.rises->first : state.now, state.now};
    version.bytes_rose |= rose_before;
    doubt_restarted(version);
  }
}

bool kept_its_shards(const OpenVersion& version, NodeId node) {
  const auto most = version.most_bytes.find(node);
  return version.bytes_known && (most == version.most_bytes.end() || most->second < perhaps_lost);
}

void forget_open_losses(const CoordinatorState& state, OpenVersion& version) {
  version.most_bytes.clear();
  version.bytes_known = true;
  for (const NodeId node : state.roster.up_nodes()) compare(version, node, state.roster.facts(node));
}

}  // namespace cairn::commit
