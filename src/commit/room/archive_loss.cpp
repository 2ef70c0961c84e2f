#include "commit/room/archive_loss.hpp"

#include <ranges>

#include "commit/ledger/stored_bytes.hpp"

namespace cairn::commit {
namespace {

using Outlook = ArchiveLoss::Outlook;

std::optional<ArchiveLoss> loss_from(const Ledger& ledger, const Record& record, const PackFindings& findings,
                                     bool mended) {
  if (findings.lacking.empty()) return std::nullopt;
  ArchiveLoss loss{.first = record.version, .corrupt = findings.corrupt};
  if (mended) loss.outlook = findings.unreadable ? Outlook::unreadable : Outlook::only_in_buffer;
  for (const format::PackId& pack : findings.lacking) {
    // A recovery keeps an heir whose base's record was purged. No node keeps the shards of such a base.
    const Record* owner = ledger.find(pack.txn);
    if (owner == nullptr) continue;
    loss.first = std::min(loss.first, owner->version);
    loss.last = std::max(loss.last, owner->version);
  }
  return loss;
}

// What can never be uploaded must not take the buffer's room for ever, so it stays only for a restart or a
// pin.
bool is_worth_keeping(const Ledger& ledger, const Record& record) {
  if (record.loss->outlook == Outlook::draining || record.pinned) return true;
  const Record* whole = newest_fit(ledger, ledger.run(record.run), &Record::archived);
  return !record.unfit && (whole == nullptr || whole->version < record.version);
}

bool has_unpersisted_heir(const Ledger& ledger, const Record& record) {
  const auto [first, end] = ledger.run(record.run).heirs.equal_range(record.txn);
  return std::any_of(first, end,
                     [&](const auto& heir) { return ledger.at(heir.second).state == State::committed; });
}

/// The versions of a run from `first` to `last`.
struct Span {
  std::string run;
  VersionId first;
  VersionId last;

  auto operator<=>(const Span&) const = default;
};

VersionId start_of_line(const Ledger& ledger, const Record& record) {
  const Record* oldest = &record;
  while (const Record* base = oldest->base ? ledger.find(oldest->base->txn) : nullptr) oldest = base;
  return oldest->version;
}

// An heir may need only what is left of its base, and nothing looks at it until its own drain starts.
std::vector<Span> kept_for_waiting_heirs(const Ledger& ledger) {
  std::vector<Span> spans;
  if (ledger.losses().empty()) return spans;
  for (const auto& [order, txn] : ledger.committed()) {
    const Record& heir = ledger.at(txn);
    const Record* base = heir.base ? ledger.find(heir.base->txn) : nullptr;
    if (base == nullptr || !base->readable() || !base->loss) continue;
    const ArchiveLoss& loss = *base->loss;
    // If the base's index is among its lost packs, no look at it has seen what it borrows.
    const bool unseen = loss.last == base->version && !heir.loss;
    spans.push_back(
        {base->run, std::min(loss.first, unseen ? start_of_line(ledger, *base) : loss.first), loss.last});
  }
  return spans;
}

// Only a mend, which looks at every pack, can narrow a loss or judge it.
ArchiveLoss widened(ArchiveLoss known, const std::optional<ArchiveLoss>& found) {
  if (!found) return known;
  const bool wider = found->first < known.first || found->last > known.last;
  if (!wider && (known.corrupt || !found->corrupt)) return known;
  if (known.outlook != Outlook::unreadable) known.outlook = Outlook::draining;
  known.first = std::min(known.first, found->first);
  known.last = std::max(known.last, found->last);
  known.corrupt |= found->corrupt;
  return known;
}

// The versions that wrote its data.
std::set<VersionId> sources_of(const Ledger& ledger, const Record& record) {
  std::set<VersionId> sources{record.version};
  if (!record.borrowed) return sources.insert(start_of_line(ledger, record)), sources;
  for (const auto& [lender, bytes] : *record.borrowed) sources.insert(lender);
  return sources;
}

bool has_as_much(const Record& record, const Record& other, VersionId source) {
  const auto borrows = [&](const Record& one) { return one.borrowed && one.borrowed->contains(source); };
  return borrows(record) && borrows(other) && record.borrowed->at(source) >= other.borrowed->at(source);
}

// A view, since a run may keep very many, and the first few mostly settle a question.
auto sound_apart_from(const Ledger& ledger, const std::string& run, const std::vector<VersionId>& pruned) {
  const auto is_sound = [&pruned](const Record* record) {
    return record->archived() && !record->unfit && !std::ranges::binary_search(pruned, record->version);
  };
  return ledger.run(run).readable | std::views::values |
         std::views::transform([&ledger](TxnId txn) { return &ledger.at(txn); }) |
         std::views::filter(is_sound);
}

bool has_several(auto&& records) {
  return std::ranges::next(records.begin(), 1, records.end()) != records.end();
}

std::string explain_restart_point(const Record& record) {
  const char* advice = record.loss->outlook == Outlook::draining
                           ? ""
                           : "; save a new version, put its packs back, or mark it unfit";
  return fmt::format("{} is the run's restart point, and {}{}", name_of(record), explain(*record.loss),
                     advice);
}

}  // namespace

const Record* fallback_of(const Ledger& ledger, const std::string& run) {
  const Record* best = nullptr;
  std::optional<RunLine> line;  // As the archive has it.
  const auto worth = [&](const Record* record) {
    return std::tuple(record->archived(), !record->unfit, line->contains(record->version));
  };
  for (const auto& [version, txn] : ledger.run(run).readable | std::views::reverse) {
    const Record* record = &ledger.at(txn);
    if (record->state != State::persisted) continue;
    if (!line) line.emplace(ledger, ledger.run(run), record);
    // Marking a lost version unfit gives it up.
    if (record->loss && record->unfit) continue;
    if (best == nullptr || worth(record) > worth(best)) best = record;
    if (worth(best) == std::tuple(true, true, true)) break;
  }
  return best;
}

VersionId first_without_spare(const Ledger& ledger, const std::string& run,
                              const std::vector<VersionId>& pruned) {
  auto kept = sound_apart_from(ledger, run, pruned);
  if (kept.empty()) return reads_nothing;
  std::set<VersionId> shared = sources_of(ledger, *kept.front());
  if (!has_several(kept)) shared.erase(kept.front()->version);
  for (const Record* record : kept) {
    std::erase_if(shared, [&](VersionId source) { return !may_have_data_of(*record, source); });
    if (shared.empty() || pruned.empty()) return reads_nothing;
  }
  std::set<VersionId> bases;
  for (const Record* heir = kept.front(); heir != nullptr && heir->base && heir->version > pruned.front();
       heir = ledger.find(heir->base->txn))
    bases.insert(heir->base->version);
  VersionId first = reads_nothing;
  for (const VersionId version : pruned) {
    const Record& record = ledger.at(ledger.run(run).readable.at(version));
    if (!record.archived() || record.unfit) continue;
    // An entry may stand for all lenders since the one before.
    VersionId from = 0;
    for (const VersionId source : shared) {
      if (bases.contains(version) ? source > version : !has_as_much(record, *kept.front(), source))
        first = std::min(first, from);
      from = source + 1;
    }
  }
  return first;
}

VersionId first_to_read(const Ledger& ledger, const std::string& run, const std::vector<VersionId>& pruned) {
  return has_several(sound_apart_from(ledger, run, pruned)) ? first_without_spare(ledger, run, pruned) : 0;
}

void record_findings(CoordinatorState& state, TxnId txn, const PackFindings& findings, bool mended) {
  Record record = state.ledger.at(txn);
  std::optional<ArchiveLoss> loss = loss_from(state.ledger, record, findings, mended);
  if (record.loss && !mended) loss = widened(*record.loss, loss);
  if (loss == record.loss) return;
  record.loss = loss;
  ++record.revision;
  state.announce(record);
  state.events.emplace_back(event::LossChanged{record});
}

bool is_watched(const Ledger& ledger, const Record& record) {
  if (record.state != State::persisted) return false;
  return !record.loss || has_unpersisted_heir(ledger, record) ||
         (record.loss->outlook != Outlook::unreadable && is_worth_keeping(ledger, record));
}

std::vector<const Record*> only_buffered(const Ledger& ledger) {
  std::vector<const Record*> records;
  for (const TxnId txn : ledger.at_risk()) {
    if (is_worth_keeping(ledger, ledger.at(txn))) records.push_back(&ledger.at(txn));
  }
  return records;
}

std::uint64_t bytes_to_drain_again(const Ledger& ledger) {
  std::uint64_t bytes = 0;
  for (const Record* record : only_buffered(ledger)) {
    if (record->state == State::persisted) bytes += record->totals.stored_bytes;
  }
  return bytes;
}

std::vector<TxnId> kept_in_buffer(const Ledger& ledger) {
  std::vector<Span> parts = kept_for_waiting_heirs(ledger);
  for (const Record* record : only_buffered(ledger))
    parts.push_back({record->run, record->loss->first, record->loss->last});
  std::ranges::sort(parts);
  std::vector<Span> spans;
  for (const Span& part : parts) {
    if (part.first > part.last) continue;
    if (spans.empty() || spans.back().run != part.run || spans.back().last < part.first)
      spans.push_back(part);
    spans.back().last = std::max(spans.back().last, part.last);
  }
  std::vector<TxnId> kept;
  for (const Span& span : spans) {
    const auto& attempts = ledger.run(span.run).attempts;
    for (auto entry = attempts.lower_bound(span.first); entry != attempts.upper_bound(span.last); ++entry)
      std::ranges::copy(entry->second, std::back_inserter(kept));
  }
  return kept;
}

// Only the nodes know how much they keep of what the archive has lost, and they hold writers back for it.
Room with_kept(const CoordinatorState& state, Room room) {
  if (state.ledger.at_risk().empty() && kept_for_waiting_heirs(state.ledger).empty()) return room;
  std::uint64_t pinned = 0;
  for (const NodeId node : state.roster.writable_nodes()) pinned += state.roster.facts(node).pinned_bytes;
  room.unpersisted = std::max(room.unpersisted, pinned - std::min(pinned, room.open));
  return room;
}

void describe_archive_losses(const Ledger& ledger, Health& health) {
  if (ledger.losses().empty()) return;
  health.unpersisted_versions += std::ranges::count(only_buffered(ledger), State::persisted, &Record::state);
  health.drain_backlog_bytes += bytes_to_drain_again(ledger);
  for (const auto& [name, run] : ledger.runs()) {
    const Record* point = restart_point(ledger, run);
    if (point != nullptr && point->loss && ++health.restart_points_lost <= most_listed)
      health.problems.push_back(explain_restart_point(*point));
  }
  const std::size_t others = ledger.losses().size() - 1;
  health.problems.push_back(
      fmt::format("the archive has lost data of {}{}; `cairn ls` shows what became of each, and a prune "
                  "removes a version",
                  name_of(ledger.at(ledger.losses().rbegin()->second)),
                  others > 0 ? fmt::format(", and of at least {} more", others) : ""));
}

}  // namespace cairn::commit
