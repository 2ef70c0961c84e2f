// The upgrade from etcd: the first coordinator merges the old members' records, and may die at any step.
//
// The old catalog has made a series of writes. Each member has applied a prefix of them. One member may have
// gone back in time and then missed some in the middle, or have a wrong bit; one may be dead. What a member
// shows was acknowledged, since a coordinator loaded its records from any one.
#include <array>
#include <bit>

#include "search.hpp"

namespace model {
namespace {

constexpr int kMembers = 5;
constexpr int kWrites = 4;

// WITHOUT=name removes a rule.
#define UPGRADE_RULES(RULE)                                                                      \
  RULE(merge_members) /* Every member that answers adds what it is ahead in. */                  \
  RULE(merge_notes)   /* The nodes' notes stand in for the commits of a dead one. */             \
  RULE(common_base)   /* The base is the most common of the latest, whoever won the election. */ \
  RULE(outvoted)      /* One that alone differs from its equals adds nothing that can delete. */ \
  RULE(still_commits) /* It does add its commits and fences. */                                  \
  RULE(pending_last)  /* The mark that asks for the merge is deleted after all else is written. */
enum class Rule { UPGRADE_RULES(RULE_ENUMERATOR) };

// A member's records, as a set. Write N sets bit N.
enum : uint8_t { first_commit = 1, pin = 2, fence = 4, last_commit = 8, wrongly_pruned = 16 };
constexpr uint8_t kCommits = first_commit | last_commit;

class Upgrade {
 public:
  struct Member {
    uint8_t last_write;
    uint8_t records;
    bool operator==(const Member&) const = default;
  };
  struct State {
    std::array<Member, kMembers> members;
    uint8_t placed;  // How many of them are drawn.
    uint8_t dead;    // kMembers if none is.
    bool flawed;
    uint8_t notes;
    // The new catalog.
    bool elected;
    bool pending;
    uint8_t imported;  // The last write of the member that won.
    uint8_t records;
    // Its coordinator.
    bool merging;
    uint8_t merged;
  };

  explicit Upgrade(Settings& settings)
      : removed_(settings.removed(UPGRADE_RULES(RULE_NAME))),
        goal_(settings.choice("GOAL", "none served") != 0) {}

  static State start() { return {}; }
  static uint64_t fingerprint(const State& s) { return hash_bytes(s, 0); }

  const char* broken(const State& s) const {
    if (!s.elected || s.pending || s.merging) return nullptr;
    if (goal_) return s.flawed && s.dead < kMembers && s.records == all(kWrites) ? "reached" : nullptr;
    if ((s.records & wrongly_pruned) != 0) return "wrong_deletion";
    uint8_t owed = s.notes;
    for (int node = 0; node < kMembers; ++node) {
      if (node != s.dead) owed |= s.members[node].records & all(kWrites);
    }
    return (owed & ~s.records) != 0 ? "lost_write" : nullptr;
  }

  void steps(const State& s, Successors<State>& next) const {
    if (s.placed < kMembers) {
      const uint8_t most = s.placed == 0 ? kWrites : s.members[s.placed - 1].last_write;  // They are alike.
      for (uint8_t writes = 1; writes <= most; ++writes) {
        State& after = next.add(s, {"a member has a prefix"});
        after.members[after.placed++] = {writes, all(writes)};
      }
    } else if (!s.elected) {
      if (!s.flawed) spoil(s, next);
      elect(s, next);
    } else if (s.merging) {
      write(s, next);
      next.add(s, {"the coordinator dies"}).merging = false;
    } else if (s.pending) {
      State& after = next.add(s, {"merge"});
      after.merging = true;
      after.merged = merge(s);
    }
  }

  static std::string describe(const Step& step, const State& s) {
    std::string text = std::string(step.name) + ": catalog " + std::to_string(s.records) + ", members";
    for (const Member& member : s.members)
      text += " " + std::to_string(member.last_write) + "/" + std::to_string(member.records);
    return text;
  }

 private:
  bool with(Rule rule) const { return (removed_ >> static_cast<int>(rule) & 1) == 0; }
  static uint8_t all(int writes) { return (1U << writes) - 1; }

  static int holders(const State& s, uint8_t records) {
    int count = 0;
    for (int node = 0; node < kMembers; ++node) count += node != s.dead && s.members[node].records == records;
    return count;
  }

  // Damage can be told only beside two whole members with the same last write, after one more has died.
  static void spoil(const State& s, Successors<State>& next) {
    for (int node = 0; node < kMembers; ++node) {
      const Member& member = s.members[node];
      const auto flaw = [&](const char* name, uint8_t records) {
        State& after = next.add(s, {name});
        after.members[node].records = records;
        after.flawed = true;
      };
      if (std::ranges::count(s.members, member.last_write, &Member::last_write) >= 4)
        flaw("a bit is wrong", member.records | wrongly_pruned);
      for (unsigned missed = 1; missed < all(member.last_write); ++missed)
        flaw("a member has missed writes", member.records & ~missed);
    }
    // A coordinator that loaded such a member's records made the others miss them instead.
    for (const uint8_t only : {last_commit, fence}) {
      if (s.members[0].last_write < kWrites) continue;
      State& after = next.add(s, {"one member alone has a write"});
      for (int node = 1; node < kMembers; ++node) after.members[node].records &= ~only;
      after.flawed = true;
    }
  }

  static void elect(const State& s, Successors<State>& next) {
    for (uint8_t dead = 0; dead <= kMembers; ++dead) {
      uint8_t latest = 0;
      uint8_t commits = 0;
      for (int node = 0; node < kMembers; ++node) {
        if (node != dead) latest = std::max(latest, s.members[node].last_write);
        commits |= s.members[node].records & kCommits;
      }
      for (int node = 0; node < kMembers; ++node) {
        if (node == dead || s.members[node].last_write < latest) continue;
        for (const uint8_t notes : {uint8_t{0}, commits}) {
          State& after = next.add(s, {"elect"});
          after.dead = dead;
          after.imported = latest;
          after.notes = notes;
          after.elected = after.pending = true;
          after.records = s.members[node].records;
        }
      }
    }
  }

  static bool outvoted(const State& s, const Member& member) {
    std::vector<Member> heard;
    for (int node = 0; node < kMembers; ++node) {
      if (node != s.dead) heard.push_back(s.members[node]);
    }
    return holders(s, member.records) <= 1 && std::ranges::any_of(heard, [&](const Member& other) {
             return other.last_write == member.last_write && std::ranges::count(heard, other) > 1;
           });
  }

  uint8_t merge(const State& s) const {
    const auto gives = [&](const Member& member) -> uint8_t {
      if (!with(Rule::outvoted) || !outvoted(s, member)) return member.records;
      return with(Rule::still_commits) ? member.records & (kCommits | fence) : 0;
    };
    std::pair<int, int> best;
    uint8_t merged = s.records;
    for (int node = 0; node < kMembers && with(Rule::common_base); ++node) {
      const std::pair<int, int> rank(s.members[node].last_write, holders(s, s.members[node].records));
      if (node == s.dead || rank <= best) continue;
      best = rank;
      merged = s.members[node].records;
    }
    merged |= gives({s.imported, s.records});
    for (int node = 0; node < kMembers && with(Rule::merge_members); ++node) {
      if (node != s.dead) merged |= gives(s.members[node]);
    }
    return merged | (with(Rule::merge_notes) ? s.notes : 0);
  }

  // A long list of changes may be cut anywhere.
  void write(const State& s, Successors<State>& next) const {
    const unsigned differences = s.records ^ s.merged;
    for (unsigned rest = differences; rest != 0; rest &= rest - 1)
      next.add(s, {"write a record"}).records ^= 1U << std::countr_zero(rest);
    if (differences == 0 || !with(Rule::pending_last)) next.add(s, {"delete the mark"}).pending = false;
    if (differences == 0 && !s.pending) next.add(s, {"serve"}).merging = false;
  }

  uint64_t removed_;
  bool goal_;
};

}  // namespace
}  // namespace model

int main(int argc, char** argv) { return model::search_main<model::Upgrade>(argc, argv); }
