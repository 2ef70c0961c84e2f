#include "catalog/rules.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <span>
#include <utility>

namespace cairn::catalog {
namespace {

// Tests of a seat against the report of its node.
bool runs(const Seat& seat, const Report& report) { return report.running == seat.token; }
bool serves(const Seat& seat, const Report& report) { return runs(seat, report) && report.serving; }
bool has_disk(const Seat& seat, const Report& report) { return report.disk.token == seat.token; }
bool offered(const Seat& seat, const Report& report) { return report.offer == seat.token; }
bool stalls(const Seat& seat, const Report& report) { return runs(seat, report) && report.stalled; }
bool works(const Seat& seat, const Report& report) { return runs(seat, report) && !report.stalled; }
bool vacated(const Seat& seat, const Report& report) { return !runs(seat, report) && !offered(seat, report); }
bool lost(const Seat& seat, const Report& report) { return vacated(seat, report) && !has_disk(seat, report); }

/// The seats whose nodes answer and pass the test.
template <class Test>
std::vector<Seat> select(const View& view, std::vector<Seat> seats, Test test) {
  std::erase_if(seats, [&](const Seat& seat) {
    const auto found = view.reports.find(seat.node);
    return found == view.reports.end() || !test(seat, found->second);
  });
  return seats;
}

template <class Test>
std::size_t count_voters(const View& view, const Roster& roster, Test test) {
  return select(view, roster.voters(), test).size();
}

template <class Test>
bool enough_voters(const View& view, const Roster& roster, Test test) {
  return count_voters(view, roster, test) >= guard_count(roster.voters().size());
}

bool anyone(const View& view, bool Report::* flag) {
  return std::ranges::any_of(view.reports, [&](const auto& entry) {
    return entry.second.*flag && entry.second.knows.roster.catalog == view.roster().catalog;
  });
}

bool was_asked(const View& view, NodeId node) {
  return node >= view.nodes || view.reports.contains(node) || view.silent.contains(node);
}

std::size_t wanted_members(const View& view) { return std::min(view.present().size(), full_members); }

bool active(const View& view, NodeId node) { return view.tenure(node) == Tenure::active; }

/// Whether a disk with older voters is sure to find no majority under them among members out of sight.
bool old_voters_accounted_for(const View& view, const Disk& disk) {
  return enough_voters(view, disk.roster, [&](const Seat& seat, const Report& report) {
    return !runs(seat, report) || view.roster().find(seat.token) != nullptr;
  });
}

/// Whether every voter that was removed after the disk's roster is seen to have stopped.
bool removed_have_stopped(const View& view, const Disk& disk) {
  return std::ranges::all_of(view.own().knows.removed_since(disk.roster), [&](NodeId node) {
    const auto found = view.reports.find(node);
    return found != view.reports.end() &&
           (found->second.running == 0 || view.roster().find(found->second.running) != nullptr);
  });
}

/// A test of whether a seat's disk has applied the current voters.
auto applied(const Knowledge& knows) {
  return [&knows](const Seat& seat, const Report& report) {
    return has_disk(seat, report) && knows.is_current(report.disk.roster);
  };
}

bool has_saved(const Report& report, const Knowledge& knows) {
  const auto same = [](const auto& a, const auto& b) { return a.second.token == b.second.token; };
  return report.saved && report.knows.roster.established && same_voters(report.knows.roster, knows.roster) &&
         std::ranges::equal(report.knows.departures, knows.departures, same);
}

/// Whether guard_count of the voters pass the test in each roster that promotions may have turned into this
/// one. Any voter that the settled roster lacks may have been promoted last.
template <class Test>
bool enough_before_promotion(const View& view, const Roster& roster, const Roster& settled, Test test) {
  const bool founders = roster.index == 0;
  const auto old_hands = settled.voters();
  return founders || std::ranges::all_of(roster.voters(), [&](const Seat& seat) {
           if (std::ranges::count(old_hands, seat) > 0) return true;
           Roster before = roster;
           std::erase(before.seats, seat);
           return enough_voters(view, before, test) && (before.voters().size() <= min_members ||
                                                        enough_before_promotion(view, before, settled, test));
         });
}

/// The seat whose node has been silent for longest, if that is at least `least`.
std::optional<Seat> longest_silent(const View& view, const std::vector<Seat>& seats, Millis least) {
  std::optional<Seat> longest;
  for (const Seat& seat : seats) {
    if (seat.node >= view.nodes) return seat;
    const auto found = view.silent.find(seat.node);
    if (found == view.silent.end() || found->second < least) continue;
    longest = seat;
    least = found->second;
  }
  return longest;
}

std::size_t seats_beside(const View& view, NodeId node) {
  return std::ranges::count(view.roster().seats, view.domains.of(node),
                            [&](const Seat& seat) { return view.domains.of(seat.node); });
}

/// On the lowest free node of the failure domains with the fewest seats.
std::optional<Seat> free_seat(const View& view) {
  const auto rank = [&](NodeId node) {
    return std::pair(view.reports.at(node).troubled, seats_beside(view, node));
  };
  std::optional<Seat> best;
  for (const auto& [node, report] : view.reports) {
    if (report.resting || !active(view, node) ||
        std::ranges::count(view.roster().seats, node, &Seat::node) > 0)
      continue;
    if (!best || rank(node) < rank(best->node)) best = Seat{node, report.offer, false};
  }
  return best;
}

bool five_settled(const View& view) {
  return view.roster().voters().size() >= full_members &&
         same_voters(view.roster(), view.own().knows.settled);
}

/// The seats that the catalog can do without: it has five settled voters, and the other four serve from
/// current disks. One that lagged would be two changes behind after the removal.
std::vector<Seat> dispensable(const View& view) {
  if (!five_settled(view)) return {};
  auto voters = view.roster().voters();
  const auto serving = select(view, select(view, voters, serves), applied(view.own().knows));
  std::erase_if(voters, [&](const Seat& seat) {
    return serving.size() - std::ranges::count(serving, seat) < full_members - 1;
  });
  return voters;
}

/// Whether this node's member is to stop so that it can be removed. One that runs on through its own removal
/// may panic at the next request.
bool steps_down(const View& view) {
  const auto leavers = select(view, dispensable(view), [&](const Seat& seat, const Report& report) {
    const auto names_it = [&](const auto& entry) {
      return entry.second.leads && entry.second.crowded_out == seat.token;
    };
    return !report.leads && (!active(view, seat.node) || std::ranges::any_of(view.reports, names_it));
  });
  return !leavers.empty() && leavers.front().token == view.own().running;
}

/// Whether the seat would be safer in the spare's failure domain.
bool crowded(const View& view, const Seat& seat, const std::optional<Seat>& spare) {
  return spare && !view.reports.at(spare->node).troubled &&
         seats_beside(view, seat.node) > seats_beside(view, spare->node) + 1;
}

/// Frees a seat that could be kept: a leaving or crowded one whose node is silent, and so cannot step down.
std::optional<SeatChange> vacate(const View& view, const std::optional<Seat>& spare) {
  for (const Seat& seat : dispensable(view)) {
    if (!view.reports.contains(seat.node) && (!active(view, seat.node) || crowded(view, seat, spare)))
      return SeatChange{SeatChange::Kind::remove, seat};
  }
  const auto next = five_settled(view) && !active(view, view.self) ? heir(view) : std::nullopt;
  return next ? std::optional(SeatChange{SeatChange::Kind::hand_lead, *next}) : std::nullopt;
}

/// For speed alone: a founding etcd first asks the others in turn whether it has run before, and waits a
/// second for each that listens but is still asking too.
bool after_first_founder(const View& view, const Seat& seat) {
  const Seat& first = view.roster().seats.front();
  return !seat.voter || seat == first || select(view, {first}, offered).empty();
}

/// Whether the voters can neither be running as a quorum nor ever gather enough disks to resume.
bool beyond_repair(const View& view) {
  const std::size_t voters = view.roster().voters().size();
  return voters - count_voters(view, view.roster(), lost) < guard_count(voters) &&
         voters - count_voters(view, view.roster(), vacated) < majority(voters);
}

Health assess_without_catalog(const View& view, bool founded_before) {
  const std::size_t unheard =
      std::ranges::count_if(view.present(), [&](NodeId node) { return !view.reports.contains(node); });
  if (founded_before && unheard < min_members)
    return {.problem = "no node has a catalog, but the archive has been used; run `cairn recover`",
            .needs_recovery = true};
  return {.problem = fmt::format(
              "no node that answers has a catalog; founding one needs nodes 0 to {} and the archive",
              wanted_members(view) - 1)};
}

}  // namespace

View View::of(NodeId self, const Membership& members) {
  View view{
      .self = self, .nodes = static_cast<std::uint32_t>(members.size()), .domains = domains_of(members)};
  for (const NodeRecord& node : members) view.tenures.push_back(node.tenure);
  return view;
}

std::vector<NodeId> View::present() const {
  std::vector<NodeId> found;
  for (NodeId node = 0; node < nodes; ++node) {
    if (tenure(node) != Tenure::retired) found.push_back(node);
  }
  return found;
}

bool View::all_asked() const {
  return std::ranges::all_of(present(), [this](NodeId node) { return was_asked(*this, node); });
}

std::set<NodeId> usual_nodes(const View& view) {
  constexpr std::size_t few = 8;
  std::set<NodeId> nodes;
  std::set<std::uint32_t> domains;
  for (const NodeId node : view.present()) {
    const bool new_domain = domains.size() < few && domains.insert(view.domains.of(node)).second;
    if (nodes.size() < few || new_domain) nodes.insert(node);
  }
  return nodes;
}

Knowledge learn(const View& view) {
  Knowledge knows;
  for (const auto& [node, report] : view.reports) knows.roster = newest(knows.roster, report.knows.roster);
  for (const auto& [node, report] : view.reports) {
    if (report.knows.roster.catalog == knows.roster.catalog) knows.hear_of(report.knows);
  }
  if (enough_voters(view, knows.roster, has_disk)) knows.roster.established = true;
  const auto saved_it = [&](const Seat&, const Report& report) { return has_saved(report, knows); };
  if (enough_voters(view, knows.roster, saved_it)) knows.saved = knows.roster;
  // Disks that lag could vote under the earlier voters: with a removed member, or as two of three.
  if (knows.is_current(knows.saved) && enough_voters(view, knows.roster, applied(knows)) &&
      enough_before_promotion(view, knows.roster, knows.settled, applied(knows)))
    knows.settled = newest(knows.settled, knows.saved);
  return knows;
}

std::vector<NodeId> resumers(const View& view) {
  const Roster& roster = view.roster();
  const auto voters = roster.voters();
  if (!std::ranges::all_of(voters, [&](const Seat& seat) { return was_asked(view, seat.node); })) return {};

  // A running majority counts as a quorum until it has stalled: it may be in the middle of an election.
  const std::size_t running = count_voters(view, roster, runs);
  const std::size_t stalled = count_voters(view, roster, stalls);
  if (anyone(view, &Report::serving) || (running >= majority(voters.size()) && stalled < running)) return {};
  auto waiting = select(view, voters, [](const Seat& seat, const Report& report) {
    return has_disk(seat, report) && !runs(seat, report);
  });
  const auto rests = [&](const Seat& seat) { return view.reports.at(seat.node).resting; };
  const std::size_t wanted = guard_count(voters.size());
  if (running + waiting.size() - std::ranges::count_if(waiting, rests) < wanted) return {};

  const Knowledge& knows = view.own().knows;
  const auto disk_of = [&](const Seat& seat) -> const Disk& { return view.reports.at(seat.node).disk; };
  std::ranges::sort(waiting, std::greater(), [&](const Seat& seat) {
    return std::tuple(knows.is_current(disk_of(seat).roster), disk_of(seat).roster.index, seat.node);
  });
  // Two of three voters are a majority that shares no member with one of five, so both could elect at once.
  const auto outgrown = [&](const Seat& seat) {
    return voters.size() >= full_members && disk_of(seat).roster.voters().size() <= min_members;
  };
  const auto runs_from_disk = select(view, select(view, voters, runs), has_disk);
  bool one_outgrown = std::ranges::any_of(runs_from_disk, outgrown);
  std::vector<NodeId> chosen;
  std::size_t ahead = running;  // Those that rest included, so that the order is the same for every keeper.
  for (const Seat& seat : waiting) {
    const Disk& disk = disk_of(seat);
    // A majority is too few: a restarted etcd may have forgotten that the last change of voters committed.
    const bool needed = running + chosen.size() < wanted;
    // If the removal has settled, at most one old disk is this far ahead, and two votes elect nobody.
    const bool alone = ahead++ < wanted && knows.changes_since(disk.roster) == 1;
    const bool second = outgrown(seat) && std::exchange(one_outgrown, true);
    const bool harmless =
        !second && old_voters_accounted_for(view, disk) && (alone || removed_have_stopped(view, disk));
    if (!rests(seat) && (knows.is_current(disk.roster) || (needed && harmless))) chosen.push_back(seat.node);
  }
  return chosen;
}

MemberAction decide_member(const View& view) {
  const Report& own = view.own();
  const Roster& roster = view.roster();
  if (own.running != 0 && (roster.find(own.running) == nullptr || steps_down(view)))
    return MemberAction::stop;
  if (own.running != 0 || own.resting) return MemberAction::none;
  if (const Seat* seat = roster.find(own.offer))
    return after_first_founder(view, *seat) ? MemberAction::take : MemberAction::none;
  if (roster.find(own.disk.token) == nullptr || anyone(view, &Report::serving)) return MemberAction::none;

  // The keepers do not decide at the same instant, so a late one follows the decision of an early one.
  const bool named = std::ranges::any_of(view.reports, [&](const auto& entry) {
    return std::ranges::count(entry.second.resumed_with, own.offer) > 0;
  });
  return named || std::ranges::count(resumers(view), view.self) > 0 ? MemberAction::resume
                                                                    : MemberAction::none;
}

bool founding_failed(const View& view) {
  const Roster& roster = view.roster();
  const std::size_t voters = roster.voters().size();
  return roster.exists() && !roster.established &&
         voters - count_voters(view, roster, lost) < guard_count(voters);
}

bool should_found(const View& view) {
  const std::vector<NodeId> nodes = view.present();
  if (view.self != nodes.front() || !view.all_asked()) return false;
  for (const NodeId node : std::span(nodes).first(wanted_members(view))) {
    if (!view.reports.contains(node) || view.reports.at(node).resting) return false;
  }
  return !view.roster().exists() || (view.roster().incarnation == 1 && founding_failed(view));
}

std::optional<Roster> plan_founding(const View& view, Incarnation incarnation, CatalogId catalog) {
  Roster plan{.incarnation = incarnation, .attempt = view.roster().attempt + 1, .catalog = catalog};
  for (const auto& [node, report] : view.reports) {
    if (plan.seats.size() < full_members && !report.resting && view.tenure(node) != Tenure::retired)
      plan.seats.push_back({node, report.offer});
  }
  if (plan.seats.size() < min_members) return std::nullopt;
  return plan;
}

std::optional<SeatChange> decide_seats(const View& view, Millis replace_after) {
  using enum SeatChange::Kind;
  const Roster& roster = view.roster();
  const auto voters = roster.voters();
  const std::size_t running = count_voters(view, roster, runs);
  const Knowledge& knows = view.own().knows;
  if (!view.own().serving || !knows.is_current(knows.saved) || running < majority(voters.size()))
    return std::nullopt;
  // A disk that is two changes behind could not resume while a removed member's node stays dead.
  if (count_voters(view, roster, applied(knows)) < majority(voters.size())) return std::nullopt;
  const bool short_of_voters = voters.size() < wanted_members(view);

  const auto learner = std::ranges::find(roster.seats, false, &Seat::voter);
  const bool learning = learner != roster.seats.end();
  if (learning) {
    if (!short_of_voters || !active(view, learner->node) || !select(view, {*learner}, vacated).empty() ||
        longest_silent(view, {*learner}, short_grace))
      return SeatChange{remove, *learner};
    if (!select(view, {*learner}, has_disk).empty()) return SeatChange{promote, *learner};
  }

  // Three running voters of five cannot write, but three of four can. Likewise for a promotion that
  // cannot settle, since writes then still wait for the voters before it.
  const bool cannot_settle = !enough_before_promotion(view, roster, knows.settled, works);
  const auto stopped = select(view, voters, vacated);
  if ((running < guard_count(voters.size()) || cannot_settle) && voters.size() > min_members) {
    if (!stopped.empty()) return SeatChange{remove, stopped.front()};
    if (const auto dead = longest_silent(view, voters, short_grace)) return SeatChange{remove, *dead};
    const auto hung = select(view, voters, stalls);
    if (cannot_settle && !hung.empty()) return SeatChange{remove, hung.front()};
  }
  if (learning) return std::nullopt;

  const auto spare = free_seat(view);
  if (spare && short_of_voters) return SeatChange{add_learner, *spare};
  for (const Seat& seat : stopped) {
    if (spare || !view.reports.at(seat.node).resting) return SeatChange{remove, seat};
  }
  // A recovery may have seated a node that it did not yet know to have retired.
  std::vector<Seat> retired = voters;
  std::erase_if(retired, [&](const Seat& seat) { return view.tenure(seat.node) != Tenure::retired; });
  auto dead = longest_silent(view, retired, short_grace);
  if (!dead) dead = longest_silent(view, voters, replace_after);
  if (spare && dead) return SeatChange{remove, *dead};
  return vacate(view, spare);
}

Token crowded_out(const View& view) {
  // A leaving node goes first, and may be stopping its member just now.
  const auto stays = [&](const Seat& seat) { return seat.voter && active(view, seat.node); };
  if (!view.own().leads || !view.own().serving || !std::ranges::all_of(view.roster().seats, stays)) return 0;
  const auto spare = free_seat(view);
  for (const Seat& seat : dispensable(view)) {
    if (seat.node != view.self && crowded(view, seat, spare)) return seat.token;
  }
  return 0;
}

std::optional<Seat> heir(const View& view) {
  for (const Seat& seat : select(view, view.roster().voters(), serves)) {
    if (seat.node != view.self && active(view, seat.node)) return seat;
  }
  return std::nullopt;
}

std::vector<NodeId> settled_seats(const View& view) {
  const Roster& roster = view.roster();
  std::vector<NodeId> nodes;
  if (roster.seats != roster.voters() || !same_voters(roster, view.own().knows.settled)) return nodes;
  for (const Seat& seat : roster.seats) nodes.push_back(seat.node);
  return nodes;
}

std::vector<NodeId> witnesses(const View& view) {
  const Knowledge& knows = view.own().knows;
  std::set<NodeId> nodes;
  for (const Seat& seat : knows.roster.voters()) {
    const auto found = view.reports.find(seat.node);
    if (found == view.reports.end()) {
      // Its disk may be of any age.
      for (const auto& [node, departure] : knows.departures) nodes.insert(node);
    } else if (has_disk(seat, found->second)) {
      nodes.merge(knows.removed_since(found->second.disk.roster));
    }
  }
  return {nodes.begin(), nodes.end()};
}

Health assess(const View& view, bool founded_before) {
  const Roster& roster = view.roster();
  if (!roster.exists()) return assess_without_catalog(view, founded_before);
  if (anyone(view, &Report::behind))
    return {.problem = "the catalog has lost records that it once confirmed; run `cairn recover`",
            .needs_recovery = true};

  const bool abandoned = founding_failed(view) && (roster.incarnation > 1 || founded_before);
  if (abandoned)
    return {.problem = "the founding of the catalog was cut short; run `cairn recover`",
            .needs_recovery = true};
  if (!roster.established) return {.problem = "the catalog is being founded"};

  const std::size_t voters = roster.voters().size();
  if (beyond_repair(view) && !anyone(view, &Report::serving))
    return {.problem = fmt::format(
                "fewer than {} of the catalog's {} members still have their disks; run `cairn recover`",
                guard_count(voters), voters),
            .needs_recovery = true};

  const std::size_t serving = count_voters(view, roster, serves);
  const std::size_t needed = std::max(guard_count(voters), min_members);
  if (serving < needed)
    return {.problem = fmt::format("{} of the catalog's {} members are serving, and it needs {}", serving,
                                   voters, needed)};
  if (!view.own().knows.saved.exists() || !view.own().knows.settled.exists())
    return {.problem = "the catalog's members have yet to save their roster"};
  const auto is_active = [&](NodeId node) { return active(view, node); };
  const std::size_t lasting = std::ranges::count_if(roster.voters(), is_active, &Seat::node);
  const std::size_t possible = std::ranges::count_if(view.present(), is_active);
  return {.full_strength = serving == voters && lasting >= std::min(possible, full_members) &&
                           same_voters(roster, view.own().knows.settled)};
}

}  // namespace cairn::catalog
