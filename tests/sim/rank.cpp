#include "sim/rank.hpp"

#include "commit/protocol/timing.hpp"
#include "sim/node.hpp"

namespace cairn::sim {
namespace {

using commit::timing::home_silence;

constexpr Millis tick_period = 100ms;

void take_verdict(Rank::Party& party, const commit::Verdict& verdict) {
  auto& writing = party.report.writing;
  const TxnId own = writing ? writing->txn : TxnId::none;
  if (party.decided() || (own != TxnId::none && verdict.txn != own)) return;
  party.verdict = verdict;
  if (verdict.final()) return;
  party.admitted_in = std::max(party.admitted_in, verdict.term);
  if (!std::exchange(party.report.admitted, true)) {
    if (writing) writing->txn = verdict.txn;
    ++party.report.serial;
  }
}

}  // namespace

Rank::Rank(World& world) : number(++world.counts["processes"]), world_(world), home_(world.any_node().id) {
  world_.schedule.after(process, tick_period, [this] { tick(); });
}

Rank::Party& Rank::join(commit::Report report, Schedule::Action advance) {
  const commit::PartyId id = report.party = world_.random.next();
  report.host = "h";
  report.date = date_;
  Party& party = parties_[id] = {.report = std::move(report), .advance = std::move(advance)};
  send(party);
  return party;
}

void Rank::leave(Party& party) {
  party.report.gone = party.changed = true;
  const auto& writing = party.report.writing;
  if (!(writing && writing->finished() && party.decided() && party.verdict->ending.ok())) send(party);
  parties_.erase(commit::PartyId{party.report.party});
}

void Rank::send(Party& party) {
  if (std::exchange(party.changed, false)) ++party.report.serial;
  Node& home = world_.node(home_);
  commit::ReportNotice notice{party.report, map_.stamp};
  if (party.home_has_keys) notice.spare_keys();
  world_.schedule.send(process, home.process,
                       [this, &home, stay = stay_, notice = std::move(notice)]() mutable {
                         home.receive(*this, stay, std::move(notice));
                       });
  if (!home.process.alive && world_.random.percent(50)) {
    world_.schedule.after(process, 2ms, [this, stay = stay_] { broken(stay); });
  }
  party.sent = world_.now();
  if (!unanswered_ && !party.report.gone) unanswered_ = 0ms;
}

void Rank::send(const Party& party, const Keys& keys) {
  Node& home = world_.node(home_);
  world_.schedule.send(process, home.process,
                       [&home, id = party.report.party, keys] { home.receive(id, keys); });
}

void Rank::close(NodeId home, std::uint64_t stay) {
  Node& node = world_.node(home);
  world_.schedule.send(process, node.process, [this, &node, stay] { node.disconnected(*this, stay); });
}

void Rank::die(bool loudly) {
  if (process.alive && loudly) close(home_, stay_);
  process.alive = false;
}

void Rank::hear(std::uint64_t stay, const commit::VerdictNotice& notice) {
  if (notice.map) map_.update(notice.map->get());
  if (stay != stay_) return;
  unanswered_.reset();
  date_ = notice.date;
  if (notice.in_touch) {
    in_touch_ = world_.now();
    search_.end();
  }
  if (const auto found = parties_.find(notice.party); found != parties_.end()) {
    found->second.changed |= std::exchange(found->second.home_has_keys, notice.has_keys) && !notice.has_keys;
    if (notice.verdict) take_verdict(found->second, *notice.verdict);
    if (!found->second.decided() && found->second.report.renew(date_)) {
      found->second.changed = true;
      send(found->second);
    }
    Schedule::Action(found->second.advance)();
  }
  if (!notice.in_touch && world_.now() - moved_ > home_silence) move();
}

void Rank::broken(std::uint64_t stay) {
  if (stay == stay_ && search_.moves() < world_.plan.nodes) move();
}

NodeId Rank::next_in(NodeSearch& search, NodeId failed) {
  // Its file lists every node that there has been, and only a map tells it which have retired.
  Membership known = map_.members;
  known.resize(std::max(known.size(), world_.file.size()));
  const auto usable = [this](NodeId node) { return map_.nodes.empty() || map_.up(node); };
  return search.next(failed, known, usable, world_.random.next());
}

void Rank::move() {
  world_.schedule.after(process, world_.plan.lease,
                        [this, home = home_, stay = stay_] { close(home, stay); });
  home_ = next_in(search_, home_);
  world_.trace("process {} moves to node {}", number, home_);
  ++world_.counts["changes of home"];
  ++stay_;
  moved_ = world_.now();
  unanswered_.reset();
  for (auto& [id, party] : parties_) {
    party.home_has_keys = false;
    party.changed = true;
    if (!party.decided()) send(party);
  }
}

void Rank::tick() {
  if (parties_.empty()) unanswered_.reset();
  if (unanswered_) *unanswered_ += tick_period;
  if (unanswered_ && *unanswered_ > home_silence) move();
  bool watched = false;
  for (auto next = parties_.begin(); next != parties_.end();) {
    Party& party = next++->second;
    const bool writes = party.report.writing && !party.decided();
    const bool busy =
        writes ? !std::exchange(watched, true) || !party.report.writing->finished() || !party.home_has_keys
               : !party.verdict;
    const Millis beat = busy ? commit::timing::writer_beat : world_.plan.lease / 5;
    if (!party.decided() && world_.now() - party.sent >= beat - tick_period / 2) send(party);
    Schedule::Action(party.advance)();
  }
  world_.schedule.after(process, tick_period, [this] { tick(); });
}

}  // namespace cairn::sim
