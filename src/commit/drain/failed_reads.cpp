// The audit's part in reads that have failed. One failure may be an outage, so it only holds the buffer's
// copy while a node reads the segment again. If that fails in an archive that answers, the pack is lost like
// any other, and is mended. See journal/failed-reads.md.
#include <ranges>

#include "commit/drain/pack_audit.hpp"
#include "commit/ledger/stored_bytes.hpp"
#include "commit/room/archive_loss.hpp"

namespace cairn::commit {
namespace {

// Of one version. One that fails again has all of the version read, so more would tell nothing new.
constexpr std::size_t most_failed_reads = 16;
// Those that fail do not count.
constexpr std::size_t most_rereads = 8;
constexpr Millis hopeless_rest = 10s;

bool is_needed(const Ledger& ledger, const Record& writer) {
  const auto borrows = [&](TxnId txn) { return may_have_data_of(ledger.at(txn), writer.version); };
  return writer.readable() ||
         std::ranges::any_of(ledger.run(writer.run).readable | std::views::values | std::views::reverse,
                             borrows);
}

}  // namespace

void PackAudit::note_failed_read(const format::SegmentRef& segment) {
  const Record* known = state_.ledger.find(segment.id.pack.txn);
  if (known == nullptr || !segment.valid() || !known->root.valid() ||
      known->failed_reads.size() >= most_failed_reads || std::ranges::count(known->failed_reads, segment) > 0)
    return;
  Record record = *known;
  record.failed_reads.push_back(segment);
  state_.ledger.save(record);
  rereads_[record.txn];
}

std::optional<Status> PackAudit::reread(TxnId txn) const {
  const auto entry = rereads_.find(txn);
  if (entry == rereads_.end()) return Status{};
  const Reread& reread = entry->second;
  if (reread.hopeless() && reread.segments == state_.ledger.at(txn).failed_reads) return Status{};
  return reread.spread && reread.spread->fails()
             ? std::optional(Status{Errc::unavailable, reread.spread->trouble().message})
             : std::nullopt;
}

void PackAudit::advance_rereads() {
  const auto is_sound = [](const Reread& reread) { return reread.spread && !reread.spread->fails(); };
  std::size_t places =
      most_rereads -
      std::min<std::size_t>(most_rereads, std::ranges::count_if(rereads_ | std::views::values, is_sound));
  for (auto entry = rereads_.begin(); entry != rereads_.end();)
    entry = advance_reread(entry->first, entry->second, places) ? rereads_.erase(entry) : std::next(entry);
}

bool PackAudit::advance_reread(TxnId txn, Reread& reread, std::size_t& places) {
  const Ledger& ledger = state_.ledger;
  const Record& writer = ledger.at(txn);
  // An upload is under way, and nothing is evicted until it has ended.
  if (writer.state == State::committed || writer.draining_again()) return reread.spread.reset(), false;
  const auto forget = [&](std::size_t count) {
    Record record = writer;
    record.failed_reads.erase(record.failed_reads.begin(),
                              record.failed_reads.begin() + static_cast<std::ptrdiff_t>(count));
    state_.ledger.save(record);
    reread.spread.reset();
    return record.failed_reads.empty();
  };
  if (!is_needed(ledger, writer)) return forget(writer.failed_reads.size());
  if (reread.hopeless() && reread.segments != writer.failed_reads) reread.spread.reset();
  if (!reread.spread) {
    if (places == 0) return false;
    --places;
    reread.segments = writer.failed_reads;
    // Only a readable version can have a loss. The checks of a pruned one's heirs read its suspects.
    const CheckTask task{.portion = {writer.root},
                         .scope = Scope::reread,
                         .reads = true,
                         .log_end = ledger.cluster().log_position,
                         .judges = writer.readable(),
                         .failed_reads = reread.segments};
    reread.spread.emplace(writer.root, 0, 1, [task](const Portion&) { return Task(task); });
  }
  if (!reread.spread->advance(state_.tasks, state_.now, reread.hopeless() ? hopeless_rest : 0ms))
    return false;
  const PackFindings findings = reread.spread->findings();
  if (writer.readable()) {
    warn_heirs(writer, findings);
    record_findings(state_, txn, findings, false);
  } else if (findings.corrupt) {
    return reread.spread.reset(), false;  // It was pruned meanwhile.
  }
  return forget(reread.segments.size());
}

std::set<format::PackId> PackAudit::suspects_in(const std::string& run) const {
  const auto known = suspects_.find(run);
  std::set<format::PackId> suspects = known != suspects_.end() ? known->second : std::set<format::PackId>();
  for (const TxnId txn : rereads_ | std::views::keys) {
    const Record& writer = state_.ledger.at(txn);
    if (writer.run != run) continue;
    for (const format::SegmentRef& segment : writer.failed_reads) suspects.insert(segment.id.pack);
  }
  return suspects;
}

void PackAudit::describe_rereads(Health& health) const {
  std::size_t named = 0;
  for (const auto& [txn, reread] : rereads_ | std::views::reverse) {
    const Record& writer = state_.ledger.at(txn);
    if (writer.state == State::committed || writer.draining_again()) continue;
    const Status trouble = reread.spread ? reread.spread->trouble() : Status{};
    health.archive_fails |= reread.hopeless() || (reread.spread && reread.spread->keeps_failing());
    if (++named > most_listed) continue;
    health.problems.push_back(fmt::format(
        "a read of {} from the archive has failed, {}{}{}", name_of(writer),
        reread.hopeless() ? "and the buffer has no copy" : "so it is not evicted until another succeeds",
        trouble.ok() ? "" : ": ", trouble.message));
  }
}

}  // namespace cairn::commit
