// The bounds, the rules and the state of the catalog's model. catalog.cpp has its steps and properties.
#pragma once

#include <array>
#include <bit>

#include "search.hpp"

namespace model {

constexpr int kMaxNodes = 8;
constexpr int kMaxBallots = 6;
constexpr int kMaxWrites = 8;  // In one ballot.
constexpr int kUnbounded = 255;

using Nodes = unsigned;   // A bit for each node.
using Ballots = uint8_t;  // A bit for each ballot.

// Names a write and the state that it makes, in the order of stamps. Zero is an empty store.
using Stamp = uint8_t;
constexpr Stamp stamp_of(int ballot, int write) {
  return static_cast<Stamp>(1 + ballot * kMaxWrites + write);
}
constexpr int ballot_of(Stamp stamp) { return (stamp - 1) / kMaxWrites; }
constexpr int write_of(Stamp stamp) { return (stamp - 1) % kMaxWrites; }

constexpr unsigned bit(int place) { return 1U << place; }
constexpr bool has(unsigned bits, int place) { return (bits & bit(place)) != 0; }

// WITHOUT=name removes a rule.
#define CATALOG_RULES(RULE)                                                                             \
  RULE(life_binding)      /* A node ignores messages for another life. */                               \
  RULE(closed_poll)       /* A late answer to a poll does not join the ballot. */                       \
  RULE(higher_ballot)     /* A ballot is above every promise that was polled. */                        \
  RULE(compare_and_swap)  /* A node promises only if its promise is still the one that was polled. */   \
  RULE(granted_only)      /* A promise counts only if this very request was granted. */                 \
  RULE(synced_promise)    /* A promise is on disk. */                                                   \
  RULE(unsteady_start)    /* A life is not steady until it stores a write. */                           \
  RULE(elect_four)        /* An election needs all seats but one, */                                    \
  RULE(one_empty)         /* of which at most one is empty, */                                          \
  RULE(three_steady)      /* or three that are steady. */                                               \
  RULE(higher_stamp)      /* A reply with a higher stamp than the adopted one does not count. */        \
  RULE(higher_note)       /* Nor does one with a higher note. */                                        \
  RULE(write_first)       /* A winner serves only once its first write is acknowledged. */              \
  RULE(claim_raises)      /* A claim raises the term. */                                                \
  RULE(rejoin_adopts_own) /* A rejoin adopts the coordinator's own latest state, or fails. */           \
  RULE(promise_check)     /* A node stores and confirms only for the ballot that it last promised. */   \
  RULE(never_lower)       /* A node never stores a stamp below its own. */                              \
  RULE(latest_copy)       /* A copy ends at a stamp of this ballot. */                                  \
  RULE(write_three)       /* Three members acknowledge a write. */                                      \
  RULE(confirm_three)     /* Three members confirm a read. */                                           \
  RULE(one_write)         /* A write waits until the one before is acknowledged. */                     \
  RULE(acknowledged_note) /* A note bears an acknowledged stamp, */                                     \
  RULE(latest_note)       /* which is of this ballot. */                                                \
  RULE(joint_step)        /* "Old and new" comes before "new". */                                       \
  RULE(joint_again)       /* Whoever adopts both sets writes both again. */                             \
  RULE(elect_in_old)      /* Under both sets, each count must be met in the old one, */                 \
  RULE(write_in_old)                                                                                    \
  RULE(confirm_in_old)                                                                                  \
  RULE(elect_in_new) /* and in the new one. */                                                          \
  RULE(write_in_new)                                                                                    \
  RULE(confirm_in_new)                                                                                  \
  RULE(copy_first)         /* Newcomers get the records before they get a seat. */                      \
  RULE(anyone_stands)      /* A node with records stands even if they give it no seat. */               \
  RULE(noted_not_empty)    /* A node that has a note does not count as empty. */                        \
  RULE(reservation)        /* An incarnation has one first state. */                                    \
  RULE(first_over_empty)   /* A first state goes only over an empty store or a lower incarnation. */    \
  RULE(first_promises)     /* It raises the promise to its incarnation. */                              \
  RULE(first_not_steady)   /* It makes no node steady, */                                               \
  RULE(first_unsteadies)   /* leaves none steady, */                                                    \
  RULE(first_no_repair)    /* and repairs none. */                                                      \
  RULE(lower_is_empty)     /* Records of a lower incarnation count as empty, and never as steady. */    \
  RULE(current_repair)     /* Fault model: no incarnation repairs a node that had seen a higher one. */ \
  RULE(ask_archive)        /* Without three steady, the archive must know of no higher incarnation, */  \
  RULE(one_unheard)        /* unless at most one node is unheard. */                                    \
  RULE(heard_is_promised)  /* A node that only answered the poll is unheard. */                         \
  RULE(higher_incarnation) /* A reply from a higher incarnation stops the candidate. */

enum class Rule { CATALOG_RULES(RULE_ENUMERATOR) };

enum class Start { serving, restarted, empty, imported };
enum class Disks { held, any, empty };
enum class Goal { none, all_acknowledged, elected_with_bad_disk, last_set_elects };

struct Bounds {
  // A ballot that may be tried once, at any time. Each incarnation begins with number 0, for its first state.
  struct Ballot {
    int incarnation;
    int number;
    int first_set;
    int end_set;
    uint8_t rank() const { return static_cast<uint8_t>(incarnation * 16 + number); }
  };

  explicit Bounds(Settings& settings)
      : removed(settings.removed(CATALOG_RULES(RULE_NAME))),
        serial(settings.choice("STEPS", "message ballot") == 1),
        start(static_cast<Start>(settings.choice("START", "serving restarted empty imported"))),
        disks(static_cast<Disks>(settings.choice("DISKS", "held any empty"))),
        goal(static_cast<Goal>(
            settings.choice("GOAL", "none all_acknowledged elected_with_bad_disk last_set_elects"))),
        writes(settings.number("WRITES", 0)),
        changes(settings.number("CHANGES", kUnbounded)),
        faults(settings.number("FAULTS", kUnbounded)),
        restarts(settings.number("RESTARTS", 0)),
        bad_at_once(settings.number("BAD", 1)),
        terms(settings.number("TERMS", 0) != 0),
        availability(settings.number("AVAILABILITY", 0) != 0),
        nodes(settings.number("NODES", 0)) {
    const auto numbers = split(settings.text("BALLOTS", "12"), '/');
    const auto seats = split(settings.text("SETS", "01234"), '/');
    for (size_t i = 0; i < numbers.size(); ++i) {
      const int first_set = static_cast<int>(sets.size());
      for (const auto& set : split(seats.at(i), ',')) add_set(set);
      const int incarnation = with(Rule::reservation) ? static_cast<int>(i) + 1 : 1;
      for (const char digit : '0' + numbers[i]) {
        ballots.push_back({incarnation, digit - '0', first_set, static_cast<int>(sets.size())});
      }
    }
    if (nodes > kMaxNodes || ballots.size() > kMaxBallots) {
      throw std::invalid_argument("at most 8 nodes and 6 ballots");
    }
  }

  bool with(Rule rule) const { return ((removed >> static_cast<int>(rule)) & 1) == 0; }

  uint64_t removed;
  bool serial;        // STEPS=ballot: ballots run one after the other.
  Start start;        // What the first incarnation begins with.
  Disks disks;        // What a bad disk may hold.
  Goal goal;          // A good state to look for.
  int writes;         // Besides each ballot's first, and those that change the members.
  int changes;        // Of members.
  int faults;         // Restarts with a bad disk.
  int restarts;       // With a sound disk.
  int bad_at_once;    // Running nodes.
  bool terms;         // Tell claims from rejoins, and check the terms.
  bool availability;  // Check in each state that a restart of all would elect.
  int nodes;
  std::vector<Ballot> ballots;  // BALLOTS=112/1: three tries in the first incarnation, and one in the second.
  std::vector<Nodes> sets;      // SETS=01234,0123/0125: a change goes to any later set of its incarnation.

 private:
  void add_set(const std::string& digits) {
    Nodes& set = sets.emplace_back();
    for (const char digit : digits) {
      set |= bit(digit - '0');
      nodes = std::max(nodes, digit - '0' + 1);
    }
  }
};

enum class Health : uint8_t { sound, bad, stopped };  // A stopped node has a bad disk too.

struct Node {
  // On disk.
  uint8_t promise;  // A rank.
  Stamp stamp;
  Stamp note;  // Zero unless it is above the stamp.
  // In memory.
  bool steady;
  // What only the checker knows.
  Health health;
  uint8_t incarnation_seen;
  // The requests that can still reach this life.
  Ballots polled;  // It would grant the promise.
  Ballots joined;  // It did, and stores this ballot's writes.
  // Its replies, which outlast the life and may be lost.
  Ballots stored;  // The ballot's latest write.
  Ballots granted;
  Ballots granted_steady;
  Ballots granted_empty;
  std::array<Stamp, kMaxBallots> granted_stamp;
  std::array<Stamp, kMaxBallots> granted_note;
  uint64_t held;  // A bit for each stamp that the disk has had.
};

// Two places in Bounds::sets. They are equal except while the members change.
struct Members {
  uint8_t old_set : 4;
  uint8_t new_set : 4;
  bool joint() const { return old_set != new_set; }
};

enum class Phase : uint8_t { unused, polled, lost, won };

struct Ballot {
  Phase phase;
  bool superseded;  // A higher incarnation had served before the poll.
  Stamp adopted;
  uint8_t writes;
  uint8_t acknowledged;  // How many of them.
  uint8_t term;
  uint8_t life;  // The ballot in which its coordinator claimed the term.
  bool rejoins;  // Its coordinator served before.
  std::array<Members, kMaxWrites> members;
};

struct Shared {
  std::array<Ballot, kMaxBallots> ballots;
  Ballots active;  // Those that may take steps.
  uint8_t writes_left;
  uint8_t changes_left;
  uint8_t faults_left;
  uint8_t restarts_left;
  bool superseded_elected;
  bool goal_reached;
  uint8_t unused;
};

struct CatalogState : Shared {
  std::array<Node, kMaxNodes> nodes;

  Members members(Stamp stamp) const { return ballots[ballot_of(stamp)].members[write_of(stamp)]; }
  Stamp latest(int ballot) const { return stamp_of(ballot, ballots[ballot].writes - 1); }

  // Whether the state `later` has the write `earlier` in it.
  bool contains(Stamp later, Stamp earlier) const {
    while (later != 0 && ballot_of(later) > ballot_of(earlier)) later = ballots[ballot_of(later)].adopted;
    return later >= earlier;
  }
};

}  // namespace model
