#include "commit/attendance.hpp"

#include "commit/timing.hpp"

namespace cairn::commit {
namespace {

constexpr std::size_t copies = 3;

// Each in a failure domain of its own, and none in the coordinator's.
std::vector<NodeId> choose_holders(const CoordinatorState& state) {
  const Domains& domains = state.roster.map().domains;
  std::set taken{domains.of(state.settings.self)};
  std::vector<NodeId> holders;
  for (const NodeId node : state.roster.taking_nodes()) {
    if (holders.size() < copies && taken.insert(domains.of(node)).second) holders.push_back(node);
  }
  return holders;
}

}  // namespace

void Attendance::hear(const Batch& batch) {
  for (const auto& [txn, ranks] : batch.admitted) {
    const auto open = versions_.all().find(txn);
    if (open == versions_.all().end()) {
      state_.roster.ruling(batch.node).admitted.try_emplace(txn);
      continue;
    }
    for (const std::uint32_t rank : ranks) open->second.ranks.expect(rank);
  }
}

void Attendance::tell() {
  // A holder may have restarted, or missed a ruling.
  const bool afresh =
      std::exchange(chosen_at_upheaval_, state_.roster.upheavals()) != state_.roster.upheavals();
  if (afresh) holders_ = choose_holders(state_);
  const bool bytes_due = state_.now - bytes_told_at_ >= timing::node_beat;
  if (bytes_due) bytes_told_at_ = state_.now;
  for (auto& [txn, version] : versions_.all()) {
    if (afresh || (bytes_due && std::exchange(version.bytes_rose, false))) {
      for (const NodeId node : holders_) state_.roster.ruling(node).most_bytes[txn] = version.most_bytes;
    }
    std::vector<std::uint32_t> ranks = version.ranks.take_newcomers();
    if (afresh) ranks = version.ranks.admitted();
    if (ranks.empty()) continue;
    for (const NodeId node : holders_) state_.roster.ruling(node).admitted[txn] = ranks;
  }
}

}  // namespace cairn::commit
