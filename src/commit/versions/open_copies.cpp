#include "commit/versions/open_copies.hpp"

#include "commit/protocol/timing.hpp"

namespace cairn::commit {
namespace {

constexpr std::size_t copies = 3;
constexpr Millis waits_beat = 1s;
/// A rank whose time was nearly up has this long to reach a new coordinator.
constexpr Millis failover_grace = 5s;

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

void OpenCopies::hear(const Batch& batch) {
  for (const auto& [txn, copy] : batch.copies) {
    const auto open = versions_.all().find(txn);
    if (open == versions_.all().end()) {
      state_.roster.ruling(batch.node).copies.try_emplace(txn);
      continue;
    }
    open->second.keepers.insert(batch.node);
    open->second.ranks.expect(copy.ranks);
    if (OpenVersion& version = open->second; !copy.index.empty() && !version.built && !version.indexed()) {
      version.built = serial::decode<BuiltIndex>(copy.index);
      version.copy_built_at = state_.now;
    }
    if (!copy.waited || copy.waited->term == state_.settings.term) continue;
    Waited& earlier = earlier_[txn];
    const Millis for_absent = std::max(earlier.for_absent, copy.waited->for_absent);
    if (copy.waited->for_stalled > earlier.for_stalled) earlier = *copy.waited;
    earlier.for_absent = for_absent;
  }
}

Waited OpenCopies::waited(const OpenVersion& version) const {
  const auto found = earlier_.find(version.record.txn);
  const Waited earlier = found == earlier_.end() ? Waited{} : found->second;
  const RankSet& ranks = version.ranks;
  Waited all{state_.settings.term};
  if (ranks.admitted_count() < version.record.ranks) all.for_absent = earlier.for_absent + ranks.clock();
  for (const auto& [number, rank] : ranks.by_arrival()) {
    if (rank.finished || rank.queued) continue;
    const bool same = number == earlier.rank && rank.progress == earlier.progress;
    const Millis idle = ranks.clock() - ranks.progressed(rank) + (same ? earlier.for_stalled : 0ms);
    if (idle > all.for_stalled) all = {all.term, all.for_absent, idle, number, rank.progress};
  }
  return all;
}

void OpenCopies::end_overdue() {
  std::erase_if(earlier_, [this](const auto& entry) { return !versions_.all().contains(entry.first); });
  for (const auto& [txn, earlier] : earlier_) {
    const OpenVersion& version = versions_.all().at(txn);
    const Millis deadline = version.options.deadline;
    const Waited all = waited(version);
    if (version.finished() || version.ranks.arrived() == 0 ||
        std::max(all.for_absent, all.for_stalled) < deadline)
      continue;
    const RankSet& ranks = version.ranks;
    const Millis now_waited =
        all.for_absent >= deadline ? ranks.clock() : ranks.clock() - ranks.progressed(*ranks.find(all.rank));
    if (now_waited >= failover_grace)
      versions_.abort(txn, Errc::aborted, missed_deadline(deadline, ranks.overdue(failover_grace)));
  }
}

void OpenCopies::tell() {
  // A keeper may have restarted, or missed a ruling.
  const bool upheaval =
      std::exchange(chosen_at_upheaval_, state_.roster.upheavals()) != state_.roster.upheavals();
  if (upheaval) chosen_ = choose_keepers(state_);
  const bool bytes_due = state_.now - bytes_told_at_ >= timing::node_beat;
  if (bytes_due) bytes_told_at_ = state_.now;
  const bool waits_due = state_.now - waits_told_at_ >= waits_beat;
  if (waits_due) {
    waits_told_at_ = state_.now;
    end_overdue();
  }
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
    if (waits_due && version.ranks.arrived() > 0) news.waited = waited(version);
    if (version.built && version.built->result.status.ok() &&
        (version.copy_built_at ? *version.copy_built_at <= state_.now : afresh)) {
      version.copy_built_at.reset();
      news.index = serial::encode(*version.built);
      if (news.index.size() > OpenCopy::most_index_bytes) news.index.clear();
    }
    if (news.empty()) continue;
    for (const NodeId node : version.keepers) state_.roster.ruling(node).copies[txn] = news;
  }
}

}  // namespace cairn::commit
