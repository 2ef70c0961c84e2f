// The catalog's quorum register: elections, writes, confirms, notes, changes of members, founding and
// recovery. catch_up.cpp checks that a node which stores a stamp gets that stamp's records, so here a store
// is only a stamp.
//
// Messages. A request that was sent can arrive at any later time, any number of times, or never. A reply is
// kept until its sender's ballot acts on it, or ignores it. A poll is one step: an answer that went out of
// date before the poll ended can lead to no promise. A ballot's number is any that is above the promises that
// it relies on. The candidate is whichever node's records it adopts, and its ballot goes on even if that node
// restarts.
//
// STEPS=ballot runs each ballot to its end before the next is polled. No behaviour is lost: a node serves
// ballots in the order of their polls, because of life_binding and compare_and_swap, so any run can be sorted
// into that order.
//
// DISKS=held: a bad disk is empty, or has a state that it once had, and a candidate adopts what a node holds.
// DISKS=any allows more with fewer states. A bad disk has the lowest stamp and promise, and a candidate
// adopts any state that was ever sent. Then a write that neither counts nor repairs could only hinder, and is
// not delivered.
#include "catalog_state.hpp"

namespace model {
namespace {

using std::popcount;

class Catalog {
 public:
  using State = CatalogState;

  explicit Catalog(Settings& settings)
      : bounds_(settings), ballots_(static_cast<int>(bounds_.ballots.size())) {
    for (size_t set = 0; set < bounds_.sets.size(); ++set) {
      for (int n = 0; n < bounds_.nodes; ++n) seats_[n] |= has(bounds_.sets[set], n) << set;
    }
  }

  State start() const {
    State s{};
    s.writes_left = bounds_.writes;
    s.changes_left = bounds_.changes;
    s.faults_left = bounds_.faults;
    s.restarts_left = bounds_.restarts;
    if (bounds_.start == Start::empty) return s;

    Ballot& first = s.ballots[0];
    first = {.phase = Phase::won, .writes = 1, .acknowledged = 1, .term = bounds_.terms};
    if (bounds_.start == Start::imported) {  // Each member has a longer log, and a majority's is committed.
      first.writes = popcount(bounds_.sets[0]);
      first.acknowledged = first.writes - first.writes / 2;
    }
    s.active = bounds_.start == Start::serving;
    for (int n = 0, write = 0; n < bounds_.nodes; ++n) {
      Node& node = s.nodes[n];
      node.promise = rank(0);
      node.incarnation_seen = 1;
      node.joined = s.active;
      if (!has(bounds_.sets[0], n) && bounds_.disks != Disks::any) continue;
      put(node, stamp_of(0, write++ % first.writes));
      node.steady = s.active;
    }
    return s;
  }

  void steps(const State& s, Successors<State>& next) const {
    if (bounds_.serial && !bounds_.availability && !can_poll(s)) {
      // Of the last ballot's steps, only the first acknowledgement can break a property.
      for_each(s.active, [&](int b) { acknowledge(s, b, next); });
    } else {
      all_steps(s, next);
    }
    for (State& after : next.states) forget_what_cannot_matter(after);
  }

  const char* broken(const State& s) const {
    for (int a = 0; a < ballots_; ++a) {
      for (int b = 0; b < ballots_; ++b) {
        if (a == b || s.ballots[a].phase != Phase::won || s.ballots[b].phase != Phase::won) continue;
        if (incarnation(a) != incarnation(b)) continue;
        if (const char* property = broken_between(s, a, b)) return property;
      }
    }
    if (s.superseded_elected) return "recovery_is_final";
    if (bounds_.availability && !restart_elects(s)) return "restart_elects";
    return s.goal_reached || (bounds_.goal == Goal::all_acknowledged && all_acknowledged(s)) ? "reached"
                                                                                             : nullptr;
  }

  // A sum, since nodes with the same seats can change places.
  uint64_t fingerprint(const State& s) const {
    uint64_t sum = hash_bytes<Shared>(s, ~uint64_t{1});
    for (int n = 0; n < bounds_.nodes; ++n) sum += hash_bytes(s.nodes[n], seats_[n]);
    return sum;
  }

  std::string describe(const Step& step, const State& s) const {
    std::string text = step.ballot < 0 ? "" : "ballot " + name(rank(step.ballot)) + ": ";
    text += step.name;
    if (step.state != 0) text += " " + name_state(s, step.state);
    if (step.nodes != 0) text += " at " + digits(step.nodes);
    text.resize(std::max<size_t>(text.size(), 60), ' ');
    for (int n = 0; n < bounds_.nodes; ++n) {
      const Node& node = s.nodes[n];
      text += " | " + (node.health == Health::stopped ? "stopped"
                                                      : name(node.promise) + " " + name_stamp(node.stamp));
      if (node.note != 0) text += " note " + name_stamp(node.note);
      if (node.steady) text += " steady";
      if (node.health == Health::bad) text += " BAD";
    }
    return text;
  }

 private:
  bool can_poll(const State& s) const {
    return std::any_of(s.ballots.begin(), s.ballots.begin() + ballots_,
                       [](const Ballot& ballot) { return ballot.phase == Phase::unused; });
  }

  void all_steps(const State& s, Successors<State>& next) const {
    for (int b = 0; b < ballots_; ++b) {
      const Phase phase = s.ballots[b].phase;
      if (bounds_.ballots[b].number == 0 && (b > 0 || bounds_.start == Start::empty)) {
        offer_first_state(s, b, next);
      } else if (phase == Phase::unused) {
        poll(s, b, next);
      } else if (phase == Phase::polled) {
        for_each(where(s, [&](const Node& node) { return has(node.polled, b); }),
                 [&](int n) { reply(next.add(s, {"promise", b, bit(n)}), b, n); });
        win(s, s, b, next);
      } else if (phase == Phase::won && has(s.active, b)) {
        write(s, b, next);
        if (bounds_.serial) acknowledge(s, b, next);
        deliver(s, b, next);
        send_note(s, b, next);
      }
    }
    for (int n = 0; n < bounds_.nodes; ++n) {
      restart(s, n, next);
      restart_with_bad_disk(s, n, next);
    }
  }

  // ---- Counting ----

  struct Votes {
    Nodes counted = 0;
    Nodes steady = 0;
    Nodes empty = 0;
  };

  template <class Test>
  bool in_each_set(Members members, Rule in_old, Rule in_new, Test test) const {
    if (!members.joint()) return test(bounds_.sets[members.new_set]);
    return (!with(in_old) || test(bounds_.sets[members.old_set])) &&
           (!with(in_new) || test(bounds_.sets[members.new_set]));
  }

  bool acknowledges(Members members, Nodes nodes) const {
    return in_each_set(members, Rule::write_in_old, Rule::write_in_new,
                       [&](Nodes set) { return popcount(set & nodes) >= 2 + with(Rule::write_three); });
  }

  bool confirms(Members members, Nodes nodes) const {
    return in_each_set(members, Rule::confirm_in_old, Rule::confirm_in_new,
                       [&](Nodes set) { return popcount(set & nodes) >= 2 + with(Rule::confirm_three); });
  }

  bool elects(Members members, const Votes& votes, Nodes among, bool steady_only) const {
    return in_each_set(members, Rule::elect_in_old, Rule::elect_in_new, [&](Nodes set) {
      const Nodes counted = set & votes.counted & among;
      if (popcount(counted & votes.steady) >= 2 + with(Rule::three_steady)) return true;
      const int excess = with(Rule::one_empty) ? std::max(0, popcount(counted & votes.empty) - 1) : 0;
      return !steady_only && popcount(counted) - excess >= popcount(set) - 2 + with(Rule::elect_four);
    });
  }

  Votes votes_for(const State& s, int b, Stamp adopted) const {
    Votes votes;
    for (int n = 0; n < bounds_.nodes; ++n) {
      const Node& node = s.nodes[n];
      if (!has(node.granted, b)) continue;
      if (with(Rule::higher_stamp) && node.granted_stamp[b] > adopted) continue;
      if (with(Rule::higher_note) && node.granted_note[b] > adopted) continue;
      votes.counted |= bit(n);
      votes.steady |= has(node.granted_steady, b) << n;
      votes.empty |= has(node.granted_empty, b) << n;
    }
    return votes;
  }

  // Calls `use` for each subset of `nodes` that passes `enough`, and has no node to spare.
  template <class Enough, class Use>
  static void for_each_quorum(Nodes nodes, Enough enough, Use use) {
    if (!enough(nodes)) return;
    for (Nodes subset = nodes; subset != 0; subset = (subset - 1) & nodes) {
      if (popcount(subset) < 2 || !enough(subset)) continue;
      bool least = true;
      for_each(subset, [&](int n) { least = least && !enough(subset & ~bit(n)); });
      if (least) use(subset);
    }
  }

  // ---- Elections ----

  void poll(const State& s, int b, Successors<State>& next) const {
    const Nodes answers = where(s, [&](const Node& node) {
      return node.health != Health::stopped && (node.promise < rank(b) || !with(Rule::higher_ballot));
    });
    if (popcount(answers) < 2 + with(Rule::three_steady)) return;
    State polled = s;
    polled.ballots[b].phase = Phase::polled;
    for (int other = 0; other < ballots_; ++other) {
      polled.ballots[b].superseded |=
          incarnation(other) > incarnation(b) && s.ballots[other].acknowledged > 0;
    }
    for_each(answers, [&](int n) { polled.nodes[n].polled |= bit(b); });
    polled.active = (bounds_.serial ? 0 : s.active) | bit(b);
    if (!bounds_.serial) {
      next.add(polled, {"poll", b, answers});
      return;
    }
    State replied = polled;
    for_each(answers, [&](int n) { reply(replied, b, n); });
    win(polled, replied, b, next);
  }

  void promise(State& s, int b, int n) const {
    Node& node = s.nodes[n];
    node.promise = rank(b);
    node.incarnation_seen = std::max<int>(node.incarnation_seen, incarnation(b));
    node.joined = (with(Rule::promise_check) ? 0 : node.joined) | bit(b);
    node.polled &= ~bit(b);
    for_each(node.polled, [&](int other) {
      const bool higher = !with(Rule::compare_and_swap) && rank(other) > rank(b);
      const bool same = !with(Rule::granted_only) && rank(other) == rank(b);
      if (!higher && !same) node.polled &= ~bit(other);
    });
  }

  void reply(State& s, int b, int n) const {
    promise(s, b, n);
    Node& node = s.nodes[n];
    const auto lacks = [&](Stamp stamp) {
      return incarnation_at(stamp) < (with(Rule::lower_is_empty) ? incarnation(b) : 1);
    };
    node.granted |= bit(b);
    node.granted_steady |= (node.steady && !lacks(node.stamp)) << b;
    node.granted_empty |= lacks(shown(node)) << b;
    node.granted_stamp[b] = node.stamp;
    node.granted_note[b] = node.note;
  }

  // Whether a candidate without three steady may go on, although a higher incarnation has served.
  bool skips_archive(const State& replied, int b) const {
    const Nodes heard = where(replied, [&](const Node& node) {
      if (node.health == Health::stopped && !with(Rule::heard_is_promised)) return true;
      if (!with(Rule::higher_incarnation)) return node.health != Health::stopped;
      return has(node.granted, b) &&
             incarnation_at(std::max(node.granted_stamp[b], node.granted_note[b])) <= incarnation(b);
    });
    return !with(Rule::ask_archive) || bounds_.nodes - popcount(heard) <= 2 - with(Rule::one_unheard);
  }

  // `replied` has the promises. With STEPS=ballot they are not yet in `s`, and only a least quorum gives
  // them.
  void win(const State& s, const State& replied, int b, Successors<State>& next) const {
    const bool steady_only = s.ballots[b].superseded && !skips_archive(replied, b);
    for (int from = 0; from < b; ++from) {
      if (incarnation(from) != incarnation(b) || rank(from) == rank(b)) continue;
      for (int w = 0; w < s.ballots[from].writes; ++w) {
        const Stamp adopted = stamp_of(from, w);
        const Votes votes = votes_for(replied, b, adopted);
        const auto enough = [&](Nodes among) {
          return elects(s.members(adopted), votes, among, steady_only);
        };
        if (!enough(votes.counted)) continue;
        const bool held =
            bounds_.disks == Disks::any || (votes.counted & where(replied, [&](const Node& node) {
                                              return node.granted_stamp[b] == adopted;
                                            })) != 0;
        const auto adopt_with = [&](Nodes quorum) {
          State won = s;
          if (bounds_.serial) for_each(quorum, [&](int n) { promise(won, b, n); });
          won.superseded_elected =
              s.ballots[b].superseded && !elects(s.members(adopted), votes, quorum, true);
          won.goal_reached = meets_goal(s, adopted, quorum);
          claim_or_rejoin(won, {"", b, quorum, adopted}, held, next);
        };
        bounds_.serial ? for_each_quorum(votes.counted, enough, adopt_with) : adopt_with(votes.counted);
      }
    }
  }

  // Makes the winner's first write.
  void claim_or_rejoin(State& won, Step step, bool held, Successors<State>& next) const {
    const int b = step.ballot;
    const Stamp adopted = step.state;
    const Ballot& before = won.ballots[ballot_of(adopted)];
    Ballot& ballot = won.ballots[b];
    ballot = {.phase = Phase::won, .adopted = adopted, .writes = 1, .members = {won.members(adopted)}};
    if (!with(Rule::joint_again)) ballot.members[0].old_set = ballot.members[0].new_set;

    if (bounds_.terms) {
      ballot.term = before.term + with(Rule::claim_raises);
      ballot.life = b;
    }
    step.name = "claim wins with";
    if (held) next.add(won, step);

    for (int own = 0; own < b && bounds_.terms; ++own) {
      if (won.ballots[own].term == 0 || incarnation(own) != incarnation(b)) continue;
      if (adopted != won.latest(own) && (with(Rule::rejoin_adopts_own) || !held)) continue;
      ballot.term = before.term;
      ballot.life = won.ballots[own].life;
      ballot.rejoins = serves(won.ballots[own]);
      step.name = "rejoin wins with";
      next.add(won, step);
    }
  }

  // ---- Writes and notes ----

  void write(const State& s, int b, Successors<State>& next) const {
    const Ballot& ballot = s.ballots[b];
    if (ballot.writes == kMaxWrites || (with(Rule::one_write) && ballot.acknowledged < ballot.writes)) return;
    const auto send = [&](uint8_t old_set, uint8_t new_set) -> State& {
      State& after = next.add(s, {"send", b, 0, stamp_of(b, ballot.writes)});
      after.ballots[b].members[after.ballots[b].writes++] = {old_set, new_set};
      for (Node& node : after.nodes) node.stored &= ~bit(b);
      return after;
    };
    const Members now = s.members(s.latest(b));
    if (s.writes_left > 0) spend(send(now.old_set, now.new_set).writes_left);
    if (now.joint()) {
      send(now.new_set, now.new_set);
      return;
    }
    const Nodes copied =
        where(s, [&](const Node& node) { return has(node.joined, b) && node.stamp >= stamp_of(b, 0); });
    for (int set = now.new_set + 1; set < bounds_.ballots[b].end_set && s.changes_left > 0; ++set) {
      const Nodes newcomers = bounds_.sets[set] & ~bounds_.sets[now.new_set];
      if (with(Rule::copy_first) && bounds_.disks != Disks::any && (newcomers & ~copied) != 0) continue;
      spend(send(with(Rule::joint_step) ? now.new_set : set, set).changes_left);
    }
  }

  // The members whose storing of the latest write would count.
  Nodes awaited(const State& s, int b) const {
    if (s.ballots[b].acknowledged == s.ballots[b].writes) return 0;
    const Stamp latest = s.latest(b);
    return reachable(s, b) & seats(s.members(latest)) &
           where(s, [&](const Node& node) { return node.stamp <= latest; });
  }

  // With STEPS=ballot, a least quorum stores the latest write in one step.
  void acknowledge(const State& s, int b, Successors<State>& next) const {
    const Stamp latest = s.latest(b);
    const auto enough = [&](Nodes nodes) { return acknowledges(s.members(latest), nodes); };
    for_each_quorum(awaited(s, b), enough, [&](Nodes quorum) {
      State& after = next.add(s, {"acknowledge", b, quorum, latest});
      for_each(quorum, [&](int n) { store(after, b, latest, n); });
      after.ballots[b].acknowledged = after.ballots[b].writes;
    });
  }

  // A write may go to any node in the ballot, with or without a seat, and brings a late promise with it.
  void deliver(const State& s, int b, Successors<State>& next) const {
    const Ballot& ballot = s.ballots[b];
    const Stamp latest = s.latest(b);
    const Members members = s.members(latest);
    const Nodes in_ballot = reachable(s, b);
    const Nodes counting = bounds_.serial ? 0 : awaited(s, b);
    if (ballot.rejoins && !with(Rule::latest_copy)) {  // The coordinator's own node may be far behind.
      for_each(in_ballot & where(s, [](const Node& node) { return node.stamp == 0; }),
               [&](int n) { store(next.add(s, {"copy", b, bit(n), stamp_of(0, 0)}), b, stamp_of(0, 0), n); });
    }
    for (Stamp stamp = bounds_.serial ? latest : stamp_of(b, 0); stamp <= latest; ++stamp) {
      for_each(in_ballot, [&](int n) {
        const Node& node = s.nodes[n];
        if (stamp == node.stamp || (stamp < node.stamp && with(Rule::never_lower))) return;
        const bool counts = stamp == latest && has(counting, n);
        if (bounds_.disks == Disks::any && !counts && node.steady && node.health == Health::sound &&
            incarnation_at(node.stamp) == incarnation(b)) {
          return;
        }
        State& after = next.add(s, {"store", b, bit(n), stamp});
        store(after, b, stamp, n);
        after.nodes[n].stored |= counts << b;
        if (counts && acknowledges(members, stored(after, b))) after.ballots[b].acknowledged = ballot.writes;
      });
    }
  }

  void store(State& s, int b, Stamp stamp, int n) const {
    Node& node = s.nodes[n];
    if (has(node.polled, b)) promise(s, b, n);
    put(node, stamp);
    node.steady = true;
    repair(node, b);
  }

  void put(Node& node, Stamp stamp) const {
    node.stamp = stamp;
    if (node.note <= stamp) node.note = 0;
    if (bounds_.disks == Disks::held) node.held |= uint64_t{1} << stamp;
  }

  void repair(Node& node, int b) const {
    if (incarnation(b) >= node.incarnation_seen || !with(Rule::current_repair)) node.health = Health::sound;
  }

  // A note to a sound node can only hinder an election. restart_elects() allows for the worst one.
  void send_note(const State& s, int b, Successors<State>& next) const {
    const Ballot& ballot = s.ballots[b];
    const auto send = [&](Stamp note) {
      for_each(reachable(s, b), [&](int n) {
        const Node& node = s.nodes[n];
        if (node.health != Health::bad || note <= std::max(node.stamp, node.note)) return;
        State& after = next.add(s, {"note", b, bit(n), note});
        if (has(node.polled, b)) promise(after, b, n);
        after.nodes[n].note = note;
        repair(after.nodes[n], b);
      });
    };
    const int noted = with(Rule::acknowledged_note) ? ballot.acknowledged : ballot.writes;
    for (int w = bounds_.serial ? std::max(0, noted - 1) : 0; w < noted; ++w) send(stamp_of(b, w));
    for (int own = 0; own < b && ballot.rejoins && !with(Rule::latest_note); ++own) {
      if (s.ballots[own].life == ballot.life && s.ballots[own].acknowledged > 0)
        send(last_acknowledged(s, own));
    }
  }

  // ---- Founding and recovery ----

  // Any seat may get a first state at any time, in any life, and again.
  void offer_first_state(const State& s, int b, Successors<State>& next) const {
    const auto set = static_cast<uint8_t>(bounds_.ballots[b].first_set);
    const Stamp first = stamp_of(b, 0);
    for_each(bounds_.sets[set], [&](int n) {
      const Node& node = s.nodes[n];
      if (node.health == Health::stopped || node.stamp == first) return;
      if (incarnation_at(node.stamp) >= incarnation(b) + !with(Rule::first_over_empty)) return;
      State& after = next.add(s, {"first state", b, bit(n), first});
      after.ballots[b] = {.phase = Phase::won, .writes = 1, .members = {Members{set, set}}};
      Node& taker = after.nodes[n];
      if (with(Rule::first_promises) && taker.promise < rank(b)) promise(after, b, n);
      put(taker, first);
      taker.steady = !with(Rule::first_not_steady) || (node.steady && !with(Rule::first_unsteadies));
      taker.incarnation_seen = std::max<int>(node.incarnation_seen, incarnation(b));
      if (!with(Rule::first_no_repair)) repair(taker, b);
    });
  }

  // ---- Faults ----

  void end_life(State& s, int n) const {
    Node& node = s.nodes[n];
    node.steady = node.steady && !with(Rule::unsteady_start);
    node.polled = 0;
    node.joined = 0;
    if (bounds_.serial) s.active = 0;
  }

  void restart(const State& s, int n, Successors<State>& next) const {
    if (s.restarts_left == 0 || s.nodes[n].health == Health::stopped) return;
    State& after = next.add(s, {"restart", -1, bit(n)});
    spend(after.restarts_left);
    end_life(after, n);
    if (!with(Rule::synced_promise)) after.nodes[n].promise = rank_at(s.nodes[n].stamp);
  }

  // If too many bad nodes would run, one of them stops first.
  void restart_with_bad_disk(const State& s, int n, Successors<State>& next) const {
    if (s.faults_left == 0) return;
    const Nodes others = ~bit(n) & where(s, [](const Node& node) { return node.health == Health::bad; });
    const auto start_with = [&](Stamp stamp, int stopping) {
      State& after = next.add(s, {stamp == 0 ? "restart empty" : "restart with", -1, bit(n), stamp});
      spend(after.faults_left);
      if (stopping >= 0) replace_disk(after, stopping, 0, Health::stopped);
      replace_disk(after, n, stamp, Health::bad);
    };
    for_each(bad_disks(s, n), [&](int stamp) {
      if (popcount(others) < bounds_.bad_at_once) return start_with(stamp, -1);
      for_each(others, [&](int other) { start_with(stamp, other); });
    });
  }

  // A bit for each stamp.
  uint64_t bad_disks(const State& s, int n) const {
    if (bounds_.disks != Disks::any) return s.nodes[n].held | 1;
    uint64_t lowest = 0;
    for (int b = 0; b < ballots_; ++b) {
      if (bounds_.ballots[b].number == 0 && s.ballots[b].writes > 0) lowest |= uint64_t{1} << stamp_of(b, 0);
    }
    return lowest;
  }

  void replace_disk(State& s, int n, Stamp stamp, Health health) const {
    Node& node = s.nodes[n];
    const Ballots joined = node.joined;
    end_life(s, n);
    node.promise = bounds_.disks == Disks::any ? 0 : rank_at(stamp);
    node.stamp = stamp;
    node.note = 0;
    node.health = health;
    for (int b = 0; b < ballots_ && health == Health::bad; ++b) {
      if (!with(Rule::life_binding) && has(joined, b) && node.promise == rank(b)) node.joined |= bit(b);
      if (!with(Rule::closed_poll) && has(s.active, b) && node.promise < rank(b)) node.polled |= bit(b);
    }
  }

  // Merges states that have the same future.
  void forget_what_cannot_matter(State& s) const {
    Ballots electing = 0;
    Ballots counting = 0;
    Ballots reaching = s.active;
    for (int b = 0; b < ballots_; ++b) {
      Ballot& ballot = s.ballots[b];
      if (ballot.phase == Phase::polled) {
        const Nodes possible = where(s, [&](const Node& node) { return has(node.polled | node.granted, b); });
        if (popcount(possible) >= 2 + with(Rule::three_steady)) {
          electing |= bit(b);
        } else {
          ballot = {.phase = Phase::lost};
          reaching &= ~bit(b);
        }
      } else if (ballot.phase == Phase::won && !has(s.active, b)) {
        reaching |= can_confirm(s, b) << b;
      } else if (ballot.phase == Phase::won && !bounds_.serial && ballot.acknowledged < ballot.writes) {
        counting |= acknowledges(s.members(s.latest(b)), stored(s, b) | reachable(s, b)) << b;
      }
    }
    for (int n = 0; n < bounds_.nodes; ++n) {
      Node& node = s.nodes[n];
      for_each(node.granted & ~electing, [&](int b) { node.granted_stamp[b] = node.granted_note[b] = 0; });
      node.granted &= electing;
      node.granted_steady &= electing;
      node.granted_empty &= electing;
      node.stored &= counting;
      node.polled &= reaching;
      node.joined &= reaching;
      if (s.faults_left == 0 && !bounds_.availability) node.held = 0;
    }
  }

  // ---- Properties ----

  bool serves(const Ballot& ballot) const {
    return ballot.acknowledged > 0 || ballot.rejoins || (ballot.adopted != 0 && !with(Rule::write_first));
  }

  // The nodes that could answer only get fewer, so it is enough to ask whether a confirm could succeed at
  // once.
  bool can_confirm(const State& s, int b) const {
    return serves(s.ballots[b]) && confirms(s.members(s.latest(b)), reachable(s, b));
  }

  // Both ballots have won, in one incarnation.
  const char* broken_between(const State& s, int a, int b) const {
    const Ballot& one = s.ballots[a];
    const Ballot& other = s.ballots[b];
    if (rank(a) == rank(b)) return bounds_.ballots[a].number == 0 ? "stamp_names_one_state" : "one_winner";
    if (bounds_.terms && serves(one) && serves(other) && one.term == other.term && one.life != other.life) {
      return "term_has_one_life";
    }
    if (one.acknowledged == 0) return nullptr;
    const Stamp acknowledged = last_acknowledged(s, a);
    if (a < b) return s.contains(s.latest(b), acknowledged) ? nullptr : "write_survives";
    return can_confirm(s, b) ? "confirm_is_fresh" : nullptr;
  }

  // All nodes restart, but for any one. Any one disk may be bad, and any node may have the latest note.
  bool restart_elects(const State& s) const {
    const Nodes unsound = where(s, [](const Node& node) { return node.health != Health::sound; });
    bool always = true;
    for (int dead = 0; dead < bounds_.nodes; ++dead) {
      const Nodes already_bad = unsound & ~bit(dead);
      if (popcount(already_bad) > 1) continue;
      for_each(already_bad != 0 ? already_bad : everyone() & ~bit(dead), [&](int bad) {
        for_each(bad_disks(s, bad),
                 [&](int stamp) { always = always && elects_after_restart(s, dead, bad, stamp); });
      });
    }
    return always;
  }

  bool elects_after_restart(const State& s, int dead, int bad, Stamp bad_stamp) const {
    const auto stamp = [&](int n) { return n == bad ? bad_stamp : s.nodes[n].stamp; };
    Votes votes{.counted = everyone() & ~bit(dead)};
    Stamp highest = 0;
    Stamp note = 0;
    for (int b = 0; b < ballots_; ++b) note = std::max(note, last_acknowledged(s, b));
    for_each(votes.counted, [&](int n) {
      highest = std::max(highest, stamp(n));
      if (n != bad) note = std::max(note, s.nodes[n].note);
      votes.empty |= ((n == bad ? bad_stamp : shown(s.nodes[n])) == 0) << n;
    });
    if (highest == 0 || highest < note) return false;
    bool stands = with(Rule::anyone_stands);
    for_each(votes.counted & seats(s.members(highest)),
             [&](int n) { stands = stands || stamp(n) == highest; });
    return stands && elects(s.members(highest), votes, everyone(), false);
  }

  bool all_acknowledged(const State& s) const {
    for (int b = 0; b < ballots_; ++b) {
      if (bounds_.ballots[b].number > 0 && s.ballots[b].acknowledged == 0) return false;
    }
    return true;
  }

  bool meets_goal(const State& s, Stamp adopted, Nodes quorum) const {
    const Members members = s.members(adopted);
    if (bounds_.goal == Goal::last_set_elects) return members.old_set + 1U == bounds_.sets.size();
    return bounds_.goal == Goal::elected_with_bad_disk && popcount(quorum) == 4 &&
           (quorum & where(s, [](const Node& node) { return node.health == Health::bad; })) != 0;
  }

  // ---- Small parts ----

  bool with(Rule rule) const { return bounds_.with(rule); }
  uint8_t rank(int b) const { return bounds_.ballots[b].rank(); }
  uint8_t rank_at(Stamp stamp) const { return stamp == 0 ? 0 : rank(ballot_of(stamp)); }
  int incarnation(int b) const { return bounds_.ballots[b].incarnation; }
  int incarnation_at(Stamp stamp) const { return stamp == 0 ? 0 : incarnation(ballot_of(stamp)); }
  Nodes everyone() const { return bit(bounds_.nodes) - 1; }
  Nodes seats(Members members) const { return bounds_.sets[members.old_set] | bounds_.sets[members.new_set]; }
  Stamp shown(const Node& node) const {
    return with(Rule::noted_not_empty) ? std::max(node.stamp, node.note) : node.stamp;
  }
  static void spend(uint8_t& left) { left -= left != kUnbounded; }

  static Stamp last_acknowledged(const State& s, int b) {
    return s.ballots[b].acknowledged == 0 ? 0 : stamp_of(b, s.ballots[b].acknowledged - 1);
  }
  Nodes reachable(const State& s, int b) const {
    return where(s, [&](const Node& node) { return has(node.polled | node.joined, b); });
  }
  Nodes stored(const State& s, int b) const {
    return where(s, [&](const Node& node) { return has(node.stored, b); });
  }

  template <class Test>
  Nodes where(const State& s, Test test) const {
    Nodes found = 0;
    for (int n = 0; n < bounds_.nodes; ++n) found |= static_cast<Nodes>(test(s.nodes[n])) << n;
    return found;
  }

  template <class Use>
  static void for_each(uint64_t bits, Use use) {
    for (; bits != 0; bits &= bits - 1) use(std::countr_zero(bits));
  }

  static std::string name(uint8_t rank) {
    return std::to_string(rank / 16) + "." + std::to_string(rank % 16);
  }
  std::string name_stamp(Stamp stamp) const {
    return stamp == 0 ? "empty" : name(rank_at(stamp)) + "." + std::to_string(write_of(stamp));
  }
  std::string name_state(const State& s, Stamp stamp) const {
    const Members members = s.members(stamp);
    const std::string old_set = members.joint() ? digits(bounds_.sets[members.old_set]) + "+" : "";
    return name_stamp(stamp) + " {" + old_set + digits(bounds_.sets[members.new_set]) + "}";
  }
  static std::string digits(Nodes nodes) {
    std::string text;
    for_each(nodes, [&](int n) { text += std::to_string(n); });
    return text;
  }

  Bounds bounds_;
  int ballots_;
  std::array<unsigned, kMaxNodes> seats_{};  // A bit for each set that the node is in.
};

}  // namespace
}  // namespace model

int main(int argc, char** argv) { return model::search_main<model::Catalog>(argc, argv); }
