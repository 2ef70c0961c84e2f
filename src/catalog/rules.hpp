// Every decision of a keeper, as functions of what it has heard. No I/O, clock or randomness.
// docs/catalog.md gives the rules and their reasons.
//
// A keeper's round is: gather reports into a view; `learn`; save what it knows; then act on
// `decide_member`, on `should_found`, and, if its member leads, on `decide_seats`.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/clock.hpp"
#include "base/domains.hpp"
#include "catalog/knowledge.hpp"

namespace cairn::catalog {

/// The data of a member that has caught up at least once.
struct Disk {
  Token token = 0;  ///< 0 if the node has no such data.
  Roster roster;    ///< The newest that this member has applied for good, or the one that it joined by.

  bool operator==(const Disk&) const = default;
};

/// Far longer than an election takes.
constexpr Millis stall_time = 3s;

/// What a node says about itself.
struct Report {
  Knowledge knows;
  bool saved = false;  ///< `knows.roster` and `knows.departures` are on its disk.
  Token offer = 0;     ///< The token for its next seat. New at each start of the node and of its member.
  Token running = 0;   ///< The member whose process runs now.
  Disk disk;
  bool serving = false;             ///< Its member votes, and has just answered a linearizable read.
  bool behind = false;              ///< That answer was below the floor. It then does not count as serving.
  bool resting = false;             ///< Its member failed to start, and it will not try again for a while.
  bool stalled = false;             ///< Its member runs, but has not served for `stall_time`.
  std::vector<Token> resumed_with;  ///< If its member resumed: the offers of all who were to resume then.
  bool troubled = false;            ///< Its last member failed, and none has caught up since.
  bool leads = false;
  Token crowded_out = 0;  ///< If its member leads: the one that is to stop, and give up its seat.
};

struct View {
  NodeId self = 0;
  std::uint32_t nodes = 0;           ///< As far as this one knows, the retired included.
  std::map<NodeId, Report> reports;  ///< The nodes that answer, this one included.
  std::map<NodeId, Millis> silent;   ///< Those that were asked and do not, and for how long.
  std::vector<Tenure> tenures;       ///< A node beyond them counts as active.
  Domains domains;

  /// With no reports yet.
  static View of(NodeId self, const Membership& members);

  Tenure tenure(NodeId node) const { return node < tenures.size() ? tenures[node] : Tenure::active; }
  /// Those that have not retired.
  std::vector<NodeId> present() const;
  const Report& own() const { return reports.at(self); }
  const Roster& roster() const { return own().knows.roster; }
  bool all_asked() const;
};

/// The nodes to ask in every round, with the members. Foundings and replacements prefer these.
std::set<NodeId> usual_nodes(const View& view);

/// What this node knows after hearing the reports. The functions below expect it in the node's own report.
Knowledge learn(const View& view);

enum class MemberAction : std::uint8_t {
  none,
  stop,    ///< The running member has lost its seat, or gives it up: it is leaving or crowded out.
  take,    ///< Start an empty member in the seat that bears the node's offer, in place of any other.
  resume,  ///< Start the member from its disk.
};
MemberAction decide_member(const View& view);

/// The nodes that may start their members from their disks: none while the others have a quorum.
std::vector<NodeId> resumers(const View& view);

/// Whether this node is to found the first catalog, if the archive allows it.
bool should_found(const View& view);
/// Whether so many seats of an unfinished founding are lost that it can never be established.
bool founding_failed(const View& view);
/// The first roster of a new catalog, on the lowest nodes that answer. Empty if they are too few.
std::optional<Roster> plan_founding(const View& view, Incarnation incarnation, CatalogId catalog);

struct SeatChange {
  enum class Kind : std::uint8_t { add_learner, promote, remove, hand_lead };
  Kind kind = Kind::remove;
  Seat seat;

  bool operator==(const SeatChange&) const = default;
};
/// How long a silent member keeps its seat when it is a learner, or when writes are waiting for it.
constexpr Millis short_grace = 500ms;
/// The next change of membership. Only for the node whose member leads.
std::optional<SeatChange> decide_seats(const View& view, Millis replace_after);

/// The member whose seat would be safer in another failure domain, or 0. It is for the node's report. The
/// leader's keeper alone chooses, since it is the one to fill the seat, and others may see other spares.
Token crowded_out(const View& view);

/// A voter on another node that could take the lead from this node's member.
std::optional<Seat> heir(const View& view);
/// The nodes of the voters, or none while a change of seats is under way.
std::vector<NodeId> settled_seats(const View& view);
/// The nodes that have lost a voter which another's disk may still list. That disk may be unable to resume
/// unless they answer, so they should not retire yet.
std::vector<NodeId> witnesses(const View& view);

struct Health {
  bool full_strength = false;
  std::string problem;
  bool needs_recovery = false;
};
/// `founded_before` is true once the archive has said that it does not await its first cluster.
Health assess(const View& view, bool founded_before);

}  // namespace cairn::catalog
