// Three clusters and one archive. The first holds it, and the others claim it, at any time and in any order.
//
// Each step may come arbitrarily late, which is a pause. The archive answers in the end: a site's cluster in
// an outage is outside the promise. recovery.cpp has the catalog's side of a verdict.
#include <array>
#include <utility>

#include "search.hpp"

namespace model {
namespace {

constexpr int kClusters = 3;
constexpr uint8_t kLease = 2;  // In ticks. A successor waits for as many.

// WITHOUT=name removes a rule.
#define OWNERSHIP_RULES(RULE)                                                              \
  RULE(wait_out_lease)     /* A successor waits between its claim and its verdict. */      \
  RULE(lease_from_start)   /* A lease counts from before its look, not from the answer. */ \
  RULE(count_pauses)       /* It runs on while its holder is paused. */                    \
  RULE(check_when_durable) /* It is checked after the commit's write, not before. */       \
  RULE(heed_claims)        /* A look that finds a claim that is not void gives none. */    \
  RULE(read_after_claim)   /* A successor learns who holds the archive after its claim. */ \
  RULE(void_rivals)        /* It makes an earlier claim void before its own verdict. */
enum class Rule { OWNERSHIP_RULES(RULE_ENUMERATOR) };

class Ownership {
 public:
  enum : uint8_t { idle, claimed, waiting, alone, holding, released, ended };  // A cluster's phase.
  enum : uint8_t { undecided, voided, won };
  enum : uint8_t { no_look, sent, clear };
  enum : uint8_t { no_commit, permitted, durable, on_its_way };

  struct Cluster {
    uint8_t phase;
    uint8_t verdict;
    uint8_t holder;  // The last winner that it knows of.
    uint8_t wait;
    uint8_t look;
    uint8_t look_lease;  // What is left of the lease that the look would give.
    uint8_t lease;
    uint8_t commit;
    bool late;  // Only the checker knows that a successor had won before that commit was durable.
  };
  struct State {
    std::array<Cluster, kClusters> clusters;
    bool acknowledged_late;
  };

  explicit Ownership(Settings& settings)
      : removed_(settings.removed(OWNERSHIP_RULES(RULE_NAME))),
        goal_(settings.choice("GOAL", "none third_commits") != 0) {}

  static State start() {
    State s{};
    s.clusters[0] = {.phase = holding, .verdict = won};
    return s;
  }
  static uint64_t fingerprint(const State& s) { return hash_bytes(s, 0); }

  const char* broken(const State& s) const {
    const auto& [first, second, third] = s.clusters;
    if (goal_) return second.verdict == won && third.commit == on_its_way ? "reached" : nullptr;
    if (s.acknowledged_late) return "two_holders";
    if (second.verdict == won && third.verdict == won && third.holder == 0 && with(Rule::read_after_claim))
      return "both_rivals_won";
    return nullptr;
  }

  void steps(const State& s, Successors<State>& next) const {
    for (int paused = with(Rule::count_pauses) ? kClusters : 0; paused <= kClusters; ++paused) {
      State& after = next.add(s, {"time passes"});
      for (int number = 0; number < kClusters; ++number) {
        Cluster& c = after.clusters[number];
        if (number == paused) continue;
        for (uint8_t* left : {&c.wait, &c.look_lease, &c.lease}) *left -= *left > 0 ? 1 : 0;
      }
    }
    for (int number = 0; number < kClusters; ++number) {
      s.clusters[number].phase == holding ? hold(s, number, next) : succeed(s, number, next);
      if (s.clusters[number].commit != on_its_way) continue;
      State& after = next.add(s, {"an acknowledgement arrives"});
      after.acknowledged_late = std::exchange(after.clusters[number].late, false);
      after.clusters[number].commit = no_commit;
    }
  }

  static std::string describe(const Step& step, const State& s) {
    constexpr std::array phases{"idle", "claimed", "waiting", "alone", "holding", "released", "ended"};
    std::string text = std::string(step.name) + ":";
    for (const Cluster& c : s.clusters)
      text += std::string(" ") + phases.at(c.phase) + (c.lease > 0 ? " with a lease," : ",");
    return text;
  }

 private:
  bool with(Rule rule) const { return (removed_ >> static_cast<int>(rule) & 1) == 0; }

  static bool has_above(const State& s, int number, uint8_t verdict) {
    for (int other = number + 1; other < kClusters; ++other) {
      if (s.clusters[other].phase != idle && s.clusters[other].verdict == verdict) return true;
    }
    return false;
  }

  void read_holder(State& s, int number) const {
    Cluster& c = s.clusters[number];
    c.holder = number == 2 && s.clusters[1].verdict == won ? 1 : 0;
    c.wait = with(Rule::wait_out_lease) && s.clusters[c.holder].phase != released ? kLease : 0;
  }

  void succeed(const State& s, int number, Successors<State>& next) const {
    const Cluster& c = s.clusters[number];
    if (c.phase == idle && s.clusters[number - 1].phase != idle) {
      if (!with(Rule::read_after_claim)) read_holder(next.add(s, {"read who holds it"}), number);
      if (with(Rule::read_after_claim) || c.wait > 0 || s.clusters[c.holder].phase == released)
        next.add(s, {"claim"}).clusters[number].phase = claimed;
    } else if (c.phase == claimed) {
      State& after = next.add(s, {"read who holds it"});
      if (with(Rule::read_after_claim)) {
        read_holder(after, number);
      } else if (s.clusters[c.holder].phase != released) {
        after.clusters[number].wait = kLease;
      }
      after.clusters[number].phase = waiting;
    } else if (c.phase == waiting && c.wait == 0) {
      State& after = next.add(s, {"make the rival void"});
      const bool has_rival = number == 2 && c.holder == 0 && with(Rule::void_rivals);
      uint8_t& rival = after.clusters[1].verdict;
      if (has_rival && rival == undecided) rival = voided;
      after.clusters[number].phase =
          has_rival && rival == won && with(Rule::read_after_claim) ? ended : alone;
    } else if (c.phase == alone) {
      Cluster& after = next.add(s, {"create the verdict"}).clusters[number];
      if (c.verdict == undecided) after.verdict = won;
      after.phase = after.verdict == won ? holding : ended;
    }
  }

  void hold(const State& s, int number, Successors<State>& next) const {
    const Cluster& c = s.clusters[number];
    const auto step = [&](const char* name) -> Cluster& { return next.add(s, {name}).clusters[number]; };
    if (c.look == no_look) {
      Cluster& after = step("send a look");
      after.look = sent;
      after.look_lease = kLease;
    } else if (c.look == sent) {
      const bool open = has_above(s, number, undecided) || has_above(s, number, won);
      step("the archive answers").look = open && with(Rule::heed_claims) ? no_look : clear;
    } else {
      Cluster& after = step("hear the answer");
      after.look = no_look;
      after.lease = with(Rule::lease_from_start) ? std::max(c.lease, c.look_lease) : kLease;
    }
    for (int other = number + 1; other < kClusters; ++other) {
      if (s.clusters[other].phase != idle && s.clusters[other].verdict == undecided)
        next.add(s, {"make a claim void"}).clusters[other].verdict = voided;
    }

    if (c.commit == no_commit && c.lease > 0) step("decide a commit").commit = permitted;
    if (c.commit == permitted) {
      Cluster& after = step("write it");
      after.commit = durable;
      after.late = has_above(s, number, won);
    }
    if (c.commit == durable && (c.lease > 0 || !with(Rule::check_when_durable)))
      step("check the lease").commit = on_its_way;
    step("end and release").phase = released;
  }

  uint64_t removed_;
  bool goal_;
};

}  // namespace
}  // namespace model

int main(int argc, char** argv) { return model::search_main<model::Ownership>(argc, argv); }
