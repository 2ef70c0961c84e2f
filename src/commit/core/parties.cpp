#include "commit/core/parties.hpp"

#include "commit/protocol/timing.hpp"

namespace cairn::commit {

namespace {

bool same_party(const Report& a, const Report& b) {
  const auto seat = [](const Writing& w) { return std::tuple(w.version, w.attempt, w.rank, w.ranks); };
  return a.run == b.run && a.job == b.job && a.writing.has_value() == b.writing.has_value() &&
         (!a.writing || seat(*a.writing) == seat(*b.writing));
}

void tally(const Party& party, int change) {
  if (party.admitted) party.job->second[static_cast<std::size_t>(party.standing)] += change;
}

using Verdicts = std::vector<std::pair<PartyId, Verdict>>;

// So that a ruling can still be cut into pieces of a bounded size.
constexpr std::size_t most_others = 1024;

// Whether they differ only in the room that they allow. `shared` is left as it was.
bool alike(Verdict& shared, const Verdict& verdict) {
  auto others = std::exchange(shared.others, {});
  const std::uint64_t allowed = std::exchange(shared.allowed, verdict.allowed);
  const bool same = shared == verdict;
  shared.allowed = allowed;
  shared.others = std::move(others);
  return same;
}

VerdictPlace append_verdict(Verdicts& verdicts, PartyId party, const Verdict& verdict) {
  if (!verdicts.empty() && verdicts.back().second.others.size() < most_others &&
      alike(verdicts.back().second, verdict)) {
    verdicts.back().second.others.emplace_back(party, verdict.allowed);
  } else {
    verdicts.emplace_back(party, verdict);
  }
  return {verdicts.size() - 1, verdicts.back().second.others.size()};
}

// Null unless that place is the party's.
std::uint64_t* allowance_at(Verdicts& verdicts, VerdictPlace place, PartyId party) {
  if (place.first >= verdicts.size()) return nullptr;
  auto& [first, verdict] = verdicts[place.first];
  if (place.second == 0) return first == party ? &verdict.allowed : nullptr;
  if (place.second > verdict.others.size()) return nullptr;
  auto& [other, allowed] = verdict.others[place.second - 1];
  return other == party ? &allowed : nullptr;
}

}  // namespace

bool Parties::turn_away(NodeId home, const Report& report, Millis now) {
  if (now - ended_since_ > 2 * timing::report_life) {
    ended_before_ = std::exchange(ended_, {});
    ended_since_ = now;
  }
  const Ended* ended = ended_.find(report.party);
  if (ended == nullptr) ended = ended_before_.find(report.party);
  const bool asks = !report.admitted && !report.gone;
  if (ended != nullptr && ended->refusal && asks) {
    // Its caller may have had the refusal by now, so it stands whatever has changed.
    const Ended kept = *ended;
    *ended_.find_or_add(report.party).first.value = kept;
    roster_.ruling(home).verdicts.emplace_back(report.party,
                                               Verdict{.state = State::aborted, .ending = *kept.refusal});
    return true;
  }
  const bool old =
      report.date.term != roster_.map().stamp.term || now - report.date.clock > timing::report_life;
  // A party whose lease has lapsed may come back with the same serial.
  if (!(asks && old) && (ended == nullptr || report.serial >= ended->serial)) return false;
  roster_.ruling(home).dismissed.emplace_back(report.party, report.serial);
  return true;
}

Party* Parties::update(NodeId home, Report report, Millis now) {
  if (find(report.party) == nullptr && turn_away(home, report, now)) return nullptr;
  const auto [slot, fresh] = parties_.find_or_add(report.party);
  Party& party = *slot.value;
  if (!fresh && (!same_party(report, party.report) || report.serial < party.report.serial)) {
    roster_.ruling(home).dismissed.emplace_back(report.party, report.serial);
    return nullptr;
  }
  if (fresh) party.arrived = now;
  if (report.admitted && !report.gone &&
      (fresh || party.home != home || party.standing == Standing::orphaned))
    returned_ = now;
  if (!fresh && party.home != home)
    roster_.ruling(party.home).dismissed.emplace_back(report.party, party.report.serial);
  if (party.home != home || party.standing != Standing::present) party.told.reset();
  if (!fresh) --at_home_.at(party.home);
  ++at_home_.at(home);
  party.home = slot.home = home;
  party.report = std::move(report);
  set_standing(party, party.report.gone ? Standing::gone : Standing::present, now);
  return &party;
}

Party* Parties::find(PartyId id) {
  const auto& slot = parties_.slot_of(id);
  if (!slot.value || !slot.ending) return slot.value.get();
  forget(*slot.value);
  return nullptr;
}

std::vector<PartyId> Parties::orphan_all_at(NodeId home, Millis now) {
  forget_told();
  std::vector<PartyId> orphans;
  for (auto slot = parties_.slots().begin(); orphans.size() < at_home_.at(home); ++slot) {
    if (slot->value && slot->home == home) orphans.push_back(slot->id);
  }
  for (const PartyId id : orphans) {
    Party& party = *find(id);
    if (party.standing == Standing::present) set_standing(party, Standing::orphaned, now);
  }
  return orphans;
}

std::vector<PartyId> Parties::take_lapsed(Millis now) {
  if (!lapses_.empty()) forget_told();
  std::vector<PartyId> lapsed;
  const Millis for_gone = grace();
  const Millis for_orphans = time_to_return(lease_);
  for (const auto& [id, since] : lapses_) {
    if (now - since < for_gone) continue;
    const Party& party = *find(id);
    const Millis due = since + (party.standing == Standing::gone ? for_gone : for_orphans);
    if (due <= now && (party.report.left || !crowd_returns(due, now))) lapsed.push_back(id);
  }
  for (const PartyId id : lapsed) {
    set_standing(*find(id), Standing::gone, now);
    lapses_.erase(id);
  }
  return lapsed;
}

bool Parties::crowd_returns(Millis due, Millis now) const {
  return now - returned_ < grace() && now - due < timing::report_life;
}

Millis Parties::grace() const {
  return patience(silence_among(roster_.size(), timing::return_grace), {roster_.lag()});
}

// It may wait out its patience with a busy home first.
Millis Parties::time_to_return(Millis lease) const {
  return std::max(timing::time_to_return(roster_.size(), lease), patience(0ms, {roster_.lag()}) + grace());
}

// Their leases ran while the predecessor's silence was waited out, but not through a longer outage.
Millis Parties::due_back() const {
  return time_to_return(lease_ -
                        std::min(vacancy_, silence_among(roster_.size(), timing::coordinator_silence)));
}

bool Parties::all_back(Millis now) const {
  const Millis due = due_back();
  return now > due && !crowd_returns(due, now);
}

void Parties::admit(Party& party, TxnId txn) {
  party.txn = txn;
  if (std::exchange(party.admitted, true)) return;
  party.job = jobs_.try_emplace({party.report.run, party.report.job}).first;
  tally(party, 1);
}

std::size_t Parties::count(const std::string& run, const std::string& job, Standing standing) const {
  const auto found = jobs_.find({run, job});
  return found == jobs_.end() ? 0 : found->second[static_cast<std::size_t>(standing)];
}

void Parties::tell(Party& party, const Verdict& verdict) {
  if (party.told != verdict && party.standing != Standing::orphaned) {
    Verdicts& verdicts = roster_.ruling(party.home).verdicts;
    // A change of its room replaces one that has not yet left.
    std::uint64_t* allowed = party.told ? allowance_at(verdicts, party.told_at, party.report.party) : nullptr;
    if (allowed != nullptr && alike(verdicts[party.told_at.first].second, verdict)) {
      *allowed = verdict.allowed;
    } else {
      party.told_at = append_verdict(verdicts, party.report.party, verdict);
    }
    if (!verdict.final()) party.told = verdict;
  }
  refused_ |= verdict.refusal();
  if (verdict.final()) forget(party, verdict.refusal() ? std::optional(verdict.ending) : std::nullopt);
}

void Parties::tell_first(const std::vector<PartyId>& ids, const Verdict& verdict) {
  constexpr std::size_t ahead = 16;
  for (std::size_t i = 0; i < ids.size(); ++i) {
    if (i + ahead < ids.size()) parties_.fetch_slot(ids[i + ahead]);
    auto& slot = parties_.slot_of(ids[i]);
    if (!slot.value || std::exchange(slot.ending, true)) continue;
    NodeUpdate& ruling = roster_.ruling(slot.home);
    // The ranks of a version that commits have all been admitted, so their homes know them by it.
    if (!verdict.ending.ok()) {
      append_verdict(ruling.verdicts, slot.id, verdict);
    } else if (ruling.commits.empty() || ruling.commits.back().txn != verdict.txn) {
      ruling.commits.push_back(verdict);
    }
    ending_.push_back(slot.id);
  }
}

void Parties::forget_told() {
  const std::vector<PartyId> ids = std::exchange(ending_, {});
  walk(ids, std::identity(), [this](PartyId id) { find(id); });
}

void Parties::dismiss(Party& party) {
  if (party.report.gone)
    roster_.ruling(party.home).dismissed.emplace_back(party.report.party, party.report.serial);
  forget(party);
}

void Parties::set_standing(Party& party, Standing standing, Millis now) {
  if (party.standing == standing) return;
  tally(party, -1);
  party.standing = standing;
  tally(party, 1);
  if (standing == Standing::present) {
    lapses_.erase(party.report.party);
  } else {
    lapses_[party.report.party] = now;
  }
}

void Parties::forget(Party& party, std::optional<Status> refusal) {
  const PartyId id = party.report.party;
  Ended& ended = *ended_.find_or_add(id).first.value;
  ended.serial = party.report.serial;
  if (refusal) ended.refusal = std::move(refusal);
  tally(party, -1);
  if (party.admitted && party.job->second == JobCounts::mapped_type{}) jobs_.erase(party.job);
  lapses_.erase(id);
  --at_home_.at(party.home);
  parties_.erase(id);
}

}  // namespace cairn::commit
