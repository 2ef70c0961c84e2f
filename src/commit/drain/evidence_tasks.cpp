// What nodes do for each of the table's questions, and how many share it.
#include "commit/core/look_portions.hpp"
#include "commit/drain/evidence.hpp"
#include "commit/ledger/losses.hpp"

namespace cairn::commit {
namespace {

using Scope = CheckTask::Scope;

constexpr std::uint64_t packs_per_sample = 1024;
constexpr std::uint64_t glanced_segments = 4096;

std::uint64_t segments_needed(const Record& record) {
  return std::max(segments_of(record), record.totals.bytes / limits::segment_bytes);
}

/// As deep as the deepest call that waits.
CheckTask whole_task(const Ledger& ledger, const Record& record, const Evidence::Row& row) {
  CheckTask task{.mends = record.loss.has_value(), .reads = record.loss && record.loss->corrupt};
  VersionId reads_from = reads_nothing;
  for (const Evidence::Call& call : row.calls | std::views::values) {
    if (call.outcome) continue;
    task.reads |= call.query.reads;
    task.reads_exposed |= call.exposed;
    task.confirms_up_to = ledger.cluster().log_position;
    reads_from = std::min(reads_from, call.query.reads_from);
  }
  task.reads_evicted = reads_from != reads_nothing;
  if (!task.reads_evicted || !record.borrowed) return task;
  const auto& attempts = ledger.run(record.run).attempts;
  for (const auto& [lender, bytes] : *record.borrowed) {
    if (const auto tried = attempts.find(lender); lender < reads_from && tried != attempts.end())
      task.unread.insert(tried->second.back());
  }
  return task;
}

}  // namespace

CheckTask Evidence::task_for(const Question& question, const Row& row) const {
  const Ledger& ledger = state_.ledger;
  const Record& record = ledger.at(question.txn);
  CheckTask task{.scope = Scope::sample};
  switch (question.kind) {
    case Kind::own_look:
      return {.scope = Scope::own_look};
    case Kind::look:
      return {.scope = Scope::look};
    case Kind::read_back:
      return {.scope = ledger.at(row.subject).state == State::persisted ? Scope::whole : Scope::borrowed,
              .reads = true,
              .log_end = ledger.cluster().log_position,
              .only_of = record.txn,
              .only_buffered = true};
    case Kind::reread:
      // Only a readable version can have a loss. The checks of a pruned one's heirs read its suspects.
      return {.scope = Scope::reread,
              .reads = true,
              .log_end = ledger.cluster().log_position,
              .judges = record.readable(),
              .failed_reads = record.failed_reads};
    case Kind::verdict:
      return {.scope = Scope::sample, .judges = true};
    case Kind::borrowed:
      task = {.scope = Scope::borrowed, .only_of = question.lender};
      break;
    case Kind::whole:
      task = whole_task(ledger, record, row);
      break;
    case Kind::sample:
      break;
  }
  if (record.base && task.scope != Scope::sample) task.corrupt = corrupt_writers(ledger, record.run);
  if (const auto known = suspects_.find(record.run); known != suspects_.end()) task.suspects = known->second;
  for (const TxnId txn : ledger.with_failed_reads()) {
    if (ledger.at(txn).run != record.run) continue;
    for (const format::SegmentRef& segment : ledger.at(txn).failed_reads)
      task.suspects.insert(segment.id.pack);
  }
  return task;
}

CheckTask Evidence::glance_for(Kind kind, const Record& record) {
  const format::Stretch first{0, static_cast<std::uint32_t>(1 + segments_needed(record) / glanced_segments)};
  return {.portion = {.root = record.root, .stretch = first},
          .scope = kind == Kind::look ? Scope::look : Scope::own_look,
          .glances = true};
}

Spread Evidence::spread_for(const Question& question, const Row& row) {
  const Ledger& ledger = state_.ledger;
  const Record& record = ledger.at(row.subject);
  const CheckTask& task = row.task;
  const auto with = [](CheckTask part, const Portion& portion) { return part.portion = portion, part; };
  const std::size_t nodes = state_.roster.up_nodes().size();
  const auto samples = static_cast<std::uint32_t>(1 + packs_of(record) / packs_per_sample);
  if (task.scope == Scope::reread || task.scope == Scope::sample) {
    Portion slice{record.root};
    if (task.scope == Scope::sample)
      slice = {record.root, static_cast<std::uint32_t>(state_.random() % samples), samples};
    return {record.root, 0, 1, [only = with(task, slice)](const Portion&) { return only; }};
  }
  // With nothing to read or mend, a large version needs only a look, which can go by listings.
  const bool moves_data =
      task.mends || task.reads || task.reads_evicted || task.reads_exposed || !task.corrupt.empty();
  const std::uint32_t lookers = look_parts(record, nodes);
  if (task.is_look() || (task.scope == Scope::whole && !moves_data && task.suspects.empty() && lookers > 1)) {
    const Scope scope = task.is_look() ? task.scope : Scope::look;
    return {record.root, 0, lookers, [&ledger, txn = record.txn, scope](const Portion& part) {
              // The parts add up only if all are of the same archive, so a node with an older copy must fail.
              return CheckTask{.portion = look_portion(ledger.at(txn), part.part, part.parts),
                               .scope = scope,
                               .log_end = part.parts > 1 ? ledger.cluster().log_position : 0};
            }};
  }
  // Every portion of a small table reads all of it, so only those that move data are cut finely.
  const std::size_t parts =
      std::min<std::size_t>(nodes, moves_data ? packs_of(ledger.at(question.txn)) : samples);
  return {record.root, record.base ? segments_needed(record) : segments_of(record), parts,
          std::bind_front(with, task)};
}

}  // namespace cairn::commit
