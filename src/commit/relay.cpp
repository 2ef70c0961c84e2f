#include "commit/relay.hpp"

#include <algorithm>

#include "commit/protocol/holding_set.hpp"
#include "commit/protocol/timing.hpp"
#include "commit/protocol/validate.hpp"

namespace cairn::commit {
namespace {

// A node that has been away for longer knows nothing of what was written meanwhile.
constexpr Millis served_lately = 30s;

// Well below a writer's beat.
constexpr Millis longest_unanswered = 150ms;
// A home looks at no more of its parties' timers in a millisecond.
constexpr std::size_t swept_per_ms = 64;

constexpr std::size_t unsettled_per_beat = 512;
constexpr std::size_t most_open = 32'768;
// The coordinator needs about a tick for so many ranks, and several times as long if each comes alone.
constexpr std::uint32_t crowd_ranks = 16'384;
// A home with fewer parties passes on the news of each at once.
constexpr std::size_t gathered_parties = 8;

void append(auto& from, auto& to) { std::ranges::move(from, std::back_inserter(to)); }

void append_outcomes(auto& from, Relay::Effects& to) {
  append(from.committed, to.committed);
  append(from.fates, to.fates);
  append(from.doubted, to.doubted);
}

int stage_of(const Writing& writing) { return writing.finished() ? 2 : writing.receipt ? 1 : 0; }

// See ReportNotice::spare_keys.
void restore_keys(const Report& before, Report& report) {
  if (!before.writing || !before.writing->receipt || !report.writing || !report.writing->receipt) return;
  Receipt& receipt = *report.writing->receipt;
  if (receipt.keys.empty() && !receipt.revised) receipt.keys = before.writing->receipt->keys;
}

}  // namespace

bool Relay::Entry::keyed() const {
  if (!report->writing || !report->writing->receipt) return has_keys;
  const Receipt& receipt = *report->writing->receipt;
  return !receipt.keys.empty() || (has_keys && revised == receipt.revised);
}

bool Relay::Entry::is_rank_of(TxnId txn) const {
  return report && report->writing && (report->writing->txn == txn || (verdict && verdict->txn == txn));
}

void Relay::follow(Term term) {
  if (term <= term_) return;
  term_ = term;
  clock_ = 0ms;
  restart_session();
}

void Relay::restart_session() {
  ++mark_.session;
  mark_.number = 0;
  rulings_ = 0;
  for (const auto& [party, entry] : entries_) changed_.insert(party);
  unhurried_.clear();
  tasks_.clear();
  results_.clear();
  window_ = {};
  held_ = Effects{};
  effects_.started.clear();
  effects_.cancel_all_tasks = true;
}

void Relay::receive(NodeUpdate ruling) {
  if (ruling.term != term_ || ruling.mark.boot != mark_.boot || ruling.mark.session != mark_.session) return;
  if (ruling.restart_session || ruling.mark.number > rulings_) return restart_session();
  if (ruling.mark.number < rulings_) return;
  ++rulings_;
  heard_ = now_;
  clock_ = ruling.clock;
  window_.heard(ruling.batches);
  owes_batch_ |= ruling.more;
  if (ruling.serving) served_ = now_;
  halted_ = std::move(ruling.halted);
  holdup_ = halted_.empty() ? ruling.holdup : Holdup::none;
  if (ruling.serving && halted_.empty() && holdup_ == Holdup::none) unserved_for_ = 0ms;
  if (ruling.map) map_.update(std::move(*ruling.map).take());

  for (auto& [party, verdict] : ruling.verdicts) {
    const auto others = std::exchange(verdict.others, {});
    take_verdict(party, verdict);
    for (const auto& [other, allowed] : others) {
      verdict.allowed = allowed;
      take_verdict(other, verdict);
    }
  }
  for (const Verdict& verdict : ruling.commits) {
    for (auto next = entries_.begin(); next != entries_.end();) {
      const auto& [party, entry] = *next++;
      if (entry.is_rank_of(verdict.txn)) take_verdict(party, verdict);
    }
  }
  for (const auto& [party, serial] : ruling.dismissed) {
    const auto found = entries_.find(party);
    if (found == entries_.end() || !found->second.report || changed_.contains(party)) continue;
    // If it has come back meanwhile, the coordinator may count it as present until it hears that it is gone.
    if (const Report& report = *found->second.report; report.gone && report.serial == serial) forget(party);
  }
  keep_copies(ruling);
  for (const auto& [id, task] : ruling.started) tasks_.insert(id);
  for (const TaskId id : ruling.cancelled) tasks_.erase(id);
  append(ruling.started, effects_.started);
  append(ruling.cancelled, effects_.cancelled);
  append(ruling.released, effects_.released);
  append_outcomes(ruling, held_ ? *held_ : effects_);
  if (ruling.listed && held_) {
    append_outcomes(*held_, effects_);
    held_.reset();
  }
  if (ruling.bequeathed_bytes) effects_.bequeathed_bytes = ruling.bequeathed_bytes;
  if (ruling.kept) effects_.kept = std::move(ruling.kept);
}

void Relay::take_verdict(PartyId party, const Verdict& verdict) {
  const auto found = entries_.find(party);
  if (found == entries_.end() || !found->second.report) return;
  Entry& entry = found->second;
  // A rank's room is cut when the buffer fills, and then the coordinator needs to know what is spent.
  if (entry.kept_back && !verdict.final() && entry.verdict && verdict.allowed < entry.verdict->allowed)
    changed_.insert(party);
  entry.verdict = verdict;
  recount(entry);
  // The next coordinator must count it at once, though the party has yet to say so itself.
  entry.report->admitted |= !verdict.final();
  if (!entry.report->gone) {
    notify(party, entry);
    // Such a rank does not say that it leaves. Should the notice be lost, the record answers its next report.
    const auto& writing = entry.report->writing;
    if (verdict.final() && verdict.ending.ok() && writing && writing->txn == verdict.txn) forget(party);
  } else if (verdict.final() && !changed_.contains(party)) {
    forget(party);
  }
}

void Relay::keep_copies(const NodeUpdate& ruling) {
  for (const auto& [txn, news] : ruling.copies) {
    OpenCopy& copy = copies_[txn];
    copy.ranks.insert(news.ranks);
    if (news.most_bytes) copy.most_bytes = news.most_bytes;
    if (news.waited) copy.waited = news.waited;
    if (!news.index.empty()) {
      copy.index.clear();
      std::size_t bytes = news.index.size();
      for (const auto& [other, kept] : copies_) bytes += kept.index.size();
      if (bytes <= OpenCopy::most_index_bytes) copy.index = news.index;
    }
    if (news.empty()) copies_.erase(txn);
  }
  for (const NodeInventory& testimony : ruling.committed) copies_.erase(testimony.record.txn);
  for (const Fate& fate : ruling.fates) copies_.erase(fate.txn);
}

void Relay::receive(PeerId peer, ReportNotice notice) {
  const PartyId party = notice.report.party;
  Entry& entry = entries_[party];
  if (entry.report && notice.report.serial < entry.report->serial) return;
  const bool leaving = std::exchange(notice.report.gone, false);
  notice.report.left = leaving;
  entry.peer = peer;
  entry.heard = now_;
  entry.map = notice.map;
  const auto& writing = notice.report.writing;
  const bool advances =
      writing &&
      (!entry.report ? !notice.report.admitted
                     : entry.report->writing && stage_of(*writing) > stage_of(*entry.report->writing));
  if (!entry.report || entry.report->gone || notice.report.serial > entry.report->serial) {
    // The coordinator repeats a refusal that still stands.
    if (entry.verdict && entry.verdict->refusal()) entry.verdict.reset();
    notice.report.admitted |= entry.verdict && !entry.verdict->final();
    if (entry.report) restore_keys(*entry.report, notice.report);
    entry.kept_back = routine(entry, notice.report);
    entry.report = std::move(notice.report);
    recount(entry);
    if (!entry.kept_back || due(entry)) changed_.insert(party);
  }
  if (leaving) return lose(party);
  if (!advances || !answer_can_wait(entry)) return notify(party, entry);
  if (!entry.unanswered) entry.unanswered = now_;
}

bool Relay::answer_can_wait(const Entry& entry) const {
  return in_touch() && holdup_ == Holdup::none && !(entry.verdict && entry.verdict->final()) &&
         !entry.report->needs(date());
}

bool Relay::routine(const Entry& entry, const Report& newer) {
  if (!entry.report || entry.report->gone || !entry.report->writing || !newer.writing) return false;
  if (!entry.verdict || entry.verdict->final()) return false;
  const Writing& was = *entry.report->writing;
  const Writing& now = *newer.writing;
  if (was.receipt && now.receipt && was.receipt->keys != now.receipt->keys) return false;
  const std::uint64_t allowed = entry.verdict->allowed;
  // After a gap in the serials, it may have been at another home.
  return newer.serial == entry.report->serial + 1 && now.txn == entry.verdict->txn && now.held == was.held &&
         stage_of(now) == stage_of(was) && !now.finished() && !now.abort && now.wanted <= allowed &&
         now.wanted - entry.wanted <= allowed - now.wanted;
}

bool Relay::due(const Entry& entry) const { return now_ - entry.passed_on >= entry.verdict->report_within; }

void Relay::disconnected(PeerId peer) {
  std::vector<PartyId> lost;
  for (const auto& [party, entry] : entries_) {
    if (entry.report && entry.peer == peer) lost.push_back(party);
  }
  for (const PartyId party : lost) lose(party);
}

void Relay::keys_arrived(PartyId party, bool all, bool revised) {
  Entry& entry = entries_[party];
  entry.has_keys = all;
  entry.revised = revised;
  if (!entry.report) entry.heard = now_;
  if (all) changed_.insert(party);
  std::erase(effects_.forgotten, party);
}

void Relay::finished(TaskId task, TaskResult result) {
  if (tasks_.erase(task) > 0) results_.emplace_back(task, std::move(result));
}

void Relay::pass(Millis elapsed) {
  now_ += std::min(elapsed, timing::longest_tick);
  if (unserved_for_) *unserved_for_ += elapsed;
  owes_batch_ |= std::exchange(crowd_waits_, false);
  // The rulings that have waited through such a pause are as old as it.
  if (elapsed >= served_lately && term_ != 0) restart_session();
  if (now_ - swept_ >= Millis(entries_.size() / swept_per_ms)) sweep();
}

void Relay::sweep() {
  swept_ = now_;
  const std::set<PeerId> renewed = std::exchange(renewed_, {});
  // The coordinator adds its own grace, and the two together make the lease.
  const Millis limit = patience(std::max(lease_ - timing::return_grace / 2, lease_ / 2), {lag_});
  std::vector<PartyId> silent;
  for (auto& [party, entry] : entries_) {
    if (entry.report && renewed.contains(entry.peer)) entry.heard = now_;
    if (entry.unanswered && now_ - *entry.unanswered >= longest_unanswered) notify(party, entry);
    if (now_ - entry.heard > limit && !(entry.report && entry.report->gone)) silent.push_back(party);
    if (entry.kept_back && due(entry)) changed_.insert(party);
  }
  for (const PartyId party : silent) lose(party);
}

Millis Relay::rest() const {
  if (!entries_.empty() || !results_.empty() || owes_batch_ || crowd_waits_) return 0ms;
  const Millis beat = timing::node_beat_among(map_.nodes.size());
  return term_ == 0 ? beat : std::max(0ms, beaten_ + beat - now_);
}

bool Relay::heartbeat_due() const {
  return term_ != 0 && (mark_.number == 0 || now_ - beaten_ >= timing::node_beat_among(map_.nodes.size()));
}

bool Relay::in_touch() const {
  return now_ - served_ < patience(timing::out_of_touch_among(map_.nodes.size()), signs_);
}

Relay::Receipts Relay::receipts_of(const std::vector<PartyId>& writers,
                                   const std::set<PartyId>& revised) const {
  Receipts all;
  HoldingSet holdings;
  for (const PartyId party : writers) {
    const auto found = entries_.find(party);
    const Report* report = found != entries_.end() && found->second.report ? &*found->second.report : nullptr;
    if (report == nullptr || !report->writing || !report->writing->receipt ||
        report->writing->receipt->revised != revised.contains(party))
      fail(Errc::unavailable, "node {} no longer has a writer's receipt", self_);
    const Receipt& receipt = *report->writing->receipt;
    check_holdings(receipt.holdings);
    holdings.add(receipt.holdings);
    if (!receipt.keys.empty()) all.keys.emplace(party, receipt.keys);
  }
  all.holdings = holdings.joined();
  return all;
}

bool Relay::has_rank_of(TxnId txn) const {
  return std::ranges::any_of(entries_, [txn](const auto& entry) { return entry.second.is_rank_of(txn); });
}

void Relay::recount(Entry& entry) {
  if (entry.counted && --stages_.at(*entry.counted) == 0) stages_.erase(*entry.counted);
  entry.counted.reset();
  if (entry.report && !entry.report->gone && entry.report->writing && entry.verdict &&
      !entry.verdict->final())
    ++stages_[entry.counted.emplace(entry.verdict->txn, stage_of(*entry.report->writing))];
}

bool Relay::receipt_can_wait(PartyId party) const {
  const Entry& entry = entries_.at(party);
  if (!entry.counted) return false;
  const Writing& writing = *entry.report->writing;
  return writing.receipt && !writing.abort && writing.wanted <= entry.verdict->allowed &&
         stages_.lower_bound({entry.counted->first, 0})->first < *entry.counted;
}

bool Relay::joins_crowd(PartyId party) const {
  const Entry& entry = entries_.at(party);
  // One that is gone must stay among the changed until that is told, or a late ruling would forget it.
  return entry.report && !entry.report->gone && !entry.verdict && !entry.report->admitted &&
         entry.report->writing && entry.report->writing->ranks >= crowd_ranks;
}

bool Relay::gathers() const {
  const std::size_t nodes = map_.nodes.size();
  if (nodes < timing::many_nodes || entries_.size() < gathered_parties || !results_.empty() ||
      now_ - batched_ >= timing::gathering_among(nodes))
    return false;
  const auto may_be_the_last = [this](PartyId party) {
    const Entry& entry = entries_.at(party);
    return entry.report && entry.report->writing && entry.report->writing->finished() &&
           !receipt_can_wait(party);
  };
  return std::ranges::none_of(changed_, may_be_the_last);
}

Relay::Effects Relay::take(std::optional<NodeFacts> facts) {
  if (!facts && !owes_batch_ && (!window_.open() || gathers())) return std::exchange(effects_, {});
  if (!facts && !changed_.empty() &&
      std::ranges::all_of(changed_, std::bind_front(&Relay::joins_crowd, this))) {
    std::ranges::copy(std::exchange(changed_, {}), std::back_inserter(unhurried_));
    crowd_waits_ = true;
  }
  if (!facts && std::ranges::all_of(changed_, std::bind_front(&Relay::receipt_can_wait, this)))
    std::ranges::copy(std::exchange(changed_, {}), std::back_inserter(unhurried_));
  const bool news = window_.open() && !(changed_.empty() && results_.empty());
  if (term_ != 0 && (facts || (mark_.number > 0 && (news || owes_batch_))))
    effects_.batch = next_batch(std::move(facts));
  return std::exchange(effects_, {});
}

Batch Relay::next_batch(std::optional<NodeFacts> facts) {
  if (facts) {
    beaten_ = now_;
    take_turn(*facts);
    if (mark_.number > 0) facts->noted.clear();
  }
  owes_batch_ = false;
  batched_ = now_;
  Batch batch{self_, term_, mark_, std::move(facts), {}, {}, rulings_};
  batch.groups = map_.stamp.groups;
  batch.was_served = unserved_for_ && *unserved_for_ < served_lately;
  if (mark_.number++ == 0) batch.copies = copies_;
  window_.begin();
  for (; window_.open() && !results_.empty(); results_.pop_front())
    window_.add(serial::encode(batch.results.emplace_back(std::move(results_.front()))).size());
  // These go first, so that the coordinator sees which rank was the last.
  for (const PartyId party : std::exchange(unhurried_, {})) {
    if (!entries_.contains(party) || changed_.contains(party)) continue;
    window_.open() ? pass_on(party, batch) : void(changed_.insert(party));
  }
  auto next = changed_.lower_bound(resume_at_);
  while (window_.open() && !changed_.empty()) {
    if (next == changed_.end()) next = changed_.begin();
    pass_on(*next, batch);
    next = changed_.erase(next);
  }
  resume_at_ = next == changed_.end() ? 0 : *next;
  batch.more = !window_.open();
  return batch;
}

void Relay::take_turn(NodeFacts& facts) {
  // After a restart that is all its versions. The rest follow as the fates of these come.
  std::size_t named = 0;
  std::erase_if(facts.open_bytes,
                [&](const auto& open) { return !copies_.contains(open.first) && ++named > most_open; });
  if (facts.unsettled.size() <= unsettled_per_beat) return;
  // Those that may be open are always named, since a node does not retire while it holds one.
  const auto rest =
      std::ranges::partition(facts.unsettled, [&](TxnId txn) { return facts.open_bytes.contains(txn); });
  if (rest.size() <= unsettled_per_beat) return;
  unsettled_turn_ = (unsettled_turn_ + unsettled_per_beat) % rest.size();
  std::ranges::rotate(rest, rest.begin() + static_cast<std::ptrdiff_t>(unsettled_turn_));
  facts.unsettled.erase(rest.begin() + unsettled_per_beat, rest.end());
}

void Relay::pass_on(PartyId party, Batch& batch) {
  Entry& entry = entries_.at(party);
  if (!entry.report) return;
  if (!entry.report->admitted && !entry.report->gone && entry.report->date.term != term_) return;
  entry.passed_on = now_;
  entry.kept_back = false;
  if (entry.report->writing) entry.wanted = entry.report->writing->wanted;
  Report& report = batch.reports.emplace_back(*entry.report);
  if (report.writing && report.writing->receipt &&
      !report.writing->receipt->travels_whole(report.writing->ranks)) {
    std::optional<Receipt>& receipt = report.writing->receipt;
    receipt->holdings = {};
    receipt->keys = {};
    if (!entry.keyed()) receipt.reset();
  }
  window_.add(serial::encode(report).size());
}

void Relay::notify(PartyId party, Entry& entry) {
  VerdictNotice notice{party, entry.verdict, in_touch() && holdup_ == Holdup::none, lease_, entry.keyed()};
  entry.unanswered.reset();
  if (in_touch() && holdup_ != Holdup::none) notice.problem = explain(holdup_);
  notice.date = date();
  // Any notice may be dropped, and a writer must not be admitted with a map from before its version opened.
  const bool done = entry.verdict && entry.verdict->final() && entry.verdict->ending.ok();
  if (done ? map_.stamp.outdates(entry.map) : entry.map < map_.stamp) notice.map = news_(map_, entry.map);
  effects_.notices.emplace_back(entry.peer, std::move(notice));
}

void Relay::lose(PartyId party) {
  Entry& entry = entries_.at(party);
  // A refusal may be older than the admission that the party got elsewhere. An outcome cannot be.
  if (!entry.report || (entry.verdict && entry.verdict->final() && entry.verdict->txn != TxnId::none)) {
    return forget(party);
  }
  if (!std::exchange(entry.report->gone, true)) changed_.insert(party);
  recount(entry);
}

void Relay::forget(PartyId party) {
  Entry& entry = entries_.at(party);
  entry.report.reset();
  recount(entry);
  entries_.erase(party);
  changed_.erase(party);
  effects_.forgotten.push_back(party);
}

}  // namespace cairn::commit
