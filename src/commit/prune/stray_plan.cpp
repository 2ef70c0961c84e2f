#include "commit/prune/stray_plan.hpp"

#include "commit/prune/sweep_plan.hpp"
#include "commit/versions/loss.hpp"

namespace cairn::commit {
namespace {

constexpr std::size_t names_per_listing = 1000;
// So that a large archive holds up no commit.
constexpr std::size_t most_per_step = 1024;

// The versions around this one whose packs may go, but for those that the kept need.
Patch ended_with(const Ledger& ledger, TxnId txn) {
  // A missing record proves nothing.
  const Record* record = ledger.find(txn);
  if (record == nullptr) return {};
  if (record->skipped()) return record->gone_for_good() ? Patch{{txn}} : Patch{};
  if (record->swept) return patch_of(ledger, *record);
  // Only a prune deletes, so what a lost version had uploaded stays until one has passed it.
  const bool passed = record->version < ledger.run(record->run).highest_swept || is_grave(record->run);
  if (passed && lost_for_good(ledger, *record)) return {{txn}};
  return {};
}

// A lost drain's run is not known, so its packs wait for the sweep of any version that was written after the
// recovery. A node that is away may have a note of it, by which another recovery would bring it back.
const Record* sweep_after_lost_drain(const CoordinatorState& state, TxnId lost) {
  if (!state.ledger.cluster().lost_drains.contains(lost) || !state.roster.map().down_nodes().empty())
    return nullptr;
  for (const auto& [txn, record] : state.ledger.records()) {
    if (record.swept && !record.skipped() && incarnation_of(txn) > incarnation_of(lost)) return &record;
  }
  return nullptr;
}

}  // namespace

void StrayPlan::advance() {
  const TxnId swept = state_.ledger.last_swept();
  if (swept == TxnId::none) return;
  if (std::exchange(last_swept_, swept) != swept) rest_ = shortest_rest;
  if (task_ || next_ < found_.size()) {
    resting_since_ = state_.now;
    if (task_ && task_->result()) collect();
    if (!task_) visit_found();
    if (!task_ && next_ == found_.size() && !pass_failed_) trouble_ = {};
  } else if (state_.now - resting_since_ >= std::max(rest_, reads_ * rest_per_read)) {
    rest_ = std::min(2 * rest_, longest_rest);
    reads_ = 0;
    pass_failed_ = false;
    start({.stage = SweepTask::Stage::find});
  }
}

void StrayPlan::describe(Health& health) const {
  if (!trouble_.ok()) health.problems.push_back("the search for stray packs failed: " + trouble_.message);
}

void StrayPlan::start(SweepTask task) {
  reads_ += std::ssize(task.ended) + std::ssize(task.kept);
  task.names_per_s = stray_names_per_s;
  task_ = state_.tasks.start(std::move(task));
  if (!task_) rest_ = shortest_rest;
}

void StrayPlan::collect() {
  const TaskResult& result = *task_->result();
  // What failed is left to the next pass, so it keeps no other version's strays.
  if (!result.status.ok()) {
    rest_ = shortest_rest;
    pass_failed_ = true;
    trouble_ = result.status;
  }
  if (!result.found.empty()) {
    found_ = result.found;
    visited_.assign(found_.size(), false);
    next_ = 0;
    reads_ += static_cast<std::int64_t>(found_.size() / names_per_listing);
  }
  task_.reset();
}

void StrayPlan::visit_found() {
  for (const std::size_t end = std::min(next_ + most_per_step, found_.size()); next_ < end; ++next_) {
    if (visited_[next_]) continue;
    Patch patch = ended_with(state_.ledger, found_[next_]);
    SweepTask task{.stage = SweepTask::Stage::strays, .kept = std::move(patch.kept)};
    for (const TxnId txn : patch.pruned) {
      const auto place = std::ranges::lower_bound(found_, txn);
      if (place == found_.end() || *place != txn) continue;
      visited_[place - found_.begin()] = true;
      // One that is not yet swept still needs its index.
      const Record& record = state_.ledger.at(txn);
      if ((record.swept || record.state == State::lost) &&
          record.version > state_.ledger.run(record.run).unknown_base)
        task.ended.push_back(txn);
    }
    const Record* later = sweep_after_lost_drain(state_, found_[next_]);
    if (later != nullptr) {
      visited_[next_] = true;
      task.ended = {found_[next_]};
    }
    if (task.ended.empty()) continue;
    const std::string& run = later != nullptr ? later->run : state_.ledger.at(task.ended.front()).run;
    if (holds_back_deleting(state_.ledger, run)) continue;
    set_conditions(task, state_.ledger, run);
    return start(std::move(task));
  }
}

}  // namespace cairn::commit
