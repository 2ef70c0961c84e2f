#include "commit/prune/sweep_plan.hpp"

#include "commit/core/look_portions.hpp"
#include "commit/room/archive_loss.hpp"
#include "commit/versions/loss.hpp"
#include "format/slot_table.hpp"

namespace cairn::commit {
namespace {

constexpr std::size_t most_running = 4;
// Those that keep failing give their places to others, up to this many in all. Beyond that, they take turns.
constexpr std::size_t most_tried = 32;
constexpr Millis failing_turn = 2s;
// Long enough to delete a version of 40 TB. Each node goes on sampling meanwhile.
constexpr Millis look_counts_for = 60s;

}  // namespace

Patch patch_of(const Ledger& ledger, const Record& pruned) {
  // A lost version may lie between others that share packs.
  const auto base_of = [&](const Record* heir) {
    do {
      heir = heir->base ? ledger.find(heir->base->txn) : nullptr;
    } while (heir != nullptr && heir->state == State::lost);
    return heir;
  };
  const Record* top = &pruned;
  const Record* base = base_of(top);
  for (; base != nullptr && base->gone_for_good(); base = base_of(top)) top = base;

  Patch patch{{top->txn}};
  if (base != nullptr) patch.base = base->root;
  std::vector<TxnId> ended{top->txn};
  for (std::size_t next = 0; next < ended.size(); ++next) {
    const auto [first, end] = ledger.run(ledger.at(ended[next]).run).heirs.equal_range(ended[next]);
    for (auto entry = first; entry != end; ++entry) {
      const Record& heir = ledger.at(entry->second);
      if (heir.skipped()) continue;
      if (heir.gone_for_good() || heir.state == State::lost) ended.push_back(heir.txn);
      if (heir.gone_for_good()) {
        patch.pruned.push_back(heir.txn);
      } else if (heir.readable() || heir.state == State::pruned) {
        patch.kept.push_back(heir.root);
      }
    }
  }
  return patch;
}

void set_conditions(SweepTask& task, const Ledger& ledger, const std::string& run) {
  if (task.kept.size() > SweepTask::most_kept)
    task = {.stage = SweepTask::Stage::strays, .too_many_kept = true};
  task.log_end = ledger.cluster().log_position;
  if (const Record* fallback = fallback_of(ledger, run)) {
    task.fallback = *fallback;
    task.fallback->loss.reset();  // So that what it borrows counts too.
  }
}

bool holds_back_deleting(const Ledger& ledger, const std::string& run) {
  const Record* fallback = fallback_of(ledger, run);
  return fallback != nullptr && fallback->loss;
}

void SweepPlan::start(const Record& record, Sweep& sweep) {
  const bool data = sweep.stage == SweepTask::Stage::data;
  // Each try names the kept versions anew, since one of them may have been swept meanwhile.
  const auto make = [this, &ledger = state_.ledger, &record, &sweep, data](const Portion& portion) {
    SweepTask task{portion, sweep.stage, record.run};
    if (data) {
      Patch patch = patch_of(ledger, record);
      task.kept = std::move(patch.kept);
      task.base = patch.base;
      task.spared_up_to = ledger.run(record.run).unknown_base;
    }
    set_conditions(task, ledger, record.run);
    // A task may have failed for a lacking pack, which the next sample would miss.
    task.fallback_seen =
        task.fallback && has_seen(sweep.look, *task.fallback) && sweep.spread->trouble().ok();
    std::size_t tasks = sweep.spread->lanes();
    for (const auto& [txn, other] : running_) {
      if (&other != &sweep && !other.failing_since) tasks += other.spread->lanes();
    }
    task.names_per_s = std::max<std::size_t>(1, (SweepTask::cluster_names_per_s - stray_names_per_s) / tasks);
    return task;
  };
  if (data) {
    sweep.spread.emplace(record, state_.roster.up_nodes().size(), make);
  } else {
    sweep.spread.emplace(record.root, 0, 1, make);
  }
}

Status SweepPlan::Sweep::trouble() const {
  return look.spread && !look.spread->trouble().ok() ? look.spread->trouble() : spread->trouble();
}

bool SweepPlan::has_seen(const Look& look, const Record& fallback) const {
  return look.txn == fallback.txn && state_.now < look.good_until;
}

bool SweepPlan::advance_look(const Record& pruned, Look& look) {
  const Ledger& ledger = state_.ledger;
  const Record* fallback = fallback_of(ledger, pruned.run);
  // A look may never end once its version is pruned, and its first parts would be stale if it did.
  if (look.spread && !look.spread->trouble().ok() &&
      (fallback == nullptr || fallback->txn != look.txn || state_.now - look.began > look_counts_for))
    look = {};
  if (!look.spread) {
    if (fallback == nullptr || has_seen(look, *fallback)) return true;
    const std::uint32_t parts = look_parts(*fallback, state_.roster.up_nodes().size());
    // A few tasks can each look at a small version.
    if (parts == 1 && segments_of(pruned) <= format::small_table_segments) return true;
    look = {.txn = fallback->txn, .began = state_.now};
    look.spread.emplace(fallback->root, 0, parts, [&ledger, record = *fallback](const Portion& portion) {
      return SweepTask{.portion = look_portion(record, portion.part, portion.parts),
                       .stage = SweepTask::Stage::look,
                       .log_end = ledger.cluster().log_position,
                       .fallback = record};
    });
  }
  if (!look.spread->advance(state_.tasks, state_.now)) return false;
  look.spread.reset();
  look.good_until = state_.now + look_counts_for;
  // If another version has become the fallback, these tasks look for themselves, so a quick run starves none.
  return true;
}

void SweepPlan::start_more() {
  const std::set<TxnId>& unswept = state_.ledger.unswept();
  const auto healthy = [](const auto& entry) { return !entry.second.failing_since; };
  std::size_t busy = std::ranges::count_if(running_, healthy);
  if (running_.empty()) last_started_ = TxnId::none;
  for (std::size_t left = std::min(unswept.size(), most_tried); left > 0; --left) {
    if (busy >= most_running || running_.size() == most_tried) break;
    const auto next = unswept.upper_bound(last_started_);
    last_started_ = next != unswept.end() ? *next : *unswept.begin();
    if (const auto [entry, fresh] = running_.try_emplace(last_started_); fresh) {
      start(state_.ledger.at(last_started_), entry->second);
      ++busy;
    }
  }
}

bool SweepPlan::busy() const {
  return running_.empty()
             ? !state_.ledger.unswept().empty()
             : std::ranges::any_of(running_, [](const auto& one) { return !one.second.failing_since; });
}

void SweepPlan::advance() {
  start_more();
  const bool others_wait = running_.size() == most_tried && state_.ledger.unswept().size() > most_tried;
  for (auto entry = running_.begin(); entry != running_.end();) {
    auto& [txn, sweep] = *entry;
    const bool held = holds_back_deleting(state_.ledger, state_.ledger.at(txn).run);
    if (held || !advance_look(state_.ledger.at(txn), sweep.look) ||
        !sweep.spread->advance(state_.tasks, state_.now)) {
      if (!sweep.failing_since && (held || !sweep.trouble().ok())) sweep.failing_since = state_.now;
      if (!held && sweep.trouble().ok()) sweep.failing_since.reset();
      const bool gives_way =
          others_wait && sweep.failing_since && state_.now - *sweep.failing_since >= failing_turn;
      entry = gives_way ? running_.erase(entry) : std::next(entry);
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
    if (holds_back_deleting(state_.ledger, state_.ledger.at(txn).run)) {
      health.problems.push_back(
          fmt::format("{} is pruned, but its bytes stay while the archive has no whole version of that run",
                      name_of(state_.ledger.at(txn))));
    } else if (const Status trouble = sweep.trouble(); !trouble.ok()) {
      health.problems.push_back(fmt::format("{} is pruned, but its bytes cannot be freed: {}",
                                            name_of(state_.ledger.at(txn)), trouble.message));
    }
  }
}

}  // namespace cairn::commit
