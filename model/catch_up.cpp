// How one member of the catalog catches up, by the missing writes or by a copy in pages, while writes go on.
//
// Each ballot adopts any earlier state, so the states form a tree. A coordinator may believe anything about
// the member's stamp and copy. So every message that it could ever have built can arrive at any time, or
// again.
#include <array>

#include "search.hpp"

namespace model {
namespace {

constexpr int kKeys = 3;
constexpr int kMaxStamps = 8;

// WITHOUT=name removes a rule.
#define CATCH_UP_RULES(RULE)                                                                     \
  RULE(exact_stamp)    /* Missing writes are applied only to the very state that they follow. */ \
  RULE(atomic_append)  /* They are stored in one step with their stamp. */                       \
  RULE(staging)        /* Pages go to a second set of records, until the last. */                \
  RULE(begin_empty)    /* The first page empties that set. */                                    \
  RULE(position_check) /* A later page is taken only at the position that it was made for. */    \
  RULE(exact_position) /* That position's stamp is in the coordinator's history. */              \
  RULE(changes_below)  /* The page comes with what has changed in the pages before it. */        \
  RULE(position_ends)  /* The last page ends the position. */                                    \
  RULE(never_lower)    /* A copy replaces only a lower stamp. */
enum class Rule { CATCH_UP_RULES(RULE_ENUMERATOR) };

using Records = std::array<uint8_t, kKeys>;  // The write that set each key, or zero.

class CatchUp {
 public:
  // Stamps are places in `writes`. The first state has stamp 0.
  struct Write {
    uint8_t ballot;
    uint8_t previous;
    Records records;
  };
  struct Position {
    uint8_t stamp;
    uint8_t key;  // Zero if no copy is under way.
    bool operator==(const Position&) const = default;
  };
  struct State {
    std::array<Write, kMaxStamps> writes;
    uint8_t latest;
    // The member.
    uint8_t promise;
    uint8_t stamp;
    Records records;
    Records staged;
    Position copied;
    // What only the checker knows.
    bool went_back;
    bool copied_across_ballots;
  };

  explicit CatchUp(Settings& settings)
      : removed_(settings.removed(CATCH_UP_RULES(RULE_NAME))),
        writes_(std::min(settings.number("WRITES", 4), kMaxStamps - 1)),
        ballots_(settings.number("BALLOTS", 2)),
        goal_(settings.choice("GOAL", "none copy_across_ballots") == 1) {}

  State start() const { return {.writes = {Write{.records = {1, 1, 0}}}, .records = {1, 1, 0}}; }

  void steps(const State& s, Successors<State>& next) const {
    if (s.latest < writes_) write(s, next);
    if (s.promise < s.writes[s.latest].ballot) ++next.add(s, {"promise", s.promise + 1}).promise;
    next.add(s, {"restart"}).copied = {};
    for (int to = 1; to <= s.latest; ++to) {
      if (s.writes[to].ballot != s.promise) continue;
      append(s, to, next);
      copy(s, {}, to, next);
      for (int from = 0; from <= to; ++from) {
        for (uint8_t key = 1; key < kKeys; ++key) copy(s, {static_cast<uint8_t>(from), key}, to, next);
      }
    }
  }

  const char* broken(const State& s) const {
    if (s.records != s.writes[s.stamp].records) return "stamp_names_one_state";
    if (s.went_back) return "stamp_only_rises";
    return s.copied_across_ballots ? "reached" : nullptr;
  }

  uint64_t fingerprint(const State& s) const { return hash_bytes(s, 0); }

  std::string describe(const Step& step, const State& s) const {
    const auto digits = [](const Records& records) {
      std::string text;
      for (const uint8_t value : records) text += std::to_string(value);
      return text;
    };
    const Write& write = s.writes[step.state];
    std::ostringstream out;
    out << step.name;
    if (step.state != 0)
      out << " " << step.state << " (" << digits(write.records) << ", after " << +write.previous << ")";
    out << ": promise " << +s.promise << ", stamp " << +s.stamp << ", records " << digits(s.records)
        << ", staged " << digits(s.staged) << " at stamp " << +s.copied.stamp << " below key "
        << +s.copied.key;
    return out.str();
  }

 private:
  bool with(Rule rule) const { return ((removed_ >> static_cast<int>(rule)) & 1) == 0; }

  // A write sets or deletes one key.
  void write(const State& s, Successors<State>& next) const {
    const auto add = [&](int ballot, uint8_t previous) {
      for (int key = 0; key < kKeys; ++key) {
        for (const int value : {0, s.latest + 2}) {
          State& after = next.add(s, {"write", ballot, 0, s.latest + 1});
          Write& write = after.writes[++after.latest];
          write = {static_cast<uint8_t>(ballot), previous, s.writes[previous].records};
          write.records[key] = value;
        }
      }
    };
    const int ballot = s.writes[s.latest].ballot;
    if (ballot > 0) add(ballot, s.latest);
    for (uint8_t adopted = 0; adopted <= s.latest && ballot < ballots_; ++adopted) add(ballot + 1, adopted);
  }

  // The latest state on the way to `to` that is not above `stamp`.
  static int in_history(const State& s, int stamp, int to) {
    while (to > stamp) to = s.writes[to].previous;
    return to;
  }

  // Applies what the writes from one state to a later one did to the keys below `end`.
  static void apply(const State& s, int from, int to, int end, Records& records) {
    if (to == from) return;
    const Write& write = s.writes[to];
    apply(s, from, write.previous, end, records);
    for (int key = 0; key < end; ++key) {
      if (write.records[key] != s.writes[write.previous].records[key]) records[key] = write.records[key];
    }
  }

  void append(const State& s, int to, Successors<State>& next) const {
    const int from = in_history(s, s.stamp, to);
    if (to <= s.stamp || (from != s.stamp && with(Rule::exact_stamp))) return;
    State& after = next.add(s, {"append", -1, 0, to});
    apply(s, from, to, kKeys, after.records);
    if (with(Rule::atomic_append)) after.stamp = to;
  }

  void copy(const State& s, Position from, int to, Successors<State>& next) const {
    const bool first = from == Position{};
    const int known = in_history(s, from.stamp, to);
    if (known != from.stamp && with(Rule::exact_position)) return;
    if (to <= s.stamp && with(Rule::never_lower)) return;
    if (!first && (with(Rule::position_check) ? from != s.copied : s.copied.key == 0)) return;

    for (int end = from.key + 1; end <= kKeys; ++end) {
      State& after = next.add(s, {first ? "first page of" : "next page of", -1, 0, to});
      if (first && with(Rule::begin_empty)) after.staged = {};
      if (with(Rule::changes_below)) apply(s, known, to, from.key, after.staged);
      for (int key = from.key; key < end; ++key) {
        if (const uint8_t value = s.writes[to].records[key]; value != 0) after.staged[key] = value;
      }
      if (end == kKeys || !with(Rule::staging)) after.records = after.staged;
      if (end < kKeys) {
        after.copied = {static_cast<uint8_t>(to), static_cast<uint8_t>(end)};
        continue;
      }
      after.stamp = to;
      after.staged = {};
      if (with(Rule::position_ends)) after.copied = {};
      after.went_back = to < s.stamp;
      after.copied_across_ballots = goal_ && !first && s.writes[from.stamp].ballot < s.promise;
    }
  }

  uint64_t removed_;
  int writes_;
  int ballots_;
  bool goal_;
};

}  // namespace
}  // namespace model

int main(int argc, char** argv) { return model::search_main<model::CatchUp>(argc, argv); }
