#include "commit/drain/version_drains.hpp"

#include "commit/drain/drain_lanes.hpp"
#include "commit/drain/hurry.hpp"
#include "commit/drain/overtaking.hpp"
#include "commit/protocol/timing.hpp"
#include "commit/room/archive_loss.hpp"

namespace cairn::commit {
namespace {

constexpr std::size_t most_passed_over = 256;

}  // namespace

VersionDrains::Phase VersionDrains::phase_of(TxnId txn) const {
  const auto drain = drains_.find(txn);
  return drain == drains_.end() ? Phase::waiting : drain->second.phase;
}

std::size_t VersionDrains::count_started() const {
  return std::ranges::count_if(drains_, [](const auto& entry) { return entry.second.uploads.has_value(); });
}

std::size_t VersionDrains::count_drained() const {
  return std::ranges::count_if(drains_ | std::views::values, &Drain::is_drained);
}

void VersionDrains::stop() {
  pauses_.end();
  for (auto& [txn, drain] : drains_) {
    if (drain.uploads) drain.enter(Phase::waiting);
  }
}

// In commit order. A long backlog is not walked, but it hides no other run's oldest version, and many runs
// hide no other user's.
std::vector<const Record*> VersionDrains::next_to_drain(const std::set<TxnId>& deferred) const {
  const Ledger& ledger = state_.ledger;
  const std::size_t most = count_started() + most_passed_over;
  std::vector<const Record*> next;
  for (const auto& [order, txn] : ledger.unpersisted()) {
    if (phase_of(txn) < Phase::unchecked && !deferred.contains(txn)) next.push_back(&ledger.at(txn));
    if (next.size() > most) break;
  }
  if (next.size() <= most) return next;
  std::map<std::uint64_t, const Record*> later;
  const auto add = [&](TxnId txn) {
    if (const Record& record = ledger.at(txn); record.order > next.back()->order)
      later[record.order] = &record;
  };
  for (const auto& [txn, drain] : drains_) {
    if (drain.uploads) add(txn);
  }
  std::map<Ledger::Run::User, std::size_t> runs;
  for (const auto& [run, txns] : ledger.unpersisted_by_run()) {
    const auto turn =
        std::ranges::find_if(txns, [&](const auto& one) { return !deferred.contains(one.second); });
    if (turn == txns.end()) continue;
    const TxnId oldest = turn->second;
    const Phase phase = phase_of(oldest);
    if (phase == Phase::held || phase == Phase::uploading) continue;
    if (++runs[ledger.run(run).user()] <= most_passed_over && phase == Phase::waiting) add(oldest);
  }
  std::ranges::copy(later | std::views::values, std::back_inserter(next));
  return next;
}

void VersionDrains::advance(bool repairing, bool archive_answers) {
  const Ledger& ledger = state_.ledger;
  std::erase_if(drains_, [&](const auto& entry) { return ledger.at(entry.first).state != State::committed; });
  const std::set<TxnId> unread = unreadable(archive_answers);
  const std::set<TxnId> deferred = deferred_for_firsts(ledger, unread, state_.settings.of_job);
  for (auto& [txn, drain] : drains_) {
    if (drain.uploads && deferred.contains(txn)) drain.enter(Phase::waiting);
  }
  std::set<TxnId> passed = unread;
  passed.insert(deferred.begin(), deferred.end());
  giving_way_ = giving_way(ledger, passed);

  // An archive that takes uploads only to reject them would keep the links full, just when the buffer has the
  // only copy.
  const Millis rest = repairing && meter_.wasteful() ? timing::drain_gives_way : 0ms;
  LanePass lanes(meter_, std::bind_front(&VersionDrains::sent_beside, this), count_started(),
                 state_.roster.map().down_nodes().size());
  std::vector<const Record*> uploading;
  std::set<std::string_view> busy;
  for (const Record* record : next_to_drain(deferred)) {
    const LanePass::Version version{record->run, ledger.run(record->run).user(), record->totals.stored_bytes};
    const bool started = phase_of(record->txn) != Phase::waiting;
    // Once it has begun it takes room until it is persisted, and a newer one may commit in the meantime.
    if (record->may_be_skipped() && busy.contains(record->run)) continue;
    const LanePass::Turn turn = lanes.turn_of(version, started);
    if (turn == LanePass::Turn::waits || (turn == LanePass::Turn::held && record->may_be_skipped())) continue;
    if (!started) start(*record, turn == LanePass::Turn::held ? Phase::held : Phase::uploading);
    Drain& drain = drains_.at(record->txn);
    Spread& uploads = drain.uploads.value();
    if (turn == LanePass::Turn::uploads && std::exchange(drain.phase, Phase::uploading) == Phase::held)
      uploads.release();
    if (uploads.advance(state_.tasks, state_.now, version.is_small() ? 0ms : rest)) {
      drain.enter(Phase::unchecked);
      meter_.settle(version.bytes);
    } else if (!unread.contains(record->txn) && !giving_way_.contains(record->txn)) {
      const bool held = drain.phase == Phase::held;
      // Bytes that have been sent may yet be rejected.
      if (version.is_small() || uploads.fails() || !uploads.mostly_done()) busy.insert(record->run);
      if (!held && !uploads.fails()) uploading.push_back(record);
      lanes.occupy(version, {held, uploads.fails(), uploads.keeps_failing(), uploads.all_started(),
                             uploads.mostly_done()});
    }
  }
  pauses_.advance(uploading, meter_.pace().bytes_per_s);
}

// The nodes report one sum for all runs, and each of the others may send as much meanwhile.
std::uint64_t VersionDrains::sent_beside(std::string_view run, std::uint64_t bytes) const {
  std::uint64_t sent = 0;
  for (const auto& [txn, drain] : drains_) {
    if (drain.phase != Phase::uploading || !drain.uploads.value().trouble().ok()) continue;
    if (const Record& other = state_.ledger.at(txn); other.run != run)
      sent += std::min(other.totals.stored_bytes, bytes);
  }
  return sent;
}

void VersionDrains::start(const Record& record, Phase phase) {
  const bool fresh = !may_have_begun(record);
  // No node hears of the tasks before the catalog has this.
  if (record.may_be_skipped()) state_.set_passage(record.txn, Passage::due);
  Drain& drain = drains_[record.txn];
  using Tried = std::set<std::pair<std::uint32_t, std::uint32_t>>;
  const auto make = [this, &drain, txn = record.txn, fresh, doubted = false,
                     tried = Tried()](const Portion& portion) mutable {
    const bool untried = tried.emplace(portion.stretch.number, portion.part).second;
    const Spread& uploads = drain.uploads.value();
    doubted |= uploads.has_failed_with(Errc::corrupt);
    const std::string& run = state_.ledger.at(txn).run;
    // Ahead of later versions, its endless tries would keep all of the nodes' uploads.
    const std::uint64_t order =
        uploads.failed_to_read() ? state_.ledger.unpersisted().rbegin()->first : state_.ledger.at(txn).order;
    const std::size_t nodes =
        std::min(uploads.lanes(), std::max<std::size_t>(state_.roster.up_nodes().size(), 1));
    // The archive may have slowed since the drain was last busy.
    const bool follows_on = state_.ledger.unpersisted().size() > 1;
    return DrainTask{.portion = {.root = portion.root, .stretch = portion.stretch},
                     .share = portion.part,
                     .shares = portion.parts,
                     .held = drain.phase == Phase::held,
                     .first_try = (fresh && untried) || doubted,
                     .log_end = state_.ledger.cluster().log_position,
                     .lane = std::hash<std::string>()(run),
                     .beside = sent_beside(run, 1) > 0,
                     .order = order,
                     .bytes_per_s = follows_on ? state_.drain_bytes_per_s / nodes : 0};
  };
  // A node starts only four uploads at first, and each rank has a pack however little it wrote.
  const std::size_t shares = 1 + record.totals.stored_bytes / (16 * MiB) + record.ranks / 3;
  drain.phase = phase;
  drain.uploads.emplace(record.root, segments_of(record), std::min(shares, state_.roster.up_nodes().size()),
                        make);
}

std::set<TxnId> VersionDrains::unreadable(bool archive_answers) const {
  std::set<TxnId> txns;
  for (const auto& [txn, drain] : drains_) {
    if (drain.uploads
            ? drain.uploads->has_failed_with(Errc::lost) || drain.uploads->cannot_read(state_.roster.map())
            : drain.phase == Phase::unchecked && archive_answers &&
                  evidence_.row({Evidence::Kind::borrowed, txn}).stands_still(state_.now))
      txns.insert(txn);
  }
  return txns;
}

// The check runs beside the version's own uploads, once all before it in its run are in the archive.
void VersionDrains::check_borrowed() {
  std::set<std::string_view> held_up;
  std::size_t left = count_started() + count_drained();
  for (const auto& [order, txn] : state_.ledger.unpersisted()) {
    if (left == 0) break;
    const Record& record = state_.ledger.at(txn);
    bool in_archive = false;
    if (phase_of(txn) != Phase::waiting) {
      --left;
      // A commit that an upgrade has displaced has its base in another run.
      const Record* base = record.base ? state_.ledger.find(record.base->txn) : nullptr;
      const bool lent = base == nullptr || base->state != State::committed ||
                        (base->run == record.run && !giving_way_.contains(base->txn));
      const bool checked =
          lent && !held_up.contains(record.run) &&
          (!record.base || record.loss || evidence_.ask({Evidence::Kind::borrowed, txn}) > 0ms);
      Drain& drain = drains_.at(txn);
      if (drain.is_drained()) drain.enter(checked ? Phase::drained : Phase::unchecked);
      in_archive = drain.is_drained() && lent;
    }
    if (!in_archive && !giving_way_.contains(txn)) held_up.insert(record.run);
  }
}

std::vector<const Record*> VersionDrains::take_ready(std::size_t most,
                                                     const std::function<bool(const Record&)>& may_enter) {
  std::vector<const Record*> ready;
  std::set<std::string_view> held_up;
  std::size_t left = count_drained();
  for (const auto& [order, txn] : state_.ledger.unpersisted()) {
    if (left == 0 || ready.size() == most) break;
    const Record& record = state_.ledger.at(txn);
    const Phase phase = phase_of(txn);
    if (phase >= Phase::unchecked) --left;
    if (giving_way_.contains(txn)) continue;
    if (phase != Phase::drained || !may_enter(record)) held_up.insert(record.run);
    if (held_up.contains(record.run)) continue;
    ready.push_back(&record);
    drains_.at(txn).ever_sent = true;
  }
  return ready;
}

bool VersionDrains::may_be_logged(const Record& record) const {
  const auto drain = drains_.find(record.txn);
  return record.order <= inherited_up_to_ || (drain != drains_.end() && drain->second.ever_sent);
}

void VersionDrains::repeat(TxnId txn) {
  evidence_.forget({Evidence::Kind::borrowed, txn});
  const auto drain = drains_.find(txn);
  if (drain == drains_.end()) return;  // It has been given up meanwhile.
  drain->second.enter(Phase::waiting);
  drain->second.repeated = true;
}

std::uint64_t VersionDrains::sent_bytes(std::uint64_t under_way) const {
  std::uint64_t started = 0;
  std::uint64_t drained = 0;
  for (const auto& [txn, drain] : drains_) {
    if (const Record& record = state_.ledger.at(txn);
        record.state == State::committed && drain.phase != Phase::waiting)
      (drain.uploads ? started : drained) += record.totals.stored_bytes;
  }
  return std::min(under_way, started) + drained;
}

bool VersionDrains::any_fails() const {
  return std::ranges::any_of(drains_ | std::views::values, &Drain::fails);
}

bool VersionDrains::any_refused() const {
  return std::ranges::any_of(drains_, [this](const auto& entry) {
    const std::optional<Spread>& uploads = entry.second.uploads;
    return uploads && uploads->stands_still(state_.now) && !uploads->failed_to_read() &&
           !uploads->has_failed_with(Errc::lost);
  });
}

void VersionDrains::describe(Health& health) const {
  std::size_t failing = 0;
  for (const auto& [txn, drain] : drains_) {
    const Record& record = state_.ledger.at(txn);
    if (drain.repeated) {
      health.problems.push_back(fmt::format(
          "the archive did not show a pack of {} after its drain, which is repeated", name_of(record)));
    }
    if (drain.fails() && ++failing <= most_listed) {
      health.problems.push_back(
          fmt::format("{} cannot drain to the archive yet, and is being retried; its last failure: {}",
                      name_of(record), drain.uploads.value().trouble().message));
    }
  }
  if (failing > most_listed)
    health.problems.push_back(fmt::format("{} versions in all cannot drain yet", failing));
}

}  // namespace cairn::commit
