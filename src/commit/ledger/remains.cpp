#include "commit/ledger/remains.hpp"

#include "commit/ledger/ancestry.hpp"

namespace cairn::commit {

bool Remains::Gap::may_hide(const std::string& run, VersionId version) const {
  const auto known = known_from.find(run);
  return known == known_from.end() || version < known->second;
}

std::string Remains::Gap::describe() const {
  if (first == next)
    return fmt::format("the archive's log has a gap, as entries after {} are gone or replaced", first - 1);
  return fmt::format("the archive's log has a gap from entry {} to {}", first, next - 1);
}

void Remains::skip(std::uint64_t next) {
  // The first entry records nothing.
  const std::uint64_t first = std::max<std::uint64_t>(std::exchange(log_position, next), 1);
  if (first >= next) return;
  gap = Gap{first, next, archived.size()};
  unbroken_from = next;
  places.clear();
}

void Remains::allow_for(const Survivors& survivors) {
  inherit(ancestors, survivors.ancestors);
  if (survivors.log_position > log_position) unbroken_from = survivors.log_position;
  // A lost end of the log becomes a gap, which the new catalog then mends.
  log_position = std::max(log_position, survivors.log_position);
  if (!gap || gap->next > survivors.log_position) return;
  gap.reset();
  // They have all that their catalog's mend would have repeated.
  if (newcomer && newcomer->incarnation <= survivors.incarnation) forget_before_newcomer();
}

Settled Remains::settled() const {
  Settled txns{.last_writers = last_writers};
  for (std::size_t place = 0; place < archived.size(); ++place) {
    if (!archived[place].readable()) txns.ended.insert(archived[place].txn);
    if (!gap || place >= gap->records_before) txns.as_logged.insert(archived[place].txn);
  }
  return txns;
}

bool Remains::vouches_for(const std::string& key) const {
  const auto found = lasting.find(key);
  return found != lasting.end() && unlogged.log_has_its_end &&
         found->second.made_at >= std::max({unbroken_from, log_start, gap ? gap->next : 0});
}

void Remains::take_unlogged(Unlogged found, const Survivors& survivors) {
  for (const Record& record : found.records) {
    if (gap && record.state == State::pruned) gap->pruned.insert(record.txn);
  }
  std::map<TxnId, std::uint32_t> known;
  const auto note = [&](const Record& record) {
    known[record.txn] = std::max(known[record.txn], record.revision);
  };
  std::ranges::for_each(archived, note);
  for (const Record& record : survivors.versions) {
    if (record.published > 0) note(record);
  }
  // A void version's packs are still there.
  std::erase_if(found.records, [&](const Record& record) {
    if (incarnation_of(record.txn) >= void_below || known.contains(record.txn)) return false;
    found.nameless.push_back(record.txn);
    return true;
  });
  // A mended log lacks the versions whose IDs a later catalog has written again.
  std::map<std::pair<std::string_view, VersionId>, Incarnation> written;
  for (const Record& record : archived) {
    Incarnation& last = written[{record.run, record.version}];
    last = std::max(last, incarnation_of(record.txn));
  }
  std::erase_if(found.records, [&](const Record& record) {
    const auto rival = written.find({record.run, record.version});
    return (known.contains(record.txn) && known.at(record.txn) >= record.revision) ||
           (rival != written.end() && rival->second > incarnation_of(record.txn));
  });
  std::erase_if(found.nameless, [&](TxnId txn) { return known.contains(txn); });
  unlogged = std::move(found);
  const auto in_gap = [this](const Record& record) {
    return gap && gap->may_hide(record.run, record.version);
  };
  if (!std::ranges::all_of(unlogged.records, in_gap))
    gap = Gap{log_position, log_position, archived.size(), {}, gap ? gap->pruned : std::set<TxnId>()};
}

void Remains::take(Incarnation incarnation, std::string_view payload, std::uint64_t founding,
                   Incarnation own) {
  LogPayload parsed = incarnation == 0 ? LogPayload{} : parse_log_payload(payload);
  ++log_position;
  if (incarnation == 0) return;
  if (!parsed.adopted.empty()) adopted[incarnation].insert(parsed.adopted.begin(), parsed.adopted.end());
  if (founding != 0 && parsed.founding == founding) {
    entered = true;
    inherit(ancestors, parsed.ancestors.value_or(Ancestors()));
    return;
  }
  superseded |= incarnation >= own;
  if (incarnation < own) inherit(ancestors, log_position - 1, parsed);
  if (incarnation > last_incarnation && gap && gap->next + 1 == log_position)
    newcomer = Newcomer{incarnation, archived.size()};
  last_incarnation = incarnation;
  if (!parsed.records.empty() || !parsed.copies.empty()) last_writers.clear();
  last_writers.insert(incarnation);
  if (parsed.doubted_gap)
    std::tie(doubted_gap, doubt_known_to) = std::pair(*parsed.doubted_gap, log_position);
  revoked.merge(parsed.revoked);
  for (const Fence& fence : parsed.fences) {
    // An entry that only repeats a fence may be a late copy, from before a take-over.
    if (std::exchange(fences[fence], incarnation) != incarnation && parsed.ousted.contains(fence.first))
      ousted[fence.first] = parsed.ousted.at(fence.first);
  }
  for (const auto& [run, job] : parsed.owners) owners[run] = {job, incarnation};
  for (LastingKey& key : parsed.lasting) {
    LoggedKey& known = lasting[key.key];
    if (std::tie(incarnation, parsed.made_at, key.edition) >
        std::tie(known.incarnation, known.made_at, known.latest.edition))
      known = {std::move(key), incarnation, parsed.made_at};
  }
  log_start = std::max(log_start, parsed.whole_from);
  if (parsed.whole_from > 0) mended_by = incarnation;
  if (gap && gap->next <= log_start) gap.reset();
  if (gap) {
    gap->pruned.insert(parsed.unswept.begin(), parsed.unswept.end());
    for (const Record& record : parsed.records) {
      if (parsed.persists(record) && std::ranges::count(parsed.places, record.txn, &Record::txn) == 0)
        gap->known_from.try_emplace(record.run, record.version);
    }
  }
  for (const auto* records : {&parsed.records, &parsed.copies}) {
    for (const Record& record : *records) {
      if (record.revision > 1) last_revised[record.txn] = incarnation;
    }
  }
  for (const Record& record : parsed.places) places[record.txn] = {incarnation, record};
  std::ranges::move(parsed.records, std::back_inserter(archived));
  std::ranges::move(parsed.copies, std::back_inserter(archived));
  if (newcomer && !gap && parsed.whole_from > 0) forget_before_newcomer();
}

void Remains::forget_before_newcomer() {
  void_below = newcomer->incarnation;
  archived.erase(archived.begin(), archived.begin() + static_cast<std::ptrdiff_t>(newcomer->records_before));
  newcomer.reset();
  std::erase_if(last_revised, [this](const auto& revised) { return revised.second < void_below; });
  std::erase_if(fences, [this](const auto& fence) { return fence.second < void_below; });
  std::erase_if(owners, [this](const auto& owner) { return owner.second.second < void_below; });
  std::erase_if(lasting, [this](const auto& key) { return key.second.incarnation < void_below; });
  unlogged.records.clear();
}

}  // namespace cairn::commit
