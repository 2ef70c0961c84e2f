// Recoveries against the catalog that they would replace, and against each other.
//
// catalog.cpp checks the elections within one incarnation, so here one is under way at a time, and its
// promises are one step. Any node or recovery may do nothing for any time, which covers pauses, partitions
// and a command that dies. A rejoin is an election like any other. The administrator names just the nodes
// that are off when the number is reserved. Once a recovery has begun, a node that is off starts when it is
// first asked.
//
// SETS=01234/0125/3456 has the seats of the first catalog, and those that each recovery would give its own.
#include <array>
#include <bit>

#include "search.hpp"

namespace model {
namespace {

using std::popcount;

constexpr int kMaxNodes = 8;
constexpr int kIncarnations = 3;  // The first, which is 0 here, and two recoveries.

using Nodes = unsigned;
constexpr unsigned bit(int place) { return 1U << place; }
constexpr bool has(unsigned bits, int place) { return (bits & bit(place)) != 0; }

// WITHOUT=name removes a rule.
#define RECOVERY_RULES(RULE)                                                                               \
  RULE(poll_first)            /* A recovery polls before it reserves its number, */                        \
  RULE(reserve_first)         /* and only then notes which nodes are stopped. */                           \
  RULE(promise_fences)        /* A node that has promised it stores nothing for the old catalog. */        \
  RULE(promise_on_disk)       /* That promise outlasts a restart. */                                       \
  RULE(three_witnesses)       /* Three nodes promise */                                                    \
  RULE(same_promise)          /* that have promised nobody else since the poll, */                         \
  RULE(few_unknown)           /* and at most two are neither those nor stopped. */                         \
  RULE(confirm)               /* Each confirms its promise once all have given theirs. */                  \
  RULE(else_would_elect)      /* Failing that, the promises must be enough for an ordinary election. */    \
  RULE(adopt_latest)          /* It adopts the latest records of those that promise, */                    \
  RULE(rank_by_origin)        /* where a first state ranks as the one that it was made from. */            \
  RULE(heed_void)             /* It ends if its verdict is "void". */                                      \
  RULE(install_under_promise) /* A node takes the first state only while that promise is its last. */      \
  RULE(promised_is_silent)    /* In an election, a node that has promised counts only with the archive. */ \
  RULE(ask_archive)           /* So does an election without three steady members, */                      \
  RULE(one_unheard)           /* unless at most one node is unheard. */                                    \
  RULE(ask_after_poll)        /* The archive is asked after the poll. */                                   \
  RULE(make_void)             /* The candidate makes undecided recoveries void, */                         \
  RULE(heed_won)              /* and does not stand if one has won. */
enum class Rule { RECOVERY_RULES(RULE_ENUMERATOR) };

// A state of the catalog. An empty store has the stamp 0.
struct Copy {
  uint8_t stamp;   // 64 for each incarnation, 8 for each election, and the write's number from 1.
  uint8_t origin;  // The stamp by which a recovery ranks it.
  uint8_t writes;  // A bit for each that it contains.

  int incarnation() const { return stamp == 0 ? -1 : stamp / 64; }
};

struct Node {
  // On disk.
  uint8_t incarnation;  // Of its promise.
  uint8_t recovery;     // The one that it has promised since, or 0.
  Copy copy;
  // In memory.
  bool up;
  bool steady;
  // What still holds of this life and promise.
  bool polled;
  uint8_t joined;  // A bit for the latest ballot of each incarnation, as in the following.
  uint8_t watched;
  uint8_t held;
  // Its replies, and what a recovery has noted.
  uint8_t stored;
  uint8_t stopped;
  uint8_t promised;
  uint8_t witness;
  uint8_t was_steady;
  std::array<Copy, kIncarnations> shown;
};

enum class Stage : uint8_t { unused, polled, reserved, promising, adopted, won, ended };
enum class Verdict : uint8_t { none, undecided, won, voided };

struct Incarnation {
  Stage stage;
  Verdict verdict;
  Copy first;
  Copy latest;    // Its coordinator's.
  uint8_t since;  // The writes of lower incarnations that began after its reservation.
};

struct Shared {
  std::array<Incarnation, kIncarnations> of;
  uint8_t electing;  // The incarnation, plus 1.
  bool archive_agrees;
  uint8_t elections;
  uint8_t writes;
  uint8_t acknowledged;
  uint8_t stops_left;
  uint8_t faults_left;
  bool begun;  // Until then nodes stop and start for free.
  bool passed_over;
};

class Recovery {
 public:
  struct State : Shared {
    std::array<Node, kMaxNodes> nodes;
  };

  explicit Recovery(Settings& settings)
      : removed_(settings.removed(RECOVERY_RULES(RULE_NAME))),
        goal_(settings.choice("GOAL", "none new_serves old_serves")),
        elections_(settings.number("ELECTIONS", 1)),
        polls_early_(settings.number("EARLY", 0) != 0),
        stops_(settings.number("STOPS", 0)),
        faults_(settings.number("FAULTS", 0)),
        nodes_(settings.number("NODES", 0)) {
    for (const auto& digits : split(settings.text("SETS", "0123/0123"), '/')) {
      Nodes& set = sets_.emplace_back();
      for (const char digit : digits) {
        set |= bit(digit - '0');
        nodes_ = std::max(nodes_, digit - '0' + 1);
      }
    }
    if (nodes_ > kMaxNodes || sets_.size() > kIncarnations || elections_ > 6)
      throw std::invalid_argument("at most 8 nodes, 2 recoveries and 6 elections");
  }

  State start() const {
    State s{};
    s.stops_left = stops_;
    s.faults_left = faults_;
    s.of[0].latest = kOldest;
    for_each(everyone(), [&](int n) {
      s.nodes[n].up = true;
      s.nodes[n].joined = 1;
      s.nodes[n].steady = has(sets_[0], n);
      s.nodes[n].copy = oldest_copy(n);
    });
    return s;
  }

  // A sum, since nodes with the same seats can change places.
  uint64_t fingerprint(const State& s) const {
    uint64_t sum = hash_bytes<Shared>(s, ~uint64_t{1});
    for_each(everyone(), [&](int n) {
      unsigned seats = 0;
      for (const Nodes set : sets_) seats = 2 * seats + has(set, n);
      sum += hash_bytes(s.nodes[n], seats);
    });
    return sum;
  }

  const char* broken(const State& s) const {
    const Incarnation& last = s.of[sets_.size() - 1];
    if (goal_ == 1)
      return (s.acknowledged & last.latest.writes & ~last.first.writes) != 0 ? "reached" : nullptr;
    if (goal_ == 2) {
      const bool promised = where(s, [](const Node& node) { return node.promised != 0; }) != 0;
      return promised && last.verdict == Verdict::voided && (s.acknowledged & last.since) != 0 ? "reached"
                                                                                               : nullptr;
    }
    for (const Incarnation& recovery : s.of) {
      if (recovery.stage == Stage::won && (s.acknowledged & recovery.since & ~recovery.first.writes) != 0)
        return "served_since";
    }
    return s.passed_over ? "best_records" : nullptr;
  }

  void steps(const State& s, Successors<State>& next) const {
    for (int i = 0; i < static_cast<int>(sets_.size()); ++i) {
      if (i > 0) recover(s, i, next);
      if (s.begun || polls_early_) elect(s, i, next);
      write(s, i, next);
    }
    for_each(everyone(), [&](int n) { stop_or_start(s, n, next); });
    for (State& after : next.states) forget_what_cannot_matter(after);
  }

  std::string describe(const Step& step, const State& s) const {
    std::string text = step.ballot < 0 ? "" : "incarnation " + std::to_string(step.ballot) + ": ";
    text += step.name;
    if (step.nodes != 0) text += " at ";
    for_each(step.nodes, [&](int n) { text += std::to_string(n); });
    text.resize(std::max<size_t>(text.size(), 44), ' ');
    for_each(everyone(), [&](int n) {
      const Node& node = s.nodes[n];
      text += " | " + std::to_string(node.incarnation) + "+" + std::to_string(node.recovery) + " " +
              std::to_string(node.copy.stamp) +
              (!node.up      ? " off"
               : node.steady ? " steady"
                             : "");
    });
    return text;
  }

 private:
  static constexpr Copy kOldest{1, 1, 0};

  // ---- A recovery ----

  void recover(const State& s, int i, Successors<State>& next) const {
    const Incarnation& own = s.of[i];
    if (own.stage == Stage::unused && (i == 1 || s.of[i - 1].stage != Stage::unused)) {
      State& after = next.add(s, {"recovery polls", i});
      after.begun = true;
      after.of[i].stage = Stage::polled;
      if (with(Rule::poll_first)) watch(after, i);
      if (!with(Rule::reserve_first)) note_stopped(after, i);
    } else if (own.stage == Stage::polled && (i == 1 || s.of[i - 1].verdict != Verdict::none)) {
      State& after = next.add(s, {"reserve", i});
      after.of[i].stage = with(Rule::poll_first) ? Stage::promising : Stage::reserved;
      after.of[i].verdict = Verdict::undecided;
      if (with(Rule::reserve_first)) note_stopped(after, i);
    } else if (own.stage == Stage::reserved) {
      State& after = next.add(s, {"late poll", i});
      after.of[i].stage = Stage::promising;
      watch(after, i);
    } else if (own.stage == Stage::promising) {
      for_each(everyone(), [&](int n) { promise(s, i, n, next); });
      adopt(s, i, next);
    } else if (own.stage == Stage::adopted && (own.verdict == Verdict::undecided || !with(Rule::heed_void))) {
      State& after = next.add(s, {"win the verdict", i});
      after.of[i].stage = Stage::won;
      after.of[i].verdict = Verdict::won;
    } else if (own.stage == Stage::won) {
      for_each(sets_[i], [&](int n) { install(s, i, n, next); });
    }
  }

  void watch(State& s, int i) const {
    for_each(everyone(), [&](int n) { s.nodes[n].watched |= s.nodes[n].up << i; });
  }

  void note_stopped(State& s, int i) const {
    for_each(everyone(), [&](int n) { s.nodes[n].stopped |= !s.nodes[n].up << i; });
  }

  void change_promise(Node& node) const {
    node.polled = false;
    node.joined = 0;
    if (with(Rule::same_promise)) node.watched = 0;
    if (with(Rule::install_under_promise)) node.held = 0;
  }

  void promise(const State& s, int i, int n, Successors<State>& next) const {
    const Node& before = s.nodes[n];
    if (has(before.promised, i) || std::max(before.incarnation, before.recovery) >= i) return;
    Node& node = next.add(s, {"promise", i, bit(n)}).nodes[n];
    change_promise(node);
    if (!with(Rule::promise_fences)) node.joined = before.joined;
    node.up = true;
    node.recovery = i;
    node.held |= bit(i);
    node.promised |= bit(i);
    node.witness |= before.watched & bit(i);
    node.was_steady |= node.steady << i;
    node.shown[i] = node.copy;
  }

  void adopt(const State& s, int i, Successors<State>& next) const {
    const auto with_bit = [&](uint8_t Node::* bits) {
      return where(s, [&](const Node& node) { return has(node.*bits, i); });
    };
    // Nothing that it does after the first confirmation can be seen, so they are one step.
    const Nodes promised =
        with_bit(&Node::promised) & (with(Rule::confirm) ? with_bit(&Node::held) : everyone());
    const Nodes witnesses = with_bit(&Node::witness) & promised;
    const Nodes running = everyone() & ~with_bit(&Node::stopped);
    const int three = 2 + with(Rule::three_witnesses);
    const int two = 3 - with(Rule::few_unknown);
    if (popcount(promised) < three || popcount(running & ~promised) > two) return;

    Copy best{};
    Copy highest{};
    uint8_t shown_writes = 0;
    for_each(promised, [&](int n) {
      const Copy& copy = s.nodes[n].shown[i];
      if (copy.stamp > highest.stamp) highest = copy;
      if (with(Rule::adopt_latest) ? copy.origin > best.origin : best.stamp == 0) best = copy;
      shown_writes |= copy.writes;
    });
    if (!with(Rule::rank_by_origin)) best = highest;
    const Nodes filled = promised & where(s, [&](const Node& node) {
                           return node.shown[i].incarnation() == highest.incarnation();
                         });
    const bool would_elect = highest.stamp != 0 && elects(highest.incarnation(), promised, filled,
                                                          with_bit(&Node::was_steady), true);
    const bool undisturbed = popcount(witnesses) >= three && popcount(running & ~witnesses) <= two;
    if (!undisturbed && !would_elect && with(Rule::else_would_elect)) return;

    State& after = next.add(s, {"adopt", i, promised});
    after.of[i].stage = Stage::adopted;
    after.of[i].first = {static_cast<uint8_t>(64 * i + 1), best.origin, best.writes};
    // A later incarnation that has written stands for all that came before it.
    after.passed_over = best.origin < 64 && (shown_writes & s.acknowledged & ~best.writes) != 0;
    for (Node& node : after.nodes) {
      for (uint8_t* bits : {&node.watched, &node.stopped, &node.promised, &node.witness, &node.was_steady})
        *bits &= ~bit(i);
      node.shown[i] = {};
    }
  }

  void install(const State& s, int i, int n, Successors<State>& next) const {
    if (!has(s.nodes[n].held, i) || s.nodes[n].copy.incarnation() >= i) return;
    Node& node = next.add(s, {"install", i, bit(n)}).nodes[n];
    change_promise(node);
    node.incarnation = i;
    node.recovery = 0;
    node.copy = s.of[i].first;
    node.steady = false;
  }

  // ---- A catalog ----

  bool elects(int i, Nodes nodes, Nodes filled, Nodes steady, bool may_be_cold) const {
    const Nodes members = nodes & sets_[i];
    const int counted = popcount(members & filled) + ((members & ~filled) != 0);
    return popcount(members & filled & steady) >= 3 || (may_be_cold && counted + 1 >= popcount(sets_[i]));
  }

  void elect(const State& s, int i, Successors<State>& next) const {
    if (s.elections == elections_ || (i > 0 && s.of[i].stage != Stage::won)) return;
    if (s.electing == 0 || (s.electing == i + 1 && !with(Rule::ask_after_poll))) {
      State& after = next.add(s, {"poll", i});
      after.electing = i + 1;
      for_each(everyone(), [&](int n) {
        after.nodes[n].up = true;
        after.nodes[n].polled = after.nodes[n].incarnation <= i;
      });
    }
    if (s.electing != i + 1) return;
    if (!s.archive_agrees) ask_archive(s, i, next);

    const Nodes answers = where(s, [&](const Node& node) {
      return node.polled && (node.recovery <= i || s.archive_agrees || !with(Rule::promised_is_silent));
    });
    const Nodes filled = where(s, [&](const Node& node) { return node.copy.incarnation() == i; });
    const Nodes steady = where(s, [](const Node& node) { return node.steady; });
    for (Nodes nodes = answers; nodes != 0; nodes = (nodes - 1) & answers) {
      const bool may_be_cold = s.archive_agrees || !with(Rule::ask_archive) ||
                               nodes_ - popcount(nodes) <= 2 - with(Rule::one_unheard);
      if (elects(i, nodes, filled, steady, may_be_cold)) win(s, i, nodes, next);
    }
  }

  void ask_archive(const State& s, int i, Successors<State>& next) const {
    const auto has_won = [](const Incarnation& later) { return later.verdict == Verdict::won; };
    if (with(Rule::heed_won) && std::any_of(s.of.begin() + i + 1, s.of.end(), has_won)) return;
    State& after = next.add(s, {"ask the archive", i});
    after.archive_agrees = true;
    for (int later = i + 1; later < kIncarnations && with(Rule::make_void); ++later) {
      if (after.of[later].verdict == Verdict::undecided) after.of[later].verdict = Verdict::voided;
    }
  }

  void win(const State& s, int i, Nodes nodes, Successors<State>& next) const {
    State& after = next.add(s, {"elect", i, nodes});
    Copy& latest = after.of[i].latest = {};
    for (Node& node : after.nodes) {
      node.polled = false;
      node.joined &= ~bit(i);
    }
    for_each(nodes, [&](int n) {
      Node& node = after.nodes[n];
      if (node.copy.stamp > latest.stamp) latest = node.copy;
      change_promise(node);
      node.incarnation = i;
      node.recovery = 0;
      node.joined = bit(i);
    });
    after.electing = 0;
    after.archive_agrees = false;
    begin_write(after, i, 64 * i + 8 * ++after.elections + 1);
  }

  static void begin_write(State& s, int i, int stamp) {
    const auto own = static_cast<uint8_t>(bit(s.writes++));
    Copy& latest = s.of[i].latest;
    latest.stamp = latest.origin = stamp;
    latest.writes |= own;
    for (int later = i + 1; later < kIncarnations; ++later) {
      if (s.of[later].verdict != Verdict::none) s.of[later].since |= own;
    }
    for (Node& node : s.nodes) node.stored &= ~bit(i);
  }

  // Each ballot writes once. So does the coordinator that there is at the start, at any time.
  void write(const State& s, int i, Successors<State>& next) const {
    const Copy& latest = s.of[i].latest;
    if (latest.stamp == kOldest.stamp) return begin_write(next.add(s, {"write", i}), i, latest.stamp + 1);
    for_each(sets_[i], [&](int n) {
      if (!has(s.nodes[n].joined, i) || s.nodes[n].copy.stamp >= latest.stamp) return;
      State& after = next.add(s, {"store", i, bit(n)});
      after.nodes[n].copy = latest;
      after.nodes[n].steady = true;
      after.nodes[n].stored |= bit(i);
      if (popcount(where(after, [&](const Node& node) { return has(node.stored, i); })) >= 3)
        after.acknowledged |= latest.writes & ~s.of[i].first.writes;
    });
  }

  // ---- Faults ----

  void stop_or_start(const State& s, int n, Successors<State>& next) const {
    if (!s.nodes[n].up) {
      if (!s.begun) next.add(s, {"start", -1, bit(n)}).nodes[n].up = true;
      if (s.faults_left == 0) return;
      State& after = next.add(s, {"put back its oldest disk", -1, bit(n)});
      --after.faults_left;
      Node& node = after.nodes[n];
      node.incarnation = node.recovery = 0;
      node.copy = oldest_copy(n);
    } else if (!s.begun || s.stops_left > 0) {
      State& after = next.add(s, {"stop", -1, bit(n)});
      after.stops_left -= s.begun;
      Node& node = after.nodes[n];
      node.up = node.steady = node.polled = false;
      node.joined = node.watched = node.held = 0;
      if (!with(Rule::promise_on_disk)) node.recovery = 0;
    }
  }

  // Merges states that have the same future.
  void forget_what_cannot_matter(State& s) const {
    for (Node& node : s.nodes) {
      for (int i = 0; i < kIncarnations; ++i) {
        const int n = static_cast<int>(&node - s.nodes.data());
        if (i >= static_cast<int>(sets_.size()) || !has(sets_[i], n)) node.joined &= ~bit(i);
        if (has(node.promised, i) && !has(node.held, i) && with(Rule::confirm) &&
            s.of[i].stage == Stage::promising) {
          node.witness &= ~bit(i);
          node.was_steady &= ~bit(i);
          node.shown[i] = {};
        }
      }
    }
  }

  // ---- Small parts ----

  bool with(Rule rule) const { return ((removed_ >> static_cast<int>(rule)) & 1) == 0; }
  Nodes everyone() const { return bit(nodes_) - 1; }
  Copy oldest_copy(int n) const { return has(sets_[0], n) ? kOldest : Copy{}; }

  template <class Test>
  Nodes where(const State& s, Test test) const {
    Nodes found = 0;
    for (int n = 0; n < nodes_; ++n) found |= static_cast<Nodes>(test(s.nodes[n])) << n;
    return found;
  }

  template <class Use>
  static void for_each(Nodes nodes, Use use) {
    for (; nodes != 0; nodes &= nodes - 1) use(std::countr_zero(nodes));
  }

  uint64_t removed_;
  int goal_;
  int elections_;
  bool polls_early_;  // An election may begin before the first recovery.
  int stops_;         // Once a recovery has begun.
  int faults_;        // Starts with an old disk.
  int nodes_;
  std::vector<Nodes> sets_;
};

}  // namespace
}  // namespace model

int main(int argc, char** argv) { return model::search_main<model::Recovery>(argc, argv); }
