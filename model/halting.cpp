// A catalog that goes back to an earlier state, and what its coordinator then does with one version.
//
// The register is taken to be right until then; catalog.cpp checks that. All nodes restart, but for a
// coordinator that was only paused. Some come up with the catalog, and the others at any later time. The
// archive is fast, slow, or down for a time. To serve is to name the newest version, and the operator never
// says to go on without the archive.
#include <array>

#include "search.hpp"

namespace model {
namespace {

constexpr int kNodes = 3;
constexpr unsigned kAll = (1U << kNodes) - 1;

// WITHOUT=name removes a rule.
#define HALTING_RULES(RULE)                                                                      \
  RULE(compare_notes)     /* A note of a commit or mark that the catalog lacks halts it. */      \
  RULE(await_nodes)       /* After a cold start it first hears the nodes that are up. */         \
  RULE(await_archive)     /* And the archive, however slow. */                                   \
  RULE(await_its_return)  /* And if that fails, it waits on. */                                  \
  RULE(cold_until_served) /* A start is cold until some coordinator has served. */               \
  RULE(ask_who_restarted) /* So is the term of one that was only paused, if the rest restart. */ \
  RULE(no_deadlines)      /* A halted catalog aborts nothing. */                                 \
  RULE(no_listing)        /* It does not send its own revision of the version to the nodes. */   \
  RULE(wrong_archive)     /* Another cluster's archive is not taken to have superseded this one. */
enum class Rule { HALTING_RULES(RULE_ENUMERATOR) };

class Halting {
 public:
  // The version's states, in the order in which a catalog has them.
  enum : uint8_t { none, open, committed, marked, aborted };
  enum : uint8_t { first_run, restarted, recovered };
  enum : uint8_t { fast_or_slow, down, anothers };

  struct State {
    uint8_t phase;
    uint8_t record;
    std::array<uint8_t, kNodes> notes;
    uint8_t logged;      // The version's state in the archive.
    bool archive_ahead;  // It has some other entry that the catalog lacks.
    uint8_t archive;
    uint8_t up;
    // The coordinator.
    uint8_t heard;
    bool cold;
    bool compared;
    bool serving;
    bool halted;
    bool was_served;
    // What only the checker knows.
    uint8_t proven;  // By the archive, or by a node that was up from the start or was heard in
                     // time.
    bool went_back;
    bool stale;
  };

  explicit Halting(Settings& settings)
      : removed_(settings.removed(HALTING_RULES(RULE_NAME))),
        goal_(settings.choice("GOAL", "none kept") != 0) {}

  static State start() { return {}; }
  static uint64_t fingerprint(const State& s) { return hash_bytes(s, 0); }

  const char* broken(const State& s) const {
    if (goal_) return s.phase == recovered && s.record == marked && s.logged == none ? "reached" : nullptr;
    if (s.stale) return "stale_answer";
    if (s.halted && !s.went_back) return "needless_halt";
    if (s.phase == recovered && revision(s.record) < s.proven) return "proven_commit_lost";
    return nullptr;
  }

  void steps(const State& s, Successors<State>& next) const {
    if (s.phase == first_run) run(s, next);
    if (s.phase == restarted) coordinate(s, next);
  }

  static std::string describe(const Step& step, const State& s) {
    constexpr std::array names{"none", "open", "committed", "marked", "aborted"};
    std::string text = std::string(step.name) + ": record " + names.at(s.record) + ", archive " +
                       names.at(s.logged) + (s.halted ? ", halted" : "") + ", notes";
    for (const uint8_t note : s.notes) text += std::string(" ") + names.at(note);
    return text;
  }

 private:
  bool with(Rule rule) const { return (removed_ >> static_cast<int>(rule) & 1) == 0; }
  static uint8_t revision(uint8_t record) { return record == committed || record == marked ? record : none; }

  void run(const State& s, Successors<State>& next) const {
    if (s.record < marked) ++next.add(s, {"the version moves on"}).record;
    next.add(s, {"publish"}).logged = revision(s.record);
    for (int node = 0; node < kNodes; ++node) next.add(s, {"note"}).notes[node] = revision(s.record);
    for (uint8_t record = none; record <= s.record; ++record) {
      for (const uint8_t archive : {fast_or_slow, down, anothers}) {
        for (unsigned up = 1; up <= kAll; ++up) {
          for (const bool ahead : {false, true}) {
            State& after = next.add(s, {"restart"});
            after.phase = restarted;
            after.went_back = record < s.record || ahead;
            after.record = record;
            after.archive_ahead = ahead;
            after.archive = archive;
            after.up = up;
            after.cold = true;
            after.proven = s.logged;
            for (int node = 0; node < kNodes; ++node) {
              if ((up >> node & 1) != 0) after.proven = std::max(after.proven, s.notes[node]);
            }
            State paused = after;
            paused.cold = with(Rule::ask_who_restarted);
            paused.was_served = !paused.cold;
            next.add(paused, {"restart all but the coordinator"});
          }
        }
      }
    }
  }

  void coordinate(const State& s, Successors<State>& next) const {
    for (int node = 0; node < kNodes; ++node) {
      if ((s.heard >> node & 1) == 0) {
        State& after = next.add(s, {"a node reports"});
        after.heard |= 1U << node;
        after.up |= 1U << node;
        after.proven = std::max(s.proven, s.notes[node]);
        after.halted |= with(Rule::compare_notes) && s.notes[node] > revision(s.record);
      } else if (s.serving && (!s.halted || !with(Rule::no_listing)) && revision(s.record) != none) {
        next.add(s, {"a node gets the record"}).notes[node] = s.record;
      }
    }
    if (s.archive != fast_or_slow) next.add(s, {"the archive is back"}).archive = fast_or_slow;
    if (!s.compared) {
      State& after = next.add(s, {"the archive answers or fails"});
      after.compared = s.archive == fast_or_slow || !with(Rule::await_its_return);
      after.halted |= s.archive == fast_or_slow ? s.archive_ahead || s.logged > revision(s.record)
                                                : s.archive == anothers && !with(Rule::wrong_archive);
    }
    const bool ready = (s.compared || s.halted || !with(Rule::await_archive)) &&
                       (s.heard == s.up || !with(Rule::await_nodes));
    if (!s.serving && (ready || !s.cold)) {
      State& after = next.add(s, {"serve"});
      after.serving = true;
      after.was_served |= !s.halted;
    }
    State& successor = next.add(s, {"another coordinator takes over"});
    successor.heard = 0;
    successor.compared = successor.serving = false;
    successor.cold = !s.was_served && with(Rule::cold_until_served);

    if (s.serving && !s.halted) next.add(s, {"answer"}).stale = revision(s.record) < s.proven;
    if (s.serving && s.record == open && (!s.halted || !with(Rule::no_deadlines))) {
      State& after = next.add(s, {"the lease ends, and the nodes drop the version"});
      after.record = aborted;
      for (int node = 0; node < kNodes; ++node) {
        if ((s.heard >> node & 1) != 0) after.notes[node] = none;
      }
    }
    if (s.halted) {
      State& after = next.add(s, {"recover"});
      after.phase = recovered;
      after.record = std::max(revision(s.record), s.logged);
      for (int node = 0; node < kNodes; ++node) {
        if ((s.up >> node & 1) != 0) after.record = std::max(after.record, s.notes[node]);
      }
    }
  }

  uint64_t removed_;
  bool goal_;
};

}  // namespace
}  // namespace model

int main(int argc, char** argv) { return model::search_main<model::Halting>(argc, argv); }
