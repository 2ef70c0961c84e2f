#include "commit/drain/read_backs.hpp"

#include "archive/archive.hpp"
#include "commit/core/look_portions.hpp"
#include "commit/room/archive_loss.hpp"

namespace cairn::commit {
namespace {

constexpr Millis unasked_life = 5s;
constexpr Millis longest_unasked_read = 6h;
// A read that has ended counts for as long as it took, or this, however often it is asked for.
constexpr Millis least_life = 5s;
constexpr std::uint64_t slow_bytes_per_ms = KiB;
constexpr Millis slow_after = 5s;

bool is_refusal(const Event& event) {
  const auto* change = std::get_if<event::Changed>(&event);
  return change != nullptr && change->record.ending.code == Errc::buffer_full;
}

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
        .only_of = txn,
        .only_buffered = true};
    const auto make = [task = task](const Portion& portion) mutable { return task.portion = portion, task; };
    const std::uint64_t segments = std::max(segments_of(point), point.totals.bytes / limits::segment_bytes);
    const std::size_t parts = std::min(state_.roster.up_nodes().size(), packs_of(ledger.at(txn)));
    reads_.emplace(txn, Read{point.txn, Spread(point.root, segments, parts, make), state_.now})
        .first->second.spread.advance(state_.tasks, state_.now);
  }
  Read& read = reads_.at(txn);
  read.asked = state_.now;
  if (read.good_until) return Status{};
  return read.spread.trouble().ok() ? std::nullopt : std::optional(read.spread.trouble());
}

void ReadBacks::await(TxnId txn) {
  if (const auto read = reads_.find(txn); read != reads_.end()) read->second.awaited = state_.now;
}

std::set<TxnId> ReadBacks::owed() const {
  std::set<TxnId> txns;
  for (const auto& [txn, read] : reads_) {
    if (read.owed && read.good_until) txns.insert(txn);
  }
  return txns;
}

bool ReadBacks::any_fails() const {
  return std::ranges::any_of(reads_, [this](const auto& entry) {
    return !entry.second.good_until && entry.second.spread.stands_still(state_.now);
  });
}

bool ReadBacks::any_advances() const {
  return std::ranges::any_of(reads_, [](const auto& entry) {
    return !entry.second.good_until && !entry.second.spread.keeps_failing();
  });
}

bool ReadBacks::is_slow(TxnId txn) const {
  const auto read = reads_.find(txn);
  return read != reads_.end() && !read->second.good_until && state_.now - read->second.began > slow_after;
}

void ReadBacks::collect(bool may_record) {
  std::erase_if(reads_, [this](const auto& entry) {
    const Read& read = entry.second;
    if (read.good_until) return state_.now > *read.good_until;
    // A writer that has given up will be back, and must not find the read at its start again.
    const Millis life = read.spread.keeps_failing() ? unasked_life : longest_unasked_read;
    return state_.now - read.asked > life || !state_.ledger.at(read.point).readable();
  });
  for (auto& [txn, read] : reads_) {
    if (read.good_until) continue;
    read.owed |= read.awaited > state_.now - unasked_life && std::ranges::any_of(state_.events, is_refusal);
    if (read.spread.keeps_failing()) read.sound_since = state_.now;
    // Parts that lag far behind the first may be on a node whose mount hangs.
    if (read.spread.any_done() && !std::exchange(read.paced, true)) {
      const std::uint64_t part_bytes = state_.ledger.at(txn).totals.stored_bytes / read.spread.lanes();
      read.spread.move_on_after(slow_after + 3 * (state_.now - read.began) +
                                Millis(part_bytes / slow_bytes_per_ms));
    }
    // Nobody can read what is in cold storage, and the look still sees that it is there.
    if (!read.spread.advance(state_.tasks, state_.now) && !archive::in_cold_storage(read.spread.trouble()))
      continue;
    if (const PackFindings& findings = read.spread.findings(); !findings.lacking.empty()) {
      if (!may_record) continue;
      read.owed = false;
      record_findings(state_, read.point, findings, false);
      if (state_.ledger.at(txn).state == State::persisted && !findings.unreadable)
        record_findings(state_, txn, findings, false);
    }
    read.good_until = state_.now + std::max(least_life, state_.now - read.sound_since);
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
