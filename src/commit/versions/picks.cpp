#include "commit/versions/picks.hpp"

#include "base/text.hpp"
#include "commit/protocol/validate.hpp"
#include "commit/versions/open_versions.hpp"

namespace cairn::commit {
namespace {

constexpr std::size_t most_picks = 65'536;
constexpr std::size_t most_stored_calls = 256;
constexpr std::size_t most_noted_calls = 2 * limits::ranks;

auto picks_of(const Ledger::Run& run, const std::string& job) {
  constexpr auto most = std::numeric_limits<std::uint32_t>::max();
  return std::pair(run.picks.lower_bound({job, 0, 0}), run.picks.upper_bound({job, most, most}));
}

void drop_pick(Ledger& ledger, const JobPick& pick) {
  forget_restarts(ledger, pick);
  ledger.drop(pick);
}

[[noreturn]] void refuse(const Ledger& ledger, const JobPick& pick) {
  const Record* given = ledger.find(pick.txn);
  fail(Errc::refused,
       "a rank of job {} was given {}, which is no longer the newest fit one; use a new job token, or a "
       "higher attempt in all ranks",
       quote(pick.job), given != nullptr ? name_of(*given) : "no version");
}

/// Whether the pick is still fit, or need not be, and no later version is.
bool is_current(const Ledger& ledger, const JobPick& pick, bool may_be_unfit) {
  const auto& readable = ledger.run(pick.run).readable;
  const Record* picked = ledger.find(pick.txn);
  if (picked == nullptr) return readable.empty();
  return (may_be_unfit || !picked->unfit) &&
         std::all_of(readable.upper_bound(picked->version), readable.end(),
                     [&](const auto& newer) { return ledger.at(newer.second).unfit; });
}

}  // namespace

Picks::Picks(CoordinatorState& state, const OpenVersions& versions) : state_(state), versions_(versions) {
  // An earlier coordinator's readers have as long to be heard as any.
  for (const auto& [name, run] : state.ledger.runs()) {
    for (const TxnId txn : run.being_read) readers_[{txn, 0}] = {name, 0, timing::reading_life};
  }
}

Answer Picks::choose(const Call& asked) {
  const query::Asker asker = without_overtaken_pick(state_.ledger, asked.run, asked.asker);
  const Call call{asked.lookups, asked.run, asker, asked.turn, asked.claims};
  check_job_token(asker.job);
  check_rank(asker.rank, asker.ranks);
  if (asker.ranks == 1) return call.lookups.found(call.lookups.newest(call.run, true));
  // To start a round is an order, which the late copy of a call must not give.
  const bool in_turn = state_.orders.use(serial::encode(std::pair(call.run, asker.job)), call.turn);
  const auto& picks = state_.ledger.run(call.run).picks;
  const auto known = picks.find({asker.job, asker.attempt, asker.ranks});

  const Arrival arrival =
      known == picks.end() ? Arrival::other : arrival_of(state_.ledger, known->second, asker);

  if (known != picks.end() && arrival != Arrival::anew) {
    const auto& calls = round_of(known->second).calls;
    const auto had = calls.find(asker.rank);
    if (arrival == Arrival::repeated || (had != calls.end() && had->second == asker.call))
      return give(call, known->second);
    if (had == calls.end() && !known->second.all_served && asker.named == 0)
      return give_late(call, known->second);
    if (catches_up(call, known->second, arrival)) return give(call, known->second);
  }
  if (std::string reason = reason_to_wait(call); !reason.empty()) return {.waits_for = std::move(reason)};
  const bool replaces = known == picks.end() || asker.named == known->second.id ||
                        (call.claims && !known->second.claimed && known->second.all_served);
  if (!replaces && known->second.txn != call.lookups.newest(call.run, true))
    refuse(state_.ledger, known->second);
  if (replaces || arrival == Arrival::anew) {
    if (!in_turn) return state_.orders.send_back();
    Round round = known == picks.end() ? Round{.whole = true} : next_round(call, known->second);
    const JobPick made = make(call);
    rounds_[made.id] = std::move(round);
    return give(call, made, Change::pick);
  }

  JobPick pick = known->second;
  if (asker.named != 0) return give(call, std::move(pick));
  // The job is probably asking again, so its other ranks count as yet to come.
  if (!in_turn) return state_.orders.send_back();
  rounds_[pick.id] = next_round(call, pick);
  pick.calls.clear();
  pick.all_served = false;
  pick.asked_after = state_.ledger.last_order();
  return give(call, std::move(pick), Change::round);
}

Picks::Round& Picks::round_of(const JobPick& pick) {
  const auto [round, fresh] = rounds_.try_emplace(pick.id);
  if (fresh) round->second.calls = pick.calls;
  return round->second;
}

Picks::Round Picks::next_round(const Call& call, const JobPick& pick) {
  Round last = std::move(round_of(pick));
  rounds_.erase(pick.id);
  if (call.asker.named != 0) return {.whole = true, .missed = std::move(last.missed)};
  if (const auto own = last.missed.find(call.asker.rank); own != last.missed.end()) {
    if (--own->second == 0) last.missed.erase(own);
  } else if (last.whole) {
    for (std::uint32_t rank = 0; rank < pick.ranks; ++rank) {
      if (rank != call.asker.rank && !last.calls.contains(rank)) ++last.missed[rank];
    }
  }
  return {.whole = true, .missed = std::move(last.missed)};
}

Answer Picks::give_late(const Call& call, const JobPick& pick) {
  if (is_current(state_.ledger, pick, call.claims && pick.claimed)) return give(call, pick);
  // This may be a later launch under the same token, unless a reader of the first shows that it is alive.
  auto& late = round_of(pick).late;
  if (late[call.asker.call]) return give(call, pick);
  for (auto reader = readers_.lower_bound({pick.txn, 0});
       reader != readers_.end() && reader->first.first == pick.txn; ++reader) {
    if (reader->second.pick == pick.id)
      return {.waits_for = fmt::format("a rank of job {} may still be reading an earlier restart point",
                                       quote(pick.job))};
  }
  late.erase(call.asker.call);
  refuse(state_.ledger, pick);
}

bool Picks::catches_up(const Call& call, const JobPick& pick, Arrival arrival) {
  const query::Asker& asker = call.asker;
  const bool saving = std::ranges::any_of(state_.ledger.run(call.run).open, [&](const auto& open) {
    const OpenVersion& version = versions_.all().at(open.second);
    return version.record.job == asker.job && version.ranks.find(asker.rank) != nullptr;
  });
  if (saving || !is_current(state_.ledger, pick, false)) return false;
  if (arrival == Arrival::behind) return true;
  // One that names nothing may be a new launch, so it begins a round if it can.
  if (asker.named != 0 || asker.has_begun || reason_to_wait(call).empty()) return false;
  Round& round = round_of(pick);
  const auto missed = round.missed.find(asker.rank);
  if (missed == round.missed.end()) return restores_late(state_.ledger, call.run, asker);
  if (--missed->second == 0) round.missed.erase(missed);
  return true;
}

std::string Picks::reason_to_wait(const Call& call) const {
  const query::Asker& asker = call.asker;
  for (const auto& [id, txn] : state_.ledger.run(call.run).open) {
    const OpenVersion& version = versions_.all().at(txn);
    const Record& record = version.record;
    if (record.job != asker.job || record.attempt != asker.attempt || record.ranks != asker.ranks) continue;
    // A new process would add its part to those of an earlier launch. A finished version is about to commit.
    if ((asker.named == 0 && !asker.has_begun) || (version.finished() && version.trouble.ok()))
      return fmt::format("job {} still has {} open", quote(asker.job), name_of(record));
  }
  return "";
}

JobPick Picks::make(const Call& call) {
  Ledger& ledger = state_.ledger;
  const auto& picks = ledger.run(call.run).picks;
  for (auto next = picks.begin(); next != picks.end();) {
    if (const JobPick& old = next++->second; has_expired(state_, old.made)) drop_pick(ledger, old);
  }
  if (picks.size() >= most_picks && !call.claims) {
    fail(Errc::refused,
         "{} jobs have asked for the restart point of run {} within a week; name its ID instead", most_picks,
         quote(call.run));
  }
  return {.run = call.run,
          .job = call.asker.job,
          .attempt = call.asker.attempt,
          .ranks = call.asker.ranks,
          .id = state_.random() | 1,
          .txn = call.lookups.newest(call.run, true),
          .made = state_.date(),
          .made_after = ledger.last_order(),
          .asked_after = ledger.last_order()};
}

Answer Picks::give(const Call& call, JobPick pick, Change change) {
  if (const Record* picked = state_.ledger.find(pick.txn); picked != nullptr && !picked->readable())
    refuse(state_.ledger, pick);
  if (++calls_noted_ > most_noted_calls) {
    std::erase_if(rounds_, [&](const auto& other) { return other.first != pick.id; });
    calls_noted_ = 0;
  }
  Round& round = round_of(pick);
  round.late.erase(call.asker.call);
  bool changed = change != Change::none;
  auto& calls = round.calls;
  calls[call.asker.rank] = call.asker.call;
  if (calls.size() == pick.ranks) changed |= !std::exchange(pick.all_served, true);
  if (call.claims) changed |= !std::exchange(pick.claimed, true);
  if (changed) {
    if (calls.size() <= most_stored_calls) pick.calls = calls;
    pick.calls[call.asker.rank] = call.asker.call;
    state_.ledger.save(pick);
  }
  count_restart(state_, pick, call.asker, change == Change::pick);
  Answer answer = call.lookups.found(pick.txn);
  answer.pick = pick.id;
  return answer;
}

void Picks::note(const query::Reading& reading) {
  const Record* record = state_.ledger.find(reading.txn);
  if (record == nullptr || record->run != reading.run) return;
  if (const auto round = rounds_.find(reading.pick); round != rounds_.end()) {
    for (auto& [call, heard] : round->second.late) heard = true;
  }
  const Reader reader{reading.run, reading.pick, state_.now + timing::reading_life};
  const auto noted = readers_.insert_or_assign({reading.txn, reading.call}, reader).first;
  reading.ended ? void(forget(noted)) : state_.ledger.set_being_read(reading.run, reading.txn, true);
}

void Picks::advance() {
  if (state_.now - checked_ < timing::node_silence) return;
  checked_ = state_.now;
  for (auto reader = readers_.begin(); reader != readers_.end();)
    reader = reader->second.until < state_.now ? forget(reader) : std::next(reader);
}

Picks::Readers::iterator Picks::forget(Readers::iterator reader) {
  const TxnId txn = reader->first.first;
  const std::string run = std::move(reader->second.run);
  const auto next = readers_.erase(reader);
  const auto other = readers_.lower_bound({txn, 0});
  if (other == readers_.end() || other->first.first != txn) state_.ledger.set_being_read(run, txn, false);
  return next;
}

bool begun_before(const Ledger& ledger, const Record& version, PickId pick) {
  const auto [first, end] = picks_of(ledger.run(version.run), version.job);
  return std::any_of(first, end, [&](const auto& entry) {
    return entry.second.id == pick && version.order <= entry.second.made_after;
  });
}

void check_first_restart(const Ledger& ledger, const std::string& run, const std::string& job,
                         std::uint32_t attempt, std::uint32_t ranks) {
  const auto& picks = ledger.run(run).picks;
  const auto known = picks.find({job, attempt, ranks});
  if (known == picks.end() || known->second.all_served) return;
  const Record* picked = ledger.find(known->second.txn);
  if (!is_current(ledger, known->second, false) || (picked != nullptr && !picked->readable()))
    refuse(ledger, known->second);
}

void release_picks(Ledger& ledger, const std::string& run, const std::string& job) {
  const auto& tallies = ledger.run(run).tallies;
  for (auto next = tallies.lower_bound({job}); next != tallies.end() && next->first.job == job;) {
    if (const TallyKey key = next++->first; key.counted == Counted::restarts) ledger.drop(run, key);
  }
  for (auto [next, end] = picks_of(ledger.run(run), job); next != end; ++next) {
    if (JobPick pick = next->second; std::exchange(pick.claimed, false)) ledger.save(pick);
  }
}

void drop_picks(Ledger& ledger, const Record& version) {
  for (auto [next, end] = picks_of(ledger.run(version.run), version.job); next != end;) {
    const JobPick& pick = next++->second;
    // The counts stay, since a child that saves for a rank still goes on from that rank's last restart.
    if (pick.asked_after < version.order && (pick.ranks == version.ranks || pick.all_served))
      ledger.drop(pick);
  }
}

}  // namespace cairn::commit
