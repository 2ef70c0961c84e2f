#include "commit/versions/key_rounds.hpp"

#include <numeric>

namespace cairn::commit {
namespace {

// After so many, the build fetches all keys itself.
constexpr std::uint32_t most_failed_rounds = 3;

using Homes = std::map<NodeId, KeySource>;

KeySource& source_of(Homes& homes, NodeId home) { return homes.try_emplace(home, home).first->second; }

void take_keys(const RankSet::Rank& rank, BuildTask& task, Homes& homes) {
  if (rank.receipt.keys.empty()) {
    KeySource& source = source_of(homes, rank.home);
    source.writers.push_back(rank.party);
    if (rank.receipt.revised) source.revised.insert(rank.party);
  } else {
    task.keys.push_back(rank.receipt.keys);
    std::ranges::copy(rank.receipt.holdings, std::back_inserter(task.holdings));
  }
  task.entries += rank.receipt.index_entries;
}

TaskScheduler::Handle start(CoordinatorState& state, BuildTask task, Homes homes,
                            std::optional<NodeId> node) {
  for (auto& [home, source] : homes)
    task.sources.emplace_back(std::move(source)).lag = state.roster.lag(home);
  return state.tasks.start(std::move(task), node);
}

}  // namespace

BuildTask KeyRounds::next_task(const CoordinatorState& state, const Record& version) {
  if (rounds_ == 0) {
    ++series_;
    // The coordinator's own node is the nearest, and the surest to be alive.
    leader_ = state.settings.self;
    left_.resize(version.ranks);
    std::iota(left_.begin(), left_.end(), 0);
  }
  BuildTask task{.txn = version.txn, .series = {version.txn, state.settings.term, series_}, .round = rounds_};
  if (version.inherits()) {
    const Record& base = state.ledger.at(version.base->txn);
    task.base = base.root;
    task.base_entries = base.totals.blocks + base.totals.bytes / limits::segment_bytes;
  }
  return task;
}

bool KeyRounds::busy() {
  if (!round_ || !round_->result()) return round_ != nullptr;
  if (!round_->result()->status.ok()) {
    ++failures_;
    end();
  }
  round_.reset();
  return false;
}

void KeyRounds::advance(CoordinatorState& state, const Record& version, const RankSet& ranks) {
  if (busy() || version.ranks < state.settings.many_ranks || ranks.all_have_keys() ||
      failures_ >= most_failed_rounds)
    return;
  const std::size_t left = rounds_ == 0 ? version.ranks : left_.size();
  if (left == 0 || version.ranks - ranks.finished() > left / 2) return;
  BuildTask task = next_task(state, version);
  Homes homes;
  std::erase_if(left_, [&](std::uint32_t number) {
    const RankSet::Rank* rank = ranks.find(number);
    if (rank == nullptr) return false;
    if (rounds_ == 0) source_of(homes, rank->home);
    if (rank->finished) take_keys(*rank, task, homes);
    return rank->finished;
  });
  task.foreseen_entries = std::max<std::uint64_t>(task.entries / (left - left_.size()) * version.ranks, 1);
  round_ = start(state, std::move(task), std::move(homes), leader_);
  if (!round_) return end();
  leader_ = round_->node();
  ++rounds_;
}

TaskScheduler::Handle KeyRounds::build(CoordinatorState& state, const Record& version, const RankSet& ranks,
                                       std::uint32_t nonces, bool elsewhere) {
  BuildTask task = next_task(state, version);
  task.nonces = nonces;
  Homes homes;
  for (const std::uint32_t number : left_) take_keys(*ranks.find(number), task, homes);
  return start(state, std::move(task), std::move(homes),
               elsewhere && rounds_ == 0 ? std::nullopt : std::optional(leader_));
}

}  // namespace cairn::commit
