// A run under a drain rule, across changes of coordinator: src/commit/prune/skipping.cpp and
// drain/version_drains.cpp.
//
// The coordinator's changes reach the catalog one by one, and a failover loses any end of them. An upload
// that a node has been given goes on whoever coordinates. commit.pml has the catalog's side.
#include <array>

#include "search.hpp"

namespace model {
namespace {

constexpr int kVersions = 4;
constexpr int kQueue = 8;
constexpr int kUserQueue = 2;  // Nothing new comes while more changes than this wait for the catalog.

#define SKIPPING_RULES(RULE)                                                                  \
  RULE(store_begun)   /* A version becomes due in the catalog, not only in memory... */       \
  RULE(gate_uploads)  /* ...before any node hears of its upload. */                           \
  RULE(gate_drops)    /* Nodes drop a version only once the catalog has its skip. */          \
  RULE(only_fit)      /* An unfit version supersedes none. */                                 \
  RULE(spare_pins)    /* A pinned version is not superseded... */                             \
  RULE(spare_bases)   /* ...nor is the base of one that stays. */                             \
  RULE(heirs_first)   /* A review goes from the newest to the oldest. */                      \
  RULE(review_first)  /* None is skipped for room before the latest changes are reviewed. */  \
  RULE(take_back)     /* One that is aside drains after all if it is no longer superseded. */ \
  RULE(keep_previous) /* The fit one before the newest is only set aside. */
enum class Rule { SKIPPING_RULES(RULE_ENUMERATOR) };

class Skipping {
 public:
  enum : uint8_t { none, open, optional, aside, due, persisted, skipped };  // A version's phase.
  enum : uint8_t { upload = 1, drop = 2, for_room = 4 };  // What leaves with a change, and why it was made.

  struct Record {
    uint8_t phase;
    bool unfit;
    bool pinned;
    bool on_base;  // The version before it.

    bool readable() const { return phase >= optional && phase <= persisted; }
    bool skippable() const { return phase == optional || phase == aside; }
  };
  using Records = std::array<Record, kVersions>;
  struct Change {
    uint8_t version;
    Record record;
    uint8_t effects;
  };
  struct State {
    Records stored;
    Records known;  // To the coordinator.
    std::array<Change, kQueue> queue;
    uint8_t queued;
    std::array<uint8_t, kVersions> at_nodes;
    bool unreviewed;
    uint8_t failovers;
    uint8_t orders;
    uint8_t wrong;  // Only the checker knows: a place in `kWrongs`.
  };

  explicit Skipping(Settings& settings)
      : removed_(settings.removed(SKIPPING_RULES(RULE_NAME))),
        versions_(settings.number("VERSIONS", kVersions)),
        failovers_(settings.number("FAILOVERS", 1)),
        orders_(settings.number("ORDERS", 1)),
        marks_(settings.number("MARKS", 1) != 0),
        goal_(settings.choice("GOAL", "none two_skipped")) {}

  static State start() { return {}; }
  static uint64_t fingerprint(const State& s) { return hash_bytes(s, 0); }

  const char* broken(const State& s) const {
    const Records& r = s.stored;
    if (goal_ != 0)
      return r[1].phase == skipped && r[2].phase == skipped && r[3].phase == persisted ? "reached" : nullptr;
    for (int v = 0; v < kVersions; ++v) {
      if (r[v].phase == skipped && (s.at_nodes[v] & upload) != 0) return "upload_wasted";
      if (r[v].phase != skipped && (s.at_nodes[v] & drop) != 0) return "readable_dropped";
      if (r[v].phase == skipped && r[v].pinned) return "pin_skipped";
      if (r[v].on_base && r[v].phase != skipped && r[v - 1].phase == skipped) return "base_skipped";
    }
    // One that is optional or due has a step left.
    const int point = newest_fit(r, kVersions);
    if (s.queued == 0 && !s.unreviewed && point >= 0 && r[point].phase == aside) return "restart_point_lost";
    return kWrongs.at(s.wrong);
  }

  void steps(const State& s, Successors<State>& next) const {
    if (s.queued > 0) land(next.add(s, {"a change is durable"}));
    if (s.failovers < failovers_) {
      State& after = next.add(s, {"failover"});
      after.known = s.stored;
      after.queue = {};
      after.queued = 0;
      after.unreviewed = true;
      ++after.failovers;
    }
    if (s.queued > kUserQueue) return;
    if (s.unreviewed) review(next.add(s, {"review"}));
    for (int v = 0; v < versions_; ++v) {
      write(s, v, next);
      if (s.orders < orders_ && s.known[v].readable()) order(s, v, next);
      drain(s, v, next);
    }
  }

  static std::string describe(const Step& step, const State& s) {
    constexpr std::array phases{"none", "open", "optional", "aside", "due", "persisted", "skipped"};
    std::string text = std::string(step.name) + ":";
    for (int v = 0; v < kVersions; ++v)
      text += std::string(" ") + phases.at(s.known[v].phase) + " (" + phases.at(s.stored[v].phase) + ")";
    return text;
  }

 private:
  static constexpr std::array<const char*, 3> kWrongs{nullptr, "restart_point_lost", "previous_gone_early"};

  bool with(Rule rule) const { return (removed_ >> static_cast<int>(rule) & 1) == 0; }

  static int newest_fit(const Records& records, int below, bool any = false) {
    int at = below - 1;
    while (at >= 0 && !(records[at].readable() && (any || !records[at].unfit))) --at;
    return at;
  }

  void save(State& s, int v, Record record, uint8_t effects = 0) const {
    const uint8_t ungated = (with(Rule::gate_uploads) ? 0 : upload) | (with(Rule::gate_drops) ? 0 : drop);
    s.known[v] = record;
    s.at_nodes[v] |= effects & ungated;
    if (record.phase == due && (effects & upload) != 0 && !with(Rule::store_begun)) record.phase = optional;
    s.queue.at(s.queued++) = {static_cast<uint8_t>(v), record, effects};
  }

  void enter(State& s, int v, uint8_t phase, uint8_t effects = 0) const {
    Record record = s.known[v];
    record.phase = phase;
    save(s, v, record, effects);
  }

  static void land(State& s) {
    const Change change = s.queue[0];
    std::shift_left(s.queue.begin(), s.queue.end(), 1);
    s.queue.back() = {};
    --s.queued;
    if (change.record.phase == skipped) {
      const int point = newest_fit(s.stored, kVersions);
      if (point <= change.version) s.wrong = 1;
      if (point > 0 && newest_fit(s.stored, point) == change.version && (change.effects & for_room) == 0)
        s.wrong = 2;
    }
    s.stored[change.version] = change.record;
    s.at_nodes[change.version] |= change.effects & (upload | drop);
  }

  void review(State& s) const {
    s.unreviewed = false;
    const int point = newest_fit(s.known, kVersions, !with(Rule::only_fit));
    const int previous = newest_fit(s.known, newest_fit(s.known, kVersions));
    std::array<uint8_t, kVersions + 1> phases{};
    for (int v = kVersions - 1; v >= 0; --v) {
      const Record& record = s.known[v];
      phases[v] = record.phase;
      if (!record.skippable()) continue;
      const bool is_base = v + 1 < kVersions && s.known[v + 1].on_base && phases[v + 1] != skipped;
      const bool stays =
          v >= point || (record.pinned && with(Rule::spare_pins)) || (is_base && with(Rule::spare_bases));
      if (!stays) phases[v] = v >= previous && with(Rule::keep_previous) ? aside : skipped;
      if (stays && with(Rule::take_back)) phases[v] = optional;
    }
    for (int turn = 0; turn < kVersions; ++turn) {
      const int v = with(Rule::heirs_first) ? kVersions - 1 - turn : turn;
      if (phases[v] != s.known[v].phase) enter(s, v, phases[v], phases[v] == skipped ? drop : 0);
    }
  }

  void write(const State& s, int v, Successors<State>& next) const {
    if (s.known[v].phase == open && (v == 0 || s.known[v - 1].phase != open)) {
      State& after = next.add(s, {"commit"});
      enter(after, v, optional);
      after.unreviewed = true;
    }
    if (s.known[v].phase != none || (v > 0 && s.known[v - 1].phase == none)) return;
    for (const bool on_base : {false, true}) {
      if (on_base && (v == 0 || !s.known[v - 1].readable())) continue;
      State& after = next.add(s, {on_base ? "open on a base" : "open"});
      save(after, v, {.phase = open, .on_base = on_base});
      after.unreviewed = true;
    }
  }

  void order(const State& s, int v, Successors<State>& next) const {
    for (int kind = marks_ ? 0 : 1; kind < 3; ++kind) {
      Record record = s.known[v];
      if (kind == 0) record.unfit = !record.unfit;
      if (kind == 1) record.pinned = !record.pinned;
      if (kind == 2 && !record.skippable()) continue;
      if (kind == 2) record.phase = due;
      State& after = next.add(s, {std::array{"mark", "pin", "persist"}.at(kind)});
      save(after, v, record);
      after.unreviewed = true;
      ++after.orders;
    }
  }

  // Any version may have its turn, which covers `persist --first`.
  void drain(const State& s, int v, Successors<State>& next) const {
    const uint8_t phase = s.known[v].phase;
    if (phase == optional || (phase == due && s.queued == 0 && (s.at_nodes[v] & upload) == 0))
      enter(next.add(s, {"begin an upload"}), v, due, upload);
    if (phase == due && (s.at_nodes[v] & upload) != 0) enter(next.add(s, {"log it"}), v, persisted);
    if (phase == aside && (!s.unreviewed || !with(Rule::review_first))) {
      State& after = next.add(s, {"its room is needed"});
      enter(after, v, skipped, drop | for_room);
      after.unreviewed = true;
    }
  }

  uint64_t removed_;
  int versions_;
  int failovers_;
  int orders_;
  bool marks_;
  int goal_;
};

}  // namespace
}  // namespace model

int main(int argc, char** argv) { return model::search_main<model::Skipping>(argc, argv); }
