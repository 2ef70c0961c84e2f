#include "commit/attendance.hpp"

#include "commit/timing.hpp"

namespace cairn::commit {
namespace {

constexpr std::size_t copies = 3;

// Each in a failure domain of its own, and none in the coordinator's.
std::vector<NodeId> choose_keepers(const CoordinatorState& state) {
  const Domains& domains = state.roster.map().domains;
  std::set taken{domains.of(state.settings.self)};
  std::vector<NodeId> keepers;
  for (const NodeId node : state.roster.taking_nodes()) {
    if (keepers.size() < copies && taken.insert(domains.of(node)).second) keepers.push_back(node);
  }
  return keepers;
}

}  // namespace

void Attendance::hear(const Batch& batch) {
  for (const auto& [txn, copy] : batch.copies) {
    const auto open = versions_.all().find(txn);
    if (open == versions_.all().end()) {
      state_.roster.ruling(batch.node).copies.try_emplace(txn);
      continue;
    }
    open->second.keepers.insert(batch.node);
    open->second.ranks.expect(copy.ranks);
  }
}

void Attendance::tell() {
  // A keeper may have restarted, or missed a ruling.
  const bool upheaval =
      std::exchange(chosen_at_upheaval_, state_.roster.upheavals()) != state_.roster.upheavals();
  if (upheaval) chosen_ = choose_keepers(state_);
  const bool bytes_due = state_.now - bytes_told_at_ >= timing::node_beat;
  if (bytes_due) bytes_told_at_ = state_.now;
  for (auto& [txn, version] : versions_.all()) {
    const bool afresh = upheaval || version.keepers.empty();
    OpenCopy news{version.ranks.take_newcomers()};
    if (afresh) {
      // Earlier keepers stay, since a copy that fell behind would still be believed.
      version.keepers.insert(chosen_.begin(), chosen_.end());
      news.ranks = version.ranks.admitted();
    }
    if (version.bytes_known && (afresh || (bytes_due && std::exchange(version.bytes_rose, false))))
      news.most_bytes = version.most_bytes;
    if (news.empty()) continue;
    for (const NodeId node : version.keepers) state_.roster.ruling(node).copies[txn] = news;
  }
}

}  // namespace cairn::commit
