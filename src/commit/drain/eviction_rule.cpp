#include "commit/drain/eviction_rule.hpp"

#include "commit/room/archive_loss.hpp"

namespace cairn::commit {
namespace {

using Kind = Evidence::Kind;

// For one that needs no look.
constexpr Millis plain_lease = 250ms;
constexpr Millis remembered_for = 5s;
constexpr Millis slow_after = 5s;

bool is_refusal(const Event& event) {
  const auto* change = std::get_if<event::Changed>(&event);
  return change != nullptr && change->record.ending.code == Errc::buffer_full;
}

}  // namespace

// The run's next version need not be an heir, as after a job has gone back.
std::vector<const Record*> EvictionRule::nearest_heirs(const Record& base) {
  const Ledger& ledger = state_.ledger;
  const auto add_heirs = [&](TxnId txn, std::vector<TxnId>& line) {
    const auto& heirs = ledger.run(ledger.at(txn).run).heirs;
    for (auto [entry, end] = heirs.equal_range(txn); entry != end; ++entry) line.push_back(entry->second);
  };
  // A pruned or aborted version gets no new heir and never comes back, so each is walked through only once.
  const auto has_ended = [&](TxnId txn) {
    return ledger.at(txn).state == State::pruned || ledger.at(txn).state == State::aborted;
  };
  std::vector<TxnId> line;
  const auto known = heirs_.find(base.txn);
  known != heirs_.end() ? void(line = known->second.txns) : add_heirs(base.txn, line);
  for (std::size_t next = 0; next < line.size(); ++next) {
    if (has_ended(line[next])) add_heirs(line[next], line);
  }
  std::erase_if(line, has_ended);
  if (has_ended(base.txn)) heirs_[base.txn] = {line, state_.now};

  std::vector<const Record*> nearest;
  for (std::size_t next = 0; next < line.size(); ++next) {
    const Record& heir = ledger.at(line[next]);
    if (is_watched(ledger, heir)) nearest.push_back(&heir);
    // One with a loss may lack its index, and then a look at it tells nothing of what its heirs borrow.
    if (!heir.archived()) add_heirs(heir.txn, line);
  }
  return nearest;
}

// A version whose own packs are there lacks nothing that the buffer has under its name. Otherwise, those
// who may borrow from it decide.
std::vector<Evidence::Question> EvictionRule::looks_for(TxnId txn) {
  const Ledger& ledger = state_.ledger;
  const Record* record = ledger.find(txn);
  if (record == nullptr) return {};
  if (record->archived()) return {{Kind::own_look, txn}};
  std::vector<Evidence::Question> looks;
  if (is_watched(ledger, *record)) looks.push_back({Kind::own_look, txn});
  const Ledger::Run& run = ledger.run(record->run);
  const auto next = run.readable.upper_bound(record->version);
  if (next == run.readable.end() || !run.heirs.contains(txn)) return looks;
  std::vector<const Record*> heirs = nearest_heirs(*record);
  heirs.insert(heirs.end(), {&ledger.at(next->second), fallback_of(ledger, record->run),
                             persisted_point(ledger, record->run)});
  for (const Record* heir : heirs) {
    if (heir != nullptr && heir->base && heir->version > record->version && is_watched(ledger, *heir))
      looks.push_back({Kind::look, heir->txn});
  }
  return looks;
}

RestartNeed EvictionRule::need(TxnId txn) const {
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

bool EvictionRule::is_slow(const Evidence::Row& read) const {
  return read.check && state_.now - read.began > slow_after;
}

void EvictionRule::clear(TxnId txn, const format::Reach* part, RestartNeed reached, Answer& answer) {
  if (audit_.keeps(txn)) return void(answer.cleared[txn] = 0ms);
  if (const auto read = audit_.reread(txn); !read || !read->ok()) return void(answer.stuck.insert(txn));
  std::optional<Millis> lease;
  for (const Evidence::Question& look : looks_for(txn)) {
    const Millis left = evidence_.ask(look);
    lease = std::min(lease.value_or(left), left);
    if (left == 0ms && evidence_.row(look).stuck) answer.stuck.insert(txn);
  }
  Millis time = lease.value_or(plain_lease);
  bool in_part = false;
  const Evidence::Question read{Kind::read_back, txn};
  if (const RestartNeed needed = need(txn); needed == RestartNeed::none) {
    evidence_.forget(read);
  } else {
    const bool asks = needed <= reached || evidence_.row(read).check;
    const Millis read_for = asks ? evidence_.ask(read, part) : evidence_.left(read, part);
    time = std::min(time, read_for);
    if (needed <= reached) awaited_[txn].last = state_.now;
    in_part = evidence_.row(read).part.has_value();
    if (is_slow(evidence_.row(read))) answer.stuck.insert(txn);
  }
  if (time > 0ms) (in_part ? answer.parts_cleared : answer.cleared)[txn] = time;
}

Answer EvictionRule::clear(const query::MayEvict& query, const OpenVersions& versions) {
  Answer answer{.free_bytes = room_ahead_.free_bytes(state_, versions)};
  answer.writers_bytes = room_ahead_.writers_bytes();
  answer.spared = room_ahead_.spared();
  answer.restarting = room_ahead_.restarting();
  std::vector<TxnId> txns = query.txns;
  for (const TxnId txn : query.ahead) {
    if (answer.spared.contains(txn)) continue;
    may_serve_restart(state_.ledger, txn) ? void(answer.bases.insert(txn)) : txns.push_back(txn);
  }
  RestartNeed reached = RestartNeed::none;
  for (const TxnId txn : txns) reached = std::max(reached, need(txn));
  txns.insert(txns.end(), query.soon.begin(), query.soon.end());
  for (const TxnId txn : txns) {
    const auto part = query.parts.find(txn);
    clear(txn, part != query.parts.end() ? &part->second : nullptr, reached, answer);
  }
  for (const auto& [txn, read] : awaited_) {
    if (read.owed && evidence_.row({Kind::read_back, txn}).good_until > 0ms) answer.owed.insert(txn);
  }
  return answer;
}

std::optional<Status> EvictionRule::read_for_order(TxnId txn) {
  if (auto read = audit_.reread(txn); !read || !read->ok()) return read;
  if (need(txn) == RestartNeed::none || evidence_.ask({Kind::read_back, txn}) > 0ms) return Status{};
  const Evidence::Row& read = evidence_.row({Kind::read_back, txn});
  return read.fails() ? std::optional(read.trouble()) : std::nullopt;
}

void EvictionRule::advance(const std::vector<Evidence::Ended>& ended) {
  std::erase_if(heirs_,
                [this](const auto& entry) { return state_.now > entry.second.asked + remembered_for; });
  for (const Evidence::Ended& one : ended) {
    if (one.kind == Kind::read_back && !one.findings.lacking.empty()) awaited_.erase(one.task.only_of);
  }
  const bool refused = !awaited_.empty() && std::ranges::any_of(state_.events, is_refusal);
  for (auto entry = awaited_.begin(); entry != awaited_.end();) {
    auto& [txn, awaited] = *entry;
    const Evidence::Row& read = evidence_.row({Kind::read_back, txn});
    awaited.owed |= refused && read.check && awaited.last > state_.now - remembered_for;
    entry = read.check || state_.now < read.good_until ? std::next(entry) : awaited_.erase(entry);
  }
}

const std::pair<const Evidence::Question, Evidence::Row>* EvictionRule::stuck_look() const {
  for (const Kind kind : {Kind::own_look, Kind::look}) {
    for (const auto& entry : evidence_.rows(kind)) {
      if (entry.second.stuck) return &entry;
    }
  }
  return nullptr;
}

void EvictionRule::describe(Health& health) const {
  const auto* stuck = stuck_look();
  if (stuck != nullptr && state_.roster.any_waits_to_evict()) {
    const auto& [question, look] = *stuck;
    health.problems.push_back(
        fmt::format("nodes need room, and evict only what they can see in the archive; for {}: {}",
                    name_of(state_.ledger.at(question.txn)),
                    look.fails() ? look.trouble().message : "it does not answer"));
  }
  for (bool named = false; const auto& [question, read] : evidence_.rows(Kind::read_back)) {
    health.archive_fails |= read.stands_still(state_.now);
    health.reads_back |= read.check && !read.keeps_failing() && stuck == nullptr;
    if (!is_slow(read) || std::exchange(named, true)) continue;
    health.problems.push_back(
        fmt::format("{} is read back from the archive before it is evicted, as a restart needs it{}{}",
                    name_of(state_.ledger.at(question.txn)), read.fails() ? "; its last failure: " : "",
                    read.trouble().message));
  }
}

}  // namespace cairn::commit
