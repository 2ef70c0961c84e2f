#include "commit/drain/fence_log.hpp"

#include <ranges>

#include "commit/drain/bulletin.hpp"

namespace cairn::commit {
namespace {

constexpr Millis longest_wait = 5s;
constexpr Millis longest_wait_for_version = 60s;
constexpr std::size_t fences_per_entry = 128;

}  // namespace

void FenceLog::advance() {
  if (state_.ledger.unlogged_fences().empty()) all_logged_at_ = state_.now;
}

bool FenceLog::wants_entry() const {
  const Ledger& ledger = state_.ledger;
  if (ledger.unlogged_fences().empty()) return false;
  if (ledger.unlogged_fences().size() > Bulletin::most_fences) return true;
  const bool version_coming =
      !ledger.unpersisted().empty() || !ledger.run(ledger.unlogged_fences().begin()->first).open.empty();
  return state_.now - all_logged_at_ >= (version_coming ? longest_wait_for_version : longest_wait);
}

void FenceLog::repeat_all() {
  for (const auto& [name, run] : state_.ledger.runs()) {
    for (const std::string& job : run.fenced) to_repeat_.emplace(name, job);
  }
}

bool FenceLog::fill(LogPayload& payload) {
  const Ledger& ledger = state_.ledger;
  sent_.clear();
  for (const auto* fences : {&std::as_const(to_repeat_), &ledger.unlogged_fences()})
    std::ranges::copy(*fences | std::views::take(fences_per_entry), std::inserter(sent_, sent_.end()));
  payload.fences = ledger.cluster().last_fences;
  payload.fences.insert(sent_.begin(), sent_.end());
  for (const auto& [run, job] : payload.fences) {
    if (const std::string& owner = ledger.run(run).record.owner; !owner.empty()) payload.owners[run] = owner;
    payload.ousted[run] = ledger.run(run).record.ousted;
  }
  return to_repeat_.size() <= fences_per_entry;
}

void FenceLog::appended() {
  for (const Fence& fence : sent_) {
    to_repeat_.erase(fence);
    state_.ledger.note_logged(fence);
  }
  if (ClusterRecord cluster = state_.ledger.cluster(); std::exchange(cluster.last_fences, sent_) != sent_)
    state_.ledger.save(cluster);
}

}  // namespace cairn::commit
