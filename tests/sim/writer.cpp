#include "sim/writer.hpp"

namespace cairn::sim {

Writer::Writer(World& world, Rank& rank, commit::Report report, const Script& script)
    : world_(world),
      rank_(rank),
      script_(script),
      party_(&rank.join(std::move(report), [this] { advance(); })),
      began_(world.now()),
      early_(world.random.percent(70)),
      carries_keys_(world.random.percent(60)),
      placer_(
          rank.map(), [this](NodeId node) { return world_.now() < suspected_until_[node]; },
          world.random.next() >> 1) {
  // So many stay at the home.
  if (world.random.percent(30)) receipt_.raw_key_bytes = limits::message_head_bytes;
}

void Writer::advance() {
  if (outcome_) return;
  if (party_->decided() || world_.now() >= stop_waiting_at_) return conclude();
  const Millis out_of_touch = world_.now() - std::max(began_, rank_.in_touch());
  if (!party_->verdict) {
    if (world_.now() - began_ > world_.plan.patience) end(Errc::unavailable);
  } else if (out_of_touch > world_.plan.patience) {
    writing().finished() || writing().abort ? conclude() : give_up({Errc::unavailable, "no answer"});
  } else if (script_.aborts && !writing().abort && world_.random.percent(25)) {
    give_up({Errc::aborted, "its user said so"});
  } else if (writing().finished()) {
    hand_in();
  } else if (!writing().abort && !(script_.stalls && !keys_.segments.empty())) {
    write();
  }
}

// Like the library, it asks for no room first.
void Writer::move_if_failed() {
  auto shunned = flight_->advance() ? std::nullopt : flight_->failed_nodes();
  // Otherwise receipts would seldom be revised.
  if (!shunned && writing().receipt && !receipt_.revised && flight_->obstacle().ok() &&
      world_.random.percent(2))
    shunned.emplace();
  const auto anew = shunned ? world_.tiers.place_anew(rank_.map(), *sealed_, *shunned) : std::nullopt;
  if (!anew) return;
  ++world_.counts["segments placed anew"];
  sealed_ = anew;
  receipt_.revised = writing().receipt.has_value();
  receipt_.totals.footprint += world_.tiers.footprint(*anew);
  launch(std::move(*shunned));
}

void Writer::launch(std::set<NodeId> shunned) {
  flight_ = std::make_shared<Flight>(
      world_, rank_.process, rank_.map(), *sealed_, [this] { advance(); }, std::move(shunned));
  flight_->advance();
}

void Writer::write() {
  Tiers& tiers = world_.tiers;
  if (flight_) move_if_failed();
  if (flight_) {
    const auto holding = flight_->advance();
    for (const auto& [node, time] : flight_->take_suspects()) suspected_until_[node] = world_.now() + time;
    const Status obstacle = holding ? Status{} : flight_->obstacle();
    party_->changed |= std::exchange(writing().held, !obstacle.ok()) == obstacle.ok();
    if (!holding) {
      const WriteOptions& options = writing().options;
      const Millis limit = obstacle.code != Errc::buffer_full    ? world_.plan.patience
                           : options.when_full == WhenFull::wait ? options.room_wait
                                                                 : 1s;
      if (!obstacle.ok() && flight_->stalled() > limit) give_up(obstacle);
      return;
    }
    (writing().receipt ? receipt_.last_holdings : receipt_.holdings).push_back(*holding);
    world_.tiers.segment(*sealed_).settled = true;
    keys_.segments.push_back(*std::exchange(sealed_, {}));
    flight_.reset();
    ++writing().progress;
    party_->changed = true;
    busy_until_ = world_.now() + world_.random.between(0ms, 300ms) - 150ms;
  }
  if (world_.now() < busy_until_) return;

  if (keys_.segments.size() == script_.segments) {
    if (!await_room(receipt_.totals.footprint + 4 * KiB)) return;
    report_receipt(keys_, false);
    return hand_in();
  }
  if (!sealed_) {
    // A short one has a narrow stripe, and the shortest have no spares.
    const std::uint64_t longest =
        !world_.calm && world_.random.percent(25) ? 48 * KiB : world_.plan.segment_bytes;
    const auto length = world_.random.between(longest / 4, longest) / script_.shrink;
    sealed_ = tiers.place(placer_, rank_.map(), writing().txn, length);
    ++writing().progress;
    party_->changed = true;
    if (!sealed_) return;
    receipt_.totals += {length, length, tiers.footprint(*sealed_), 1};
  }
  const bool early = early_ && keys_.segments.size() + 1 == script_.segments;
  if (!await_room(receipt_.totals.footprint + (early ? 4 * KiB : 0))) return;
  launch();
  if (!early) return;
  Keys keys = keys_;
  keys.segments.push_back(*sealed_);
  report_receipt(keys, true);
  if (receipt_.keys.empty()) rank_.send(*party_, keys);
}

void Writer::report_receipt(Keys& keys, bool early) {
  keys = {writing().txn, writing().rank, keys.segments, script_.flaw, receipt_.revised};
  if (script_.flaw != Flaw::none) world_.oracle.flawed(party_->report, script_.flaw);
  if (carries_keys_) receipt_.keys = serial::encode(std::pair(party_->report.party, keys));
  if (early || receipt_.revised) ++world_.counts[early ? "early receipts" : "revised receipts"];
  receipt_.early = early;
  writing().receipt = receipt_;
  party_->changed = true;
  rank_.send(*party_);
}

bool Writer::await_room(std::uint64_t wanted) {
  const std::uint64_t allowed = party_->verdict->allowed;
  writing().stored = receipt_.totals.stored_bytes;
  const bool granted = allowed >= wanted;
  if (std::exchange(writing().wanted, wanted) == wanted && !granted) return false;
  if (granted) writing().spent = wanted;
  party_->changed = true;
  if (!granted || wanted - reported_ > allowed - wanted) {
    reported_ = wanted;
    rank_.send(*party_);
  }
  return granted;
}

void Writer::hand_in() {
  if (!receipt_.keys.empty()) return;
  if (party_->home_has_keys || (keys_sent_.first == rank_.stay() && world_.now() - keys_sent_.second < 1s))
    return;
  keys_sent_ = {rank_.stay(), world_.now()};
  rank_.send(*party_, keys_);
}

void Writer::give_up(Status why) {
  writing().abort = std::move(why);
  party_->changed = true;
  rank_.send(*party_);
  stop_waiting_at_ = world_.now() + (writing().finished() ? world_.plan.patience : 2s);
}

void Writer::conclude() {
  if (!party_->decided()) return end(writing().finished() ? Errc::outcome_unknown : Errc::aborted);
  const commit::Verdict& verdict = *party_->verdict;
  if (!verdict.ending.ok()) return end(verdict.ending.code);
  if (writing().txn == TxnId::none) return end(Errc::refused);
  // Within one term a second process for a rank aborts the version. Otherwise the index tells.
  if (writing().finished() && party_->admitted_in == verdict.term) return end(Errc::ok);
  const bool author = world_.tiers.index(verdict.root).authors.at(writing().rank) == party_->report.party;
  end(author ? Errc::ok : Errc::refused);
}

void Writer::end(Errc outcome) {
  world_.trace("process {}, rank {} of {} v{} {}: outcome {} {}", rank_.number, writing().rank,
               party_->report.run, writing().version, label(writing().txn), static_cast<int>(outcome),
               party_->verdict ? party_->verdict->ending.message : "");
  world_.oracle.told(party_->report, outcome, party_->verdict ? party_->verdict->ending.message : "");
  outcome_ = outcome;
  flight_.reset();
  rank_.leave(*std::exchange(party_, nullptr));
}

}  // namespace cairn::sim
