// The ranks of a job meet to go back, and then save one version.
//
// Any request that was ever sent may reach the coordinator at any time, and again. So homes that die, pause
// or repeat need no steps of their own. An answer may be lost. A call may end at any time without one, as
// when its process is interrupted or cannot reach the store. The catalog, and that a deposed coordinator
// gives no answer, are taken to be right; commit.pml checks that.
#include <array>

#include "search.hpp"

namespace model {
namespace {

constexpr int kRanks = 2;
constexpr int kIds = 4;  // 0 is none.
constexpr uint8_t kDoubt = kIds;

// WITHOUT=name removes a rule.
#define MEETING_RULES(RULE)                                                                 \
  RULE(name_the_id)      /* It ends only when each rank has named the ID that was drawn. */ \
  RULE(latest_id)        /* And that is the last one that this coordinator has drawn. */    \
  RULE(leaving_voids)    /* A request that is sent away voids the ID that it names. */      \
  RULE(stored_choice)    /* Whoever names the ID later gets the version that was chosen. */ \
  RULE(claim_last)       /* The run is claimed only as the meeting ends. */                 \
  RULE(abort_unfinished) /* The end aborts the job's unfinished version. */                 \
  RULE(same_ticket)      /* A version's ranks present one ticket. */                        \
  RULE(doubt)            /* A first call that ends unanswered leaves a ticket of no meeting. */
enum class Rule { MEETING_RULES(RULE_ENUMERATOR) };

class Meeting {
 public:
  enum : uint8_t { nothing, drawn, sent_away, ended };
  enum : uint8_t { no_saves, programs, commands };
  enum : uint8_t { no_goal, after_failover, second_try_commits };

  struct Rank {
    uint8_t call;  // From 1.
    bool inside;
    uint8_t named;
    uint8_t sent;  // These two have a bit for each call and ID.
    uint8_t held;
    uint8_t answer;  // On its way, to the latest request.
    uint8_t answer_value;
    uint8_t ticket;
    // What only the checker knows.
    uint8_t goes_on_from;
    bool failed;   // Its last call.
    uint8_t part;  // In the open version: 1 + goes_on_from.
  };

  struct State {
    std::array<Rank, kRanks> ranks;
    uint8_t last_id;
    uint8_t id;  // The coordinator's, in memory.
    uint8_t stored_id;
    uint8_t stored_choice;
    uint8_t restart_point;
    bool claimed;
    uint8_t version_ticket;
    bool failed_over;
    // What only the checker knows, by ID.
    uint8_t drawn_with_all_inside;
    uint8_t refused;
    uint8_t met;
    std::array<uint8_t, kIds> given;  // 1 + the version.
    bool went_on_alone;
    bool differ;
  };

  explicit Meeting(Settings& settings)
      : removed_(settings.removed(MEETING_RULES(RULE_NAME))),
        calls_(settings.number("CALLS", 2)),
        ids_(settings.number("IDS", 2)),
        saves_(settings.choice("SAVES", "none programs commands")),
        goal_(settings.choice("GOAL", "none after_failover second_try_commits")) {
    if (calls_ * kIds > 8 || ids_ >= kIds) throw std::invalid_argument("at most 2 calls and 3 IDs");
  }

  static State start() { return {}; }
  static uint64_t fingerprint(const State& s) {
    State swapped = s;
    std::swap(swapped.ranks[0], swapped.ranks[1]);
    return std::min(hash_bytes(s, 0), hash_bytes(swapped, 0));
  }

  const char* broken(const State& s) const {
    const auto& [a, b] = s.ranks;
    if (goal_ == after_failover)
      return s.failed_over && a.goes_on_from == 2 && b.goes_on_from == 2 && a.call == 1 ? "reached" : nullptr;
    if (goal_ == second_try_commits)
      return s.met == 0b110 && a.part == 3 && b.part == 3 ? "reached" : nullptr;
    if (saves_ != no_saves) return a.part != 0 && b.part != 0 && a.part != b.part ? "tries_mixed" : nullptr;
    if (s.went_on_alone) return "not_all_inside";
    if (s.differ) return "versions_differ";
    if ((s.refused & s.met) != 0) return "only_some_refused";
    if (s.claimed && s.met == 0) return "refusal_fences";
    return nullptr;
  }

  void steps(const State& s, Successors<State>& next) const {
    for (int r = 0; r < kRanks; ++r) {
      s.ranks[r].inside ? wait(s, r, next) : work(s, r, next);
      coordinate(s, r, next);
    }
    if (std::ranges::all_of(s.ranks, [](const Rank& rank) { return rank.held != 0; })) convene(s, next);
    if (saves_ == no_saves && s.restart_point == 0)
      next.add(s, {"the restart point changes"}).restart_point = 1;
    State& after = next.add(s, {"another coordinator takes over"});
    after.id = 0;
    after.failed_over = goal_ == after_failover && s.id != 0;
    for (Rank& rank : after.ranks) rank.held = 0;
  }

  static std::string describe(const Step& step, const State& s) {
    std::ostringstream text;
    text << step.name << ": ID " << +s.id << ", stored " << +s.stored_id;
    for (const Rank& rank : s.ranks) {
      text << " | " << (rank.inside ? "in" : "after") << " call " << +rank.call << ", names " << +rank.named
           << ", ticket " << +rank.ticket << ", part " << +rank.part;
    }
    return text.str();
  }

 private:
  bool with(Rule rule) const { return (removed_ >> static_cast<int>(rule) & 1) == 0; }
  static int latest(const Rank& rank) { return (rank.call - 1) * kIds + rank.named; }
  static uint8_t naming(int id) { return (1 | 1 << kIds) << id; }

  static void send(Rank& rank, uint8_t named) {
    rank.named = named;
    rank.answer = rank.answer_value = 0;
    rank.sent |= 1 << latest(rank);
  }

  static void leave(Rank& rank, bool failed) {
    rank.inside = false;
    rank.failed = failed;
    rank.named = rank.answer = rank.answer_value = 0;
  }

  // Answers the rank's requests among `which`. Only the latest has a listener.
  static void answer(Rank& rank, uint8_t which, uint8_t kind, uint8_t value) {
    rank.held &= ~which;
    if (!rank.inside || (which >> latest(rank) & 1) == 0) return;
    rank.answer = kind;
    rank.answer_value = value;
  }

  void work(const State& s, int r, Successors<State>& next) const {
    const Rank& me = s.ranks[r];
    if (me.call < calls_) {
      Rank& rank = next.add(s, {"a rank calls"}).ranks[r];
      ++rank.call;
      rank.inside = true;
      send(rank, 0);
    }
    // A program may ignore an error. A script whose restore has failed must not go on to save.
    if (saves_ == no_saves || me.part != 0 || (saves_ == commands && me.failed)) return;
    const uint8_t ticket = saves_ == programs && me.ticket != 0 ? me.ticket : s.stored_id;
    if (ticket != 0 && s.version_ticket != 0 && ticket != s.version_ticket && with(Rule::same_ticket)) return;
    State& after = next.add(s, {"a rank saves its part"});
    after.ranks[r].part = 1 + me.goes_on_from;
    if (ticket != 0) after.version_ticket = ticket;
  }

  void wait(const State& s, int r, Successors<State>& next) const {
    const Rank& me = s.ranks[r];
    Rank& stopped = next.add(s, {"a call ends with no answer"}).ranks[r];
    if (saves_ == programs && me.named != 0 && me.ticket == 0 && with(Rule::doubt))
      stopped.ticket = kDoubt + me.named;
    leave(stopped, saves_ == commands);
    if (me.answer == drawn) send(next.add(s, {"a rank names the ID"}).ranks[r], me.answer_value);
    if (me.answer == sent_away) {
      State& after = next.add(s, {"a rank is refused at its deadline"});
      if (saves_ == no_saves && me.named != 0) after.refused |= 1 << me.named;
      leave(after.ranks[r], saves_ == commands);
    }
    if (me.answer != ended) return;
    const uint8_t id = me.answer_value / 2;
    State& after = next.add(s, {"a rank goes on"});
    leave(after.ranks[r], false);
    if (saves_ != no_saves || goal_ != no_goal) after.ranks[r].ticket = after.ranks[r].goes_on_from = id;
    if (saves_ != no_saves) return;
    after.went_on_alone |= (s.drawn_with_all_inside >> id & 1) == 0;
    after.given[id] = 1 + me.answer_value % 2;
    after.differ |= s.given[id] != 0 && s.given[id] != after.given[id];
  }

  void coordinate(const State& s, int r, Successors<State>& next) const {
    for (int request = 0; request < calls_ * kIds; ++request) {
      const uint8_t bit = 1 << request;
      const uint8_t named = request % kIds;
      if ((s.ranks[r].held & bit) != 0) {
        State& after = next.add(s, {"a request's time is up"});
        answer(after.ranks[r], bit, sent_away, 0);
        if (named == s.id && with(Rule::leaving_voids)) after.id = 0;
      } else if ((s.ranks[r].sent & bit) != 0) {
        State& after = next.add(s, {"a request arrives"});
        after.claimed |= !with(Rule::claim_last);
        const uint8_t choice = with(Rule::stored_choice) ? s.stored_choice : s.restart_point;
        if (named != 0 && named == s.stored_id) {
          answer(after.ranks[r], bit, ended, named * 2 + choice);
        } else {
          after.ranks[r].held |= bit;
        }
      }
    }
  }

  // A request of every rank is held.
  void convene(const State& s, Successors<State>& next) const {
    for (uint8_t id = 1; id <= s.last_id; ++id) {
      if ((id == s.id || !with(Rule::latest_id)) &&
          std::ranges::all_of(s.ranks, [&](const Rank& rank) { return (rank.held & naming(id)) != 0; }))
        return end(next.add(s, {"the meeting ends"}), id, naming(id));
    }
    if (s.last_id == ids_) return;
    State& after = next.add(s, {"an ID is drawn"});
    after.id = ++after.last_id;
    if (std::ranges::all_of(s.ranks, &Rank::inside)) after.drawn_with_all_inside |= 1 << after.id;
    if (!with(Rule::name_the_id)) return end(after, after.id, 0xff);
    for (Rank& rank : after.ranks) answer(rank, rank.held, drawn, after.id);
  }

  void end(State& s, uint8_t id, uint8_t requests) const {
    s.id = 0;
    s.stored_id = id;
    s.stored_choice = s.restart_point;
    s.claimed = true;
    s.met |= 1 << id;
    for (Rank& rank : s.ranks) answer(rank, rank.held & requests, ended, id * 2 + s.restart_point);
    if (!with(Rule::abort_unfinished)) return;
    s.version_ticket = 0;
    for (Rank& rank : s.ranks) rank.part = 0;
  }

  uint64_t removed_;
  int calls_;
  int ids_;
  int saves_;
  int goal_;
};

}  // namespace
}  // namespace model

int main(int argc, char** argv) { return model::search_main<model::Meeting>(argc, argv); }
