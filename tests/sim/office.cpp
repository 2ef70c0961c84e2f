#include "sim/office.hpp"

#include "commit/founding.hpp"
#include "commit/timing.hpp"
#include "sim/node.hpp"

namespace cairn::sim {
namespace {

using commit::timing::coordinator_silence;

constexpr Millis turn = 50ms;
constexpr Millis catalog_patience = 5s;

}  // namespace

void Office::later(Millis delay, Schedule::Action action) {
  world_.schedule.after(node_.process, delay, [this, holds = holds_, action = std::move(action)] {
    if (holds == holds_) action();
  });
}

void Office::tick() {
  if (held_ || world_.now() < idle_until_ || node_.relay().silence() < coordinator_silence) return;
  const auto vacant = find_vacancy();
  if (!vacant || !node_.book().at(node_.id).active()) return;
  const std::uint32_t nodes = node_.book().read()->size();
  const std::uint32_t place = (node_.id + nodes - (vacant->node.value_or(nodes - 1) + 1) % nodes) % nodes;
  const Millis wait = turn * std::min(place, 10U);
  idle_until_ = world_.now() + wait + 2 * turn;
  later(wait, [this, vacant] {
    if (!held_ && node_.relay().silence() >= coordinator_silence && node_.relay().term() <= vacant->term)
      claim(*vacant);
  });
}

bool Office::hand_over() {
  if (coordinator() == nullptr) return false;
  const commit::ClusterMap& map = node_.relay().map();
  for (NodeId step = 1; step < map.nodes.size(); ++step) {
    Node& heir = world_.node((node_.id + step) % map.nodes.size());
    if (!map.takes_shards(heir.id) || !world_.schedule.answers(node_.process, heir.process)) continue;
    const catalog::Office office{held_->head.term, node_.id, held_->vacant.incarnation};
    world_.schedule.send(node_.process, heir.process, [&heir, office] {
      if (!heir.office().held_ && heir.book().at(heir.id).active()) heir.office().claim(office);
    });
    ++world_.counts["handovers offered"];
    break;
  }
  return true;
}

std::optional<Announcement> Office::probe(NodeId other) {
  Node& node = world_.node(other);
  if (!world_.schedule.answers(node_.process, node.process) ||
      world_.random.percent(world_.schedule.weather.lost))
    return std::nullopt;
  if (const auto& held = node.office().held_)
    return Announcement{held->vacant.term + 1, other, !held->coordinator};
  return node.relay().silence() < 300ms ? std::optional(node.followed()) : std::nullopt;
}

std::optional<catalog::Office> Office::find_vacancy() {
  Keeper& keeper = node_.keeper();
  std::optional<catalog::Office> seen;
  if (const auto leader = keeper.health().problem.empty() ? keeper.ask() : std::nullopt) {
    const Head& head = world_.raft.members[*leader].data.applied->head;
    const Incarnation incarnation = keeper.report().knows.roster.incarnation;
    seen = {head.node ? head.term : Term{incarnation} << 32, head.node, incarnation};
  }
  std::set<NodeId> probed{node_.followed().coordinator};
  const std::vector<NodeId> present = present_nodes(*node_.book().read());
  for (std::uint64_t i = 0, first = world_.random.below(present.size()); i < 5; ++i)
    probed.insert(present[(first + i) % present.size()]);
  if (seen && seen->node) probed.insert(*seen->node);

  bool taken = false;
  for (const NodeId other : probed) {
    const auto found = probe(other);
    if (!found) continue;
    const commit::Heed heed = commit::heed(*found, other, seen);
    if (heed == commit::Heed::follow) node_.follow(*found);
    taken |= heed != commit::Heed::ignore;
  }
  return taken ? std::nullopt : seen;
}

void Office::claim(const catalog::Office& vacant) {
  const auto leader = node_.keeper().ask();
  const catalog::Roster& roster = node_.keeper().report().knows.roster;
  if (!leader || roster.incarnation != vacant.incarnation) return;
  const Head head = world_.raft.members[*leader].data.last->head;
  if (head.node != vacant.node || (head.node && head.term != vacant.term)) return;

  const bool cold_start = node_.relay().term() == 0;
  held_.emplace(Held{vacant, roster.catalog, head});
  write({vacant.term + 1, node_.id, world_.random.next()}, {}, world_.now() + 2s, [this, cold_start] {
    world_.trace("node {} has term {:x}", node_.id, held_->head.term);
    held_->ledger.emplace(held_->entry->records());
    held_->ledger->cluster().founded ? serve(cold_start) : found();
  });
}

void Office::found() {
  commit::Ledger& ledger = *held_->ledger;
  if (ledger.cluster().founding == 0) {
    ledger.save(commit::ClusterRecord{world_.random.next() | 1});
    return flush(ledger.take_changes(), [this] { found(); });
  }
  Tiers& tiers = world_.tiers;
  if (!tiers.archive_up) return resign("the archive does not answer");
  const std::uint64_t founding = ledger.cluster().founding;
  const Incarnation incarnation = held_->vacant.incarnation;
  commit::Remains remains;
  for (const LogEntry& entry : tiers.log)
    remains.take(entry.incarnation, entry.payload, founding, incarnation);
  if (!remains.entered && !remains.superseded)
    tiers.log.push_back({incarnation, encode_stored(commit::LogPayload{founding})});
  remains.log_position = tiers.log.size();
  for (NodeId other = 0; other < node_.book().read()->size(); ++other) {
    if (!world_.schedule.answers(node_.process, world_.node(other).process)) continue;
    node_.note(*tiers.disks[other].map);
    for (const auto& [txn, testimony] : tiers.disks[other].testimonies)
      remains.testimonies.push_back(testimony);
  }
  world_.oracle.founding(incarnation, remains.testimonies);
  remains.groups = tiers.disks[node_.id].map->groups;
  commit::found(ledger, remains, *node_.book().read());
  flush(ledger.take_changes(), [this] { serve(false); });
}

void Office::serve(bool cold_start) {
  ++world_.counts["terms"];
  const Plan& plan = world_.plan;
  const Term term = held_->head.term;
  const Membership& members = held_->ledger->members();
  node_.book().learn(members, {term, 0});
  if (node_.id >= members.size() || members[node_.id].retired()) return resign("it is no member");
  const commit::Settings settings{
      node_.id,           term,       held_->vacant.incarnation, held_->vacant.node,
      cold_start,         plan.lease, plan.replace_after,        world_.random.next(),
      plan.bundle_records};
  world_.oracle.took_office(term, node_.id);
  held_->coordinator = std::make_unique<commit::Coordinator>(settings, std::move(*held_->ledger));
  for (const auto& node : world_.nodes) {
    world_.schedule.send(node_.process, node->process,
                         [to = node.get(), term, self = node_.id] { to->follow({term, self}); });
  }
  node_.follow({term, node_.id});
  pass(world_.now());
}

void Office::resign(const char* why) {
  world_.trace("node {} gives up term {:x}: {}", node_.id, held_->vacant.term + 1, why);
  held_.reset();
  ++holds_;
  idle_until_ = world_.now() + 2 * turn;
}

void Office::receive(commit::Batch batch, std::uint32_t life) {
  if (coordinator() == nullptr) return;
  commit::SessionMark& link = held_->links[batch.node];
  if (link.boot != batch.mark.boot || link.session <= batch.mark.session) link = batch.mark;
  held_->heard[{batch.node, life}] = held_->clock;
  held_->coordinator->receive(std::move(batch));
  step_soon();
}

void Office::disconnected(NodeId from, BootId boot) {
  if (coordinator() == nullptr || held_->links[from].boot != boot) return;
  held_->coordinator->disconnected(from, held_->links[from]);
  step_soon();
}

void Office::ask(commit::Ask question, Process& asker, Reply reply) {
  if (coordinator() != nullptr) {
    held_->askers[++held_->last_ticket] = {&asker, std::move(reply)};
    held_->coordinator->ask(held_->last_ticket, std::move(question));
    return step_soon();
  }
  if (std::exchange(question.forwarded, true) || node_.relay().silence() > commit::timing::out_of_touch)
    return;
  Node& to = world_.node(node_.followed().coordinator);
  world_.schedule.send(node_.process, to.process,
                       [&to, question, &asker, reply] { to.office().ask(question, asker, reply); });
}

void Office::pass(Millis last) {
  held_->clock += std::min(world_.now() - last, commit::timing::longest_tick);
  held_->coordinator->pass(world_.now() - last);
  step_soon();
  later(80ms, [this, now = world_.now()] { pass(now); });
}

// Several events may come before one step.
void Office::step_soon() {
  if (!std::exchange(held_->step_due, true)) later(world_.random.between(0ms, 12ms), [this] { step(); });
}

void Office::step() {
  held_->step_due = false;
  commit::Coordinator& coordinator = *held_->coordinator;
  const Incarnation incarnation = held_->vacant.incarnation;
  coordinator.set_wall_clock(world_.now());
  coordinator.step();
  if (auto changes = coordinator.outbox().begin_flush()) {
    world_.oracle.decided(*changes, held_->heard, std::exchange(held_->flushed, held_->clock));
    flush(std::move(*changes), [this] {
      held_->coordinator->outbox().end_flush();
      step_soon();
    });
  }
  commit::Output output = coordinator.outbox().release();
  for (auto& [id, ruling] : output.rulings) {
    for (const auto& [party, verdict] : ruling.verdicts) world_.oracle.ruled(incarnation, verdict);
    Node& to = world_.node(id);
    world_.schedule.send(node_.process, to.process,
                         [&to, ruling = std::move(ruling)]() mutable { to.receive(std::move(ruling)); });
  }
  for (auto& [ticket, answer] : output.answers) {
    for (const commit::Record& record : answer.records) world_.oracle.shown(incarnation, record);
    auto [asker, reply] = std::move(held_->askers.extract(ticket).mapped());
    world_.schedule.send(
        node_.process, *asker,
        [reply = std::move(reply), answer = std::move(answer), incarnation] { reply(answer, incarnation); });
  }
}

void Office::flush(std::vector<catalog::Change> changes, Schedule::Action done) {
  const auto cut = changes.begin() + std::min(changes.size(), world_.plan.atomic_changes);
  std::vector<catalog::Change> rest(cut, changes.end());
  changes.erase(cut, changes.end());
  Head next = held_->head;
  next.sequence += changes.empty() ? 0 : 1;
  write(
      next, std::move(changes), world_.now() + catalog_patience,
      [this, rest = std::move(rest), done = std::move(done)] { rest.empty() ? done() : flush(rest, done); });
}

// Each try takes one step: propose, see it committed, see it guarded. If `next` is the head already, this
// only confirms the term.
void Office::write(Head next, std::vector<catalog::Change> changes, Millis give_up, Schedule::Action done) {
  const Millis delay =
      world_.random.between(1ms, world_.plan.catalog_time) + (give_up - world_.now() < 1900ms ? 50ms : 0ms);
  later(delay, [this, next, changes = std::move(changes), give_up, done = std::move(done)]() mutable {
    Keeper& keeper = node_.keeper();
    if (keeper.report().knows.roster.catalog != held_->catalog) return resign("the catalog was replaced");
    const bool confirming = next == held_->head;
    const auto committed = [&] {
      return !confirming && held_->entry != nullptr && held_->entry->head == next;
    };
    if (const auto leader = committed() ? std::nullopt : keeper.ask()) {
      const Entry* last = world_.raft.members[*leader].data.last;
      if (last->head == next) {
        if (confirming) return done();
        held_->entry = last;
      } else if (last->head == held_->head) {
        world_.raft.propose(*leader, next, changes);
      } else {
        ++world_.counts["coordinators deposed"];
        return resign("another has the term");
      }
    }
    if (committed() && keeper.guard(*held_->entry)) {
      held_->head = next;
      return done();
    }
    if (world_.now() > give_up) return resign("the catalog is unavailable");
    write(next, std::move(changes), give_up, std::move(done));
  });
}

}  // namespace cairn::sim
