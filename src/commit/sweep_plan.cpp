#include "commit/sweep_plan.hpp"

namespace cairn::commit {
namespace {

constexpr std::size_t most_running = 4;
// Those that keep failing give their places to others, up to this many in all.
constexpr std::size_t most_tried = 32;

}  // namespace

Patch patch_of(const Ledger& ledger, const Record& pruned) {
  const auto base_of = [&](const Record* heir) {
    return heir->base ? ledger.find(heir->base->txn) : nullptr;
  };
  const Record* top = &pruned;
  const Record* base = base_of(top);
  for (; base != nullptr && base->gone_for_good(); base = base_of(top)) top = base;

  Patch patch{{top->txn}};
  if (base != nullptr) patch.kept.push_back(base->root);
  const auto& heirs = ledger.run(pruned.run).heirs;
  for (std::size_t next = 0; next < patch.pruned.size(); ++next) {
    const auto [first, end] = heirs.equal_range(patch.pruned[next]);
    for (auto entry = first; entry != end; ++entry) {
      const Record& heir = ledger.at(entry->second);
      if (heir.gone_for_good()) {
        patch.pruned.push_back(heir.txn);
      } else if (heir.readable() || heir.state == State::pruned) {
        patch.kept.push_back(heir.root);
      }
    }
  }
  return patch;
}

void SweepPlan::start(const Record& record, Sweep& sweep) {
  const bool data = sweep.stage == SweepTask::Stage::data;
  // Each try names the kept versions anew, since one of them may have been swept meanwhile.
  const auto make = [&ledger = state_.ledger, &record, stage = sweep.stage, data](const Portion& portion) {
    SweepTask task{portion, stage, record.run};
    if (!data) return task;
    task.kept = patch_of(ledger, record).kept;
    task.spared_up_to = ledger.run(record.run).unknown_base;
    return task;
  };
  if (data) {
    sweep.spread.emplace(record, state_.roster.up_nodes().size(), make);
  } else {
    sweep.spread.emplace(record.root, 0, 1, make);
  }
}

void SweepPlan::advance() {
  const auto healthy = [](const auto& entry) { return entry.second.spread->trouble().ok(); };
  std::size_t busy = std::ranges::count_if(running_, healthy);
  for (const TxnId txn : state_.ledger.unswept()) {
    if (busy >= most_running || running_.size() == most_tried) break;
    if (const auto [entry, fresh] = running_.try_emplace(txn); fresh) {
      start(state_.ledger.at(txn), entry->second);
      ++busy;
    }
  }
  for (auto entry = running_.begin(); entry != running_.end();) {
    auto& [txn, sweep] = *entry;
    if (!sweep.spread->advance(state_.tasks, state_.now)) {
      ++entry;
    } else if (std::exchange(sweep.stage, SweepTask::Stage::index) == SweepTask::Stage::data) {
      start(state_.ledger.at(txn), sweep);
    } else {
      Record record = state_.ledger.at(txn);
      record.swept = true;
      state_.ledger.save(record);
      entry = running_.erase(entry);
    }
  }
}

void SweepPlan::describe(Health& health) const {
  for (const auto& [txn, sweep] : running_) {
    if (const Status trouble = sweep.spread->trouble(); !trouble.ok()) {
      health.problems.push_back(fmt::format("{} is pruned, but its bytes cannot be freed: {}",
                                            name_of(state_.ledger.at(txn)), trouble.message));
    }
  }
}

}  // namespace cairn::commit
