// The ranks of a job meet here, to restart, peek or restore. Their requests are held. Once there is one of
// every rank, an ID is drawn and given to all. If each rank then names it, all were inside their calls at the
// draw, and the meeting ends: with one version, in one record. See journal/restart-meeting.md.
#pragma once

#include <list>

#include "commit/core/reply_gate.hpp"
#include "commit/versions/admission.hpp"
#include "commit/versions/readers.hpp"

namespace cairn::commit {

/// A new coordinator needs only the records of the meetings that have ended. The rest draw again.
class Meetings {
 public:
  struct Request {
    Ticket ticket = 0;
    Ask ask;
    Millis until{0};
    std::optional<Answer> answer;  ///< Of one that is let go. If empty, `outcome` has it.
  };

  Meetings(CoordinatorState& state, OpenVersions& versions, Admission& admission, Readers& readers)
      : state_(state), versions_(versions), admission_(admission), readers_(readers) {}

  /// Keeps an Ask for a query::Meet, unless it has its outcome. Throws that if it was a refusal.
  bool hold(Ticket ticket, const Ask& ask, const Grant& caller);
  /// For a query that is not held.
  Answer outcome(const query::Meet& query, const Grant& caller);
  /// Returns the requests that are held no longer. Call it in every step.
  std::list<Request> advance();

 private:
  struct Meeting {
    std::list<Request> held;  ///< Any may be a late copy.
    RankBits present;         ///< Their ranks.
    MeetingId id = 0;
    Millis drawn{0};
    bool has_drawn = false;
    RankBits came;                         ///< Since the draw, if there was one.
    std::string obstacle;                  ///< What it waits for, though all have named the ID.
    std::pair<MeetingId, Status> refused;  ///< The last, for a rank whose answer was lost.
  };
  using Key = std::pair<std::string, MeetingKey>;

  const MeetingRecord* ended(const query::Meet& query, const Grant& caller) const;
  /// For a meeting that holds a request of every rank.
  void convene(const Key& key, Meeting& meeting);
  /// Returns the obstacle, if there is one. A refusal is thrown, and has changed nothing.
  std::string conclude(const Key& key, const Meeting& meeting, const std::vector<const Ask*>& asks);
  /// Aborts the job's unfinished versions. Returns the obstacle, if a finished one is about to commit.
  std::string end_earlier_try(const Key& key, const Ask& ask);
  TxnId choose(const query::Meet& query) const;
  void note_restart(const query::Meet& query, TxnId txn);
  void expire(const Key& key, Meeting& meeting);
  void let_go(Meeting& meeting, const std::optional<Answer>& answer,
              const std::function<bool(const Request&)>& chosen);

  CoordinatorState& state_;
  OpenVersions& versions_;
  Admission& admission_;
  Readers& readers_;
  std::map<Key, Meeting> meetings_;
  std::list<Request> released_;
  Millis checked_{0};
};

}  // namespace cairn::commit
