#include "upgrade/merge.hpp"

#include <ranges>

#include "base/limits.hpp"

namespace cairn::upgrade {
namespace {

using commit::Ledger;
using commit::Record;

auto progress(const Record& record) {
  return std::tuple(record.revision, record.published, record.swept, record.state != State::open);
}

std::string diverged_run(const Record& record) {
  const std::string suffix = fmt::format(".diverged-{:x}", number_of(record.txn));
  std::size_t kept = std::min(record.run.size(), limits::run_name_bytes - suffix.size());
  while ((static_cast<unsigned char>(record.run[kept]) & 0xc0) == 0x80) --kept;  // Inside a character.
  return record.run.substr(0, kept) + suffix;
}

}  // namespace

void Merge::add(const Ledger& other) {
  for (const auto& [name, run] : other.runs()) {
    for (const auto& [version, attempts] : run.attempts) {
      for (const TxnId txn : attempts) add(other.at(txn));
    }
    add_run(name, run);
  }
  for (const auto& [id, grant] : other.grants()) add_grant(grant);
  add_members(other.members());
}

void Merge::add(const KeyValues& other, WriteNumber last_write, const Summaries& members) {
  const Ledger theirs(other);
  if (!is_outvoted(members, digest_of(other), last_write)) return add(theirs);
  for (const auto& [name, run] : theirs.runs()) {
    for (const auto& [version, txn] : run.readable) {
      if (const Record* ours = ledger_.find(txn); ours == nullptr || ours->revision == 0) add(theirs.at(txn));
    }
    add_run(name, {.record = run.record, .fenced = run.fenced});
  }
  for (const auto& [id, grant] : theirs.grants()) {
    if (grant.revoked) add_grant(grant);
  }
}

void Merge::add_grant(const commit::Grant& theirs) {
  const auto ours = ledger_.grants().find(theirs.id);
  if (ours == ledger_.grants().end() || (theirs.revoked && !ours->second.revoked)) ledger_.save(theirs);
}

void Merge::add(const Record& theirs) {
  const Record* ours = ledger_.find(theirs.txn);
  if (theirs.state == State::open || (ours != nullptr && progress(*ours) >= progress(theirs))) return;
  if (theirs.readable() && (ours == nullptr || !ours->readable())) {
    // An abort may have deleted its shards, so any rival that another member has comes first.
    if ((ours != nullptr && ours->state == State::aborted) || lacks_base(theirs) || is_displaced(theirs)) {
      Record& known = contested_[theirs.txn];
      if (progress(theirs) > progress(known)) known = theirs;
      return;
    }
    return keep(theirs);
  }
  ledger_.save(theirs);
}

void Merge::keep(const Record& theirs) {
  const Record* ours = ledger_.find(theirs.txn);
  findings_[theirs.txn] = fmt::format(
      "{} was not committed on all of them, and is kept{}", name_of(theirs),
      ours != nullptr && ours->state == State::aborted
          ? ". It was also aborted; if that has deleted its data, `cairn recover --yes` gives it up"
          : "");
  ledger_.end_restart(theirs.run);
  ledger_.save(theirs);
}

bool Merge::lacks_base(const Record& theirs) const {
  const Record* base = theirs.base ? ledger_.find(theirs.base->txn) : nullptr;
  return theirs.base && (base == nullptr || !(base->readable() || base->state == State::pruned));
}

bool Merge::is_displaced(const Record& theirs) const {
  const Record* base = theirs.base ? ledger_.find(theirs.base->txn) : nullptr;
  return ledger_.run(theirs.run).readable.contains(theirs.version) ||
         (base != nullptr && base->run != theirs.run);
}

void Merge::add_run(const std::string& name, const Ledger::Run& theirs) {
  for (const std::string& job : theirs.fenced) {
    if (!ledger_.run(name).fenced.contains(job)) ledger_.fence(name, job);
  }
  const Ledger::Run& ours = ledger_.run(name);
  const auto can_own = [&](const std::string& job) { return !job.empty() && !ours.fenced.contains(job); };
  if (!can_own(ours.record.owner) && can_own(theirs.record.owner))
    ledger_.save(name, commit::RunRecord{theirs.record.owner});
  if (theirs.rule.revision > ours.rule.revision) ledger_.save(name, theirs.rule);
}

void Merge::add_members(const Membership& theirs) {
  Membership members = ledger_.members();
  for (NodeId node = 0; node < theirs.size(); ++node) {
    if (node == members.size()) members.push_back(theirs[node]);
    members[node].tenure = std::max(members[node].tenure, theirs[node].tenure);
  }
  if (members != ledger_.members()) ledger_.save(members);
}

const Record* Merge::find_in_doubt(Term last) const {
  if (static_cast<std::uint32_t>(last) <= 1) return nullptr;
  const Record* oldest = nullptr;
  for (const auto& [txn, record] : ledger_.records()) {
    if (record.state != State::open && record.commit_term != last) continue;
    if (oldest == nullptr || record.order < oldest->order) oldest = &record;
  }
  return oldest != nullptr && oldest->state == State::open ? oldest : nullptr;
}

std::vector<TxnId> Merge::settle_contested() {
  std::vector<TxnId> moved;
  std::multimap<VersionId, Record> records;  // A base comes before its heirs.
  for (const auto& [txn, record] : contested_) records.emplace(record.version, record);
  for (auto& [version, record] : records) {
    const Record* ours = ledger_.find(record.txn);
    if (ours != nullptr && progress(*ours) >= progress(record)) continue;
    const bool baseless = lacks_base(record);
    if (!baseless && !is_displaced(record)) {
      keep(record);
      continue;
    }
    const std::string name = name_of(record);
    findings_[record.txn] = fmt::format("{} may have been acknowledged, but is lost: {}", name,
                                        baseless ? "its base is gone" : "its ID was written again");
    // What is persisted, the archive keeps.
    if (record.state != State::committed || (ours != nullptr && ours->revision > 0)) continue;
    // The nodes' notes of it would otherwise halt the catalog, or undo this in a recovery.
    ++record.revision;
    if (baseless) {
      record.state = State::lost;
      record.ending = {Errc::lost, findings_.at(record.txn)};
    } else {
      const Record* base = record.base ? &ledger_.at(record.base->txn) : nullptr;
      const bool follows =
          base != nullptr && base->run != record.run && !ledger_.run(base->run).readable.contains(version);
      record.run = follows ? base->run : diverged_run(record);
      record.order = ledger_.next_order();
      findings_[record.txn] =
          fmt::format("{} is kept as {}, since its run has gone another way", name, name_of(record));
      moved.push_back(record.txn);
    }
    ledger_.save(record);
  }
  return moved;
}

void Merge::restore_invariants() {
  std::set<std::uint64_t> orders;
  for (const auto& [name, run] : ledger_.runs()) {
    // Versions drain in this order, which must be unique, and rise with a run's IDs.
    std::uint64_t previous = 0;
    for (const auto& [version, txn] : std::map(run.readable)) {
      Record record = ledger_.at(txn);
      if (record.state != State::committed) continue;
      if (record.order <= previous || orders.contains(record.order)) {
        record.order = ledger_.next_order();
        ledger_.save(record);
      }
      orders.insert(previous = record.order);
    }
    // Only a run's owner commits, and only above its newest version.
    const VersionId newest = run.readable.empty() ? 0 : run.readable.rbegin()->first;
    for (const auto& [version, txn] : std::map(run.open)) {
      Record record = ledger_.at(txn);
      if (record.job == run.record.owner && (run.readable.empty() || version > newest)) continue;
      record.state = State::aborted;
      record.ending =
          failure(Errc::aborted, "{} was still open when the catalog was upgraded", name_of(record));
      findings_.try_emplace(
          txn,
          fmt::format("{} is aborted: its run had gone on, but no member that answered had it as committed",
                      name_of(record)));
      ledger_.save(record);
    }
  }
}

Merge::Merged Merge::finish() && {
  const std::vector<TxnId> moved = settle_contested();
  restore_invariants();
  // That may have given their bases later turns.
  for (const TxnId txn : moved) {
    Record record = ledger_.at(txn);
    record.order = ledger_.next_order();
    ledger_.save(record);
  }
  for (catalog::Change& change : ledger_.take_changes())
    records_[change.key] = std::move(change.value).value();
  const auto sentences = std::views::values(findings_);
  return {std::move(records_), {sentences.begin(), sentences.end()}};
}

}  // namespace cairn::upgrade
