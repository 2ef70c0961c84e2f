#include "sim/keeper.hpp"

#include "sim/node.hpp"

namespace cairn::sim {

using catalog::Seat;

namespace {

/// Each seat is its node and the end of its token. A learner's has a question mark.
std::string text_of(const std::vector<Seat>& seats, std::uint64_t index) {
  std::string text;
  for (const Seat& seat : seats)
    text += fmt::format("{}:{:02x}{} ", seat.node, seat.token & 0xff, seat.voter ? "" : "?");
  return fmt::format("[{}at {}]", text, index);
}

std::string text_of(const catalog::Roster& roster) { return text_of(roster.seats, roster.index); }

}  // namespace

Keeper::Keeper(World& world, Node& node) : world_(world), node_(node), member_(world.raft.members[node.id]) {
  const Memory& memory = node.memory;
  report_ = {.knows = {.roster = memory.roster,
                       .settled = memory.settled,
                       .floor = memory.floor,
                       .departures = memory.departures},
             .saved = true};
  report_.offer = world.random.next() | 1;
  if (member_.data.token == memory.disk.token) report_.disk = memory.disk;
  world_.schedule.after(node_.process, world.random.between(0ms, 50ms), [this] { begin_round(); });
}

void Keeper::begin_round() {
  watch();
  survey();
  // The others go on meanwhile, so the view is a little old when it is acted on.
  world_.schedule.after(node_.process, world_.random.between(0ms, 20ms), [this] { end_round(); });
}

void Keeper::end_round() {
  const auto state = [this] {
    return std::tuple(report_.knows.roster.index, report_.running, report_.knows.saved.index,
                      report_.knows.settled.index);
  };
  const auto before = state();
  view_.reports[node_.id] = report_;
  adopt(learn(view_));
  if (auto plan = founding()) {
    world_.trace("keeper {} founds incarnation {}", node_.id, plan->incarnation);
    adopt({.roster = std::move(*plan)});
  }
  act();
  seats_ = settled_seats(view_);
  witnesses_ = catalog::witnesses(view_);
  health_ = assess(view_, world_.tiers.log.size() > 1);
  world_.oracle.was_whole |= health_.full_strength && world_.oracle.disasters == 0;
  if (member_.leads) change_seats();

  if (world_.traced != nullptr) trace_state();
  if (state() != before) quick_until_ = world_.now() + 200ms;
  const Millis idle =
      health_.full_strength || (report_.running == 0 && health_.problem.empty()) ? 600ms : 200ms;
  world_.schedule.after(node_.process, world_.now() < quick_until_ ? 40ms : idle, [this] { begin_round(); });
}

void Keeper::trace_state() {
  const catalog::Knowledge& knows = report_.knows;
  const Entry* applied = member_.data.applied;
  const std::string state = fmt::format(
      "of {} nodes, incarnation {}: knows {}, settled at {}, disk {:02x} {}, {}", view_.nodes,
      knows.roster.incarnation, text_of(knows.roster), knows.settled.index, report_.disk.token & 0xff,
      text_of(report_.disk.roster), member_.running ? "runs" : "stopped");
  if (std::exchange(traced_state_, state) == state) return;
  world_.trace("keeper {} {}, floor {}, applied {}", node_.id, state, knows.floor,
               applied != nullptr ? text_of(*applied->seats, applied->index) : "nothing");
}

void Keeper::watch() {
  if (!member_.running) return;
  const std::optional<NodeId> leader = world_.raft.serve(node_.id);
  const bool served = leader.has_value();
  const Entry* applied = member_.data.applied;
  const auto seat = [&] { return std::ranges::find(*applied->seats, report_.running, &Seat::token); };
  caught_up_ |= served;
  if (caught_up_ && seat() != applied->seats->end()) {
    report_.resumed_with.clear();
    if (served && seat()->voter) {
      served_until_ = world_.now() + 1s;
      report_.behind = applied->revision < report_.knows.floor;
    }
    catalog::Knowledge& knows = report_.knows;
    if (report_.disk.token != report_.running) report_.disk = {report_.running, joined_by_};
    catalog::Roster seen = knows.roster;
    seen.index = applied->index;
    seen.seats = *applied->seats;
    if (seen.seats != knows.roster.seats) knows.hear_of(seen);
    // The empty entry that makes a roster last takes a voter with a quorum.
    if (served && seat()->voter) {
      if (!knows.is_current(report_.disk.roster)) world_.raft.propose_nothing(*leader);
      if (knows.is_news(seen, report_.disk.roster)) report_.disk.roster = seen;
    }
    report_.saved = knows.roster == node_.memory.roster && knows.departures == node_.memory.departures;
    node_.memory.disk = report_.disk;
  }
  report_.leads = member_.leads;
  report_.serving = world_.now() < served_until_ && !report_.behind;
  report_.stalled = world_.now() > std::max(started_, served_until_) + catalog::stall_time;
}

void Keeper::survey() {
  const bool all = !health_.problem.empty() || refounding_ != 0 || (member_.leads && !health_.full_strength);
  const std::vector<Seat>& seats = report_.knows.roster.seats;
  if (const auto members = node_.book().read(); std::exchange(members_, members) != members) {
    view_ = catalog::View::of(node_.id, *members);
    usual_ = usual_nodes(view_);
  }
  view_.silent.clear();
  for (NodeId id = 0; id < view_.nodes; ++id) {
    const bool asked = with_news_.erase(id) > 0 || (all && view_.tenure(id) != Tenure::retired) ||
                       usual_.contains(id) || std::ranges::count(seats, id, &Seat::node) > 0;
    if (asked && world_.schedule.answers(node_.process, world_.node(id).process)) {
      Keeper& other = world_.node(id).keeper();
      if (report_.knows.roster.incarnation > other.report_.knows.roster.incarnation)
        other.with_news_.insert(node_.id);
      view_.reports[id] = other.report_;
      silent_since_.erase(id);
      continue;
    }
    view_.reports.erase(id);
    if (asked) view_.silent[id] = world_.now() - silent_since_.try_emplace(id, world_.now()).first->second;
  }
}

void Keeper::adopt(catalog::Knowledge knows) {
  // Its token may have been offered to both catalogs.
  if (member_.running && joined_by_.catalog != knows.roster.catalog) stop_member();
  if (report_.disk.roster.catalog != knows.roster.catalog && knows.roster.find(report_.disk.token) != nullptr)
    node_.memory.disk = report_.disk = {};
  report_.knows = std::move(knows);
  node_.memory.settled = report_.knows.settled;
  node_.memory.departures = report_.knows.departures;
  if (report_.knows.roster != node_.memory.roster || world_.random.percent(30)) {
    node_.memory.roster = report_.knows.roster;
    node_.memory.floor = report_.knows.floor;
  }
  report_.saved = true;
  view_.reports[node_.id] = report_;
}

std::optional<catalog::Roster> Keeper::founding() {
  const catalog::Roster& roster = view_.roster();
  const bool vacant = !roster.exists() || founding_failed(view_);
  if (refounding_ > roster.incarnation)
    return view_.all_asked() ? plan_founding(view_, refounding_, world_.random.next()) : std::nullopt;
  if (roster.established || vacant) refounding_ = 0;
  if (vacant && should_found(view_) && world_.tiers.archive_up && world_.tiers.log.size() == 1) {
    return plan_founding(view_, 1, world_.random.next());
  }
  return std::nullopt;
}

void Keeper::act() {
  using enum catalog::MemberAction;
  report_.crowded_out = crowded_out(view_);
  const bool others_serve =
      std::ranges::any_of(view_.reports, [](const auto& entry) { return entry.second.serving; });
  if (report_.serving || !others_serve || !member_.running) hung_at_ = world_.now() + 30s;
  const catalog::MemberAction action = world_.now() > hung_at_ ? stop : decide_member(view_);
  if (action == none) return;
  world_.trace("keeper {} {} its member", node_.id,
               action == stop   ? "stops"
               : action == take ? "starts"
                                : "resumes");
  started_ = world_.now();
  joined_by_ = view_.roster();
  caught_up_ = false;
  if (action == stop) {
    stop_member();
  } else if (const catalog::Token offer = std::exchange(report_.offer, world_.random.next() | 1);
             action == take) {
    node_.memory.disk = report_.disk = {};
    world_.raft.take(view_.roster(), *view_.roster().find(offer));
    report_.running = offer;
  } else {
    ++world_.counts["members resumed"];
    member_.running = true;
    report_.running = report_.disk.token;
    for (const NodeId id : resumers(view_)) report_.resumed_with.push_back(view_.reports.at(id).offer);
  }
  view_.reports[node_.id] = report_;
}

void Keeper::stop_member() {
  member_.running = member_.leads = report_.leads = report_.serving = report_.behind = report_.stalled =
      false;
  served_until_ = {};
  report_.running = 0;
  report_.resumed_with.clear();
}

void Keeper::change_seats() {
  using enum catalog::SeatChange::Kind;
  const auto change = decide_seats(view_, world_.plan.replace_after);
  if (!change || world_.raft.serve(node_.id) != node_.id) return;
  if (change->kind == hand_lead) {
    const Member& heir = world_.raft.members[change->seat.node];
    if (heir.running && heir.data.token == change->seat.token) world_.raft.stand(change->seat.node);
    return;
  }
  std::vector<Seat> seats = *member_.data.last->seats;
  const auto seat = std::ranges::find(seats, change->seat.token, &Seat::token);
  if (change->kind == add_learner) {
    // etcd allows one learner, and one member at an address.
    if (!std::ranges::all_of(seats, &Seat::voter) ||
        std::ranges::count(seats, change->seat.node, &Seat::node) > 0)
      return;
    seats.insert(std::ranges::upper_bound(seats, change->seat.node, {}, &Seat::node), change->seat);
  } else if (seat == seats.end()) {
    return;
  } else if (change->kind == promote) {
    world_.raft.note_promotion(node_.id, view_.roster());
    // etcd may find that the learner is not yet close enough to the leader.
    if (world_.random.percent(20)) return;
    seat->voter = true;
  } else {
    const auto heard = view_.reports.find(seat->node);
    demand(heard == view_.reports.end() || heard->second.running != seat->token || !heard->second.serving,
           "the member on node {} is removed while it serves, which etcd may not survive", seat->node);
    seats.erase(seat);
  }
  world_.trace("keeper {} {} the member on node {}", node_.id,
               change->kind == add_learner ? "adds"
               : change->kind == promote   ? "promotes"
                                           : "removes",
               change->seat.node);
  ++world_.counts["changes of members"];
  world_.raft.propose(node_.id, std::move(seats));
  world_.raft.serve(node_.id);
  quick_until_ = world_.now() + 200ms;
}

std::optional<NodeId> Keeper::ask() {
  const catalog::Knowledge& knows = report_.knows;
  if (!knows.saved.exists()) return std::nullopt;
  const std::vector<Seat>& seats = knows.roster.seats;
  for (std::size_t i = 0, first = world_.random.below(seats.size()); i < seats.size(); ++i) {
    const NodeId id = seats[(first + i) % seats.size()].node;
    const Member& member = world_.raft.members[id];
    if (!member.running || member.data.catalog != knows.roster.catalog ||
        !world_.schedule.answers(node_.process, world_.node(id).process)) {
      continue;
    }
    const auto leader = world_.raft.serve(id);
    if (leader && member.data.applied->revision >= knows.floor) return leader;
  }
  return std::nullopt;
}

bool Keeper::guard(const Entry& entry) {
  std::set<catalog::Token> holders;
  const Entry* listing = nullptr;
  for (NodeId id = 0; id < view_.nodes; ++id) {
    const Member& member = world_.raft.members[id];
    if (!member.running || member.data.catalog != report_.knows.roster.catalog ||
        !world_.schedule.answers(node_.process, world_.node(id).process)) {
      continue;
    }
    const auto has_it = [&] {
      const Entry* applied = member.data.applied;
      return applied != nullptr && applied->head.claimant == entry.head.claimant &&
             applied->head.sequence >= entry.head.sequence;
    };
    if (!has_it()) world_.raft.serve(id);
    if (!has_it()) continue;
    holders.insert(member.data.token);
    if (listing == nullptr || world_.random.percent(30)) listing = member.data.applied;
  }
  const catalog::Roster noted = entry.noted != nullptr ? *entry.noted : catalog::Roster{};
  if (listing == nullptr || !guarded({.seats = *listing->seats}, report_.knows.settled, noted, holders))
    return false;
  const Entry& write = entry.last_write();
  report_.knows.floor = std::max(report_.knows.floor, write.revision);
  world_.oracle.guarded(report_.knows.roster.incarnation, write);
  return true;
}

}  // namespace cairn::sim
