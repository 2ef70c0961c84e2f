#include "commit/drain/read_backs.hpp"

#include "archive/archive.hpp"
#include "commit/core/look_portions.hpp"
#include "commit/room/archive_loss.hpp"

namespace cairn::commit {
namespace {

constexpr Millis unasked_life = 5s;
constexpr Millis longest_unasked_read = 6h;
constexpr int life_in_reads = 100;
constexpr std::uint64_t slow_bytes_per_ms = KiB;
constexpr Millis slow_after = 5s;

}  // namespace

RestartNeed ReadBacks::need(TxnId txn) const {
  const Record* record = state_.ledger.find(txn);
  if (record == nullptr || record->state == State::aborted) return RestartNeed::none;
  const Ledger::Run& run = state_.ledger.run(record->run);
  const Record* point = restart_point(state_.ledger, run);
  if (point == nullptr || (point->loss && point->loss->outlook == ArchiveLoss::Outlook::unreadable))
    return RestartNeed::none;
  if (point == record) return record->state == State::persisted ? RestartNeed::point : RestartNeed::none;
  const bool may_lend = point->base && record->version < point->version && run.heirs.contains(txn);
  return may_lend && record->state != State::committed ? RestartNeed::base : RestartNeed::none;
}

std::optional<Status> ReadBacks::ask(TxnId txn, bool starts) {
  if (need(txn) == RestartNeed::none) return reads_.erase(txn), Status{};
  if (!reads_.contains(txn)) {
    if (!starts) return std::nullopt;
    const Ledger& ledger = state_.ledger;
    const Record& point = *restart_point(ledger, ledger.run(ledger.at(txn).run));
    const CheckTask task{
        .scope = point.state == State::persisted ? CheckTask::Scope::whole : CheckTask::Scope::borrowed,
        .reads = true,
        .log_end = ledger.cluster().log_position,
        .only_of = txn};
    const auto make = [task = task](const Portion& portion) mutable { return task.portion = portion, task; };
    const std::uint64_t segments = std::max(segments_of(point), point.totals.bytes / limits::segment_bytes);
    const std::size_t parts = std::min(state_.roster.up_nodes().size(), packs_of(ledger.at(txn)));
    reads_.emplace(txn, Read{point.txn, Spread(point.root, segments, parts, make), state_.now})
        .first->second.spread.advance(state_.tasks, state_.now);
  }
  Read& read = reads_.at(txn);
  read.asked = state_.now;
  if (read.took) return Status{};
  return read.spread.trouble().ok() ? std::nullopt : std::optional(read.spread.trouble());
}

bool ReadBacks::is_slow(TxnId txn) const {
  const auto read = reads_.find(txn);
  return read != reads_.end() && !read->second.took && state_.now - read->second.began > slow_after;
}

void ReadBacks::collect(bool may_record) {
  std::erase_if(reads_, [this](const auto& entry) {
    const Read& read = entry.second;
    // A writer that has given up will be back, and must not find the read at its start again.
    const Millis life = read.took                    ? std::max(unasked_life, life_in_reads * *read.took)
                        : read.spread.trouble().ok() ? longest_unasked_read
                                                     : unasked_life;
    return state_.now - read.asked > life || (!read.took && !state_.ledger.at(read.point).readable());
  });
  for (auto& [txn, read] : reads_) {
    if (read.took) continue;
    if (read.spread.any_done() && state_.now >= read.move_at.value_or(0ms)) {
      if (read.move_at) read.spread.move_on();
      read.move_at =
          state_.now + slow_after + 2 * (state_.now - read.began) +
          Millis(state_.ledger.at(txn).totals.stored_bytes / read.spread.lanes() / slow_bytes_per_ms);
    }
    // Nobody can read what is in cold storage, and the look still sees that it is there.
    if (!read.spread.advance(state_.tasks, state_.now) && !archive::in_cold_storage(read.spread.trouble()))
      continue;
    if (const PackFindings& findings = read.spread.findings(); !findings.lacking.empty()) {
      if (!may_record) continue;
      record_findings(state_, read.point, findings, false);
      if (state_.ledger.at(txn).state == State::persisted && !findings.unreadable)
        record_findings(state_, txn, findings, false);
    }
    read.took = state_.now - read.began;
  }
}

void ReadBacks::describe(Health& health) const {
  for (const auto& [txn, read] : reads_) {
    if (!is_slow(txn)) continue;
    const Status trouble = read.spread.trouble();
    return health.problems.push_back(fmt::format(
        "{} is read back from the archive before it is evicted, as a restart needs it{}{}",
        name_of(state_.ledger.at(txn)), trouble.ok() ? "" : "; its last failure: ", trouble.message));
  }
}

}  // namespace cairn::commit
