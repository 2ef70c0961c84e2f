// Who may write: a run's owner, ID order and attempts.
#pragma once

#include "commit/versions/open_versions.hpp"

namespace cairn::commit {

class Admission {
 public:
  Admission(CoordinatorState& state, OpenVersions& versions, BaseCheck bases_are_safe);

  /// Acts on a party's newest report.
  void consider(Party& party);
  /// Looks again at those who wait to see whether a run's owner is alive. Call it in every step.
  void reconsider();
  /// As `take`, for a job whose ranks have met and are about to send their own claims.
  std::optional<Status> claim_for_meeting(const Report& claim, Millis since);
  /// Whether the owner has a process that this coordinator has yet to hear from, or to hear from again.
  bool may_return(const std::string& run) const;

 private:
  void continue_version(Party& party, const Record& record);
  /// Empty if the party must wait.
  std::optional<Status> check_new_version(const Party& party);
  /// A refusal whose reason has passed goes to the job's later ranks too, which would wait for the first in
  /// vain. Such a rank may be the first of the job's next try, so it waits for half its deadline, up to 30 s.
  std::optional<Status> check_with_team(const Party& party);
  /// Makes the party's job the owner if it may be. Otherwise refuses the party or lets it wait.
  bool claim(Party& party);
  /// Makes the report's job the owner, or returns why not. Empty if it must wait, as it has `since` then.
  std::optional<Status> take(const Report& report, Millis since);
  /// Stores that the report's job has the run, and whether a program may go on holding it.
  void note_owner(const Report& report);
  /// Stores which runs are no longer held.
  void release_deserted();
  void refuse(Party& party, Status why);

  struct TurnedAway {
    Status why;
    std::set<std::uint32_t> ranks;
    Millis until{0};
  };

  CoordinatorState& state_;
  OpenVersions& versions_;
  const BaseCheck bases_are_safe_;
  std::set<PartyId> waiting_;
  std::set<std::string> inherited_;  ///< Runs whose owner may have had processes before this term.
  std::set<std::string> held_;       ///< See RunRecord.
  Millis released_{0};
  /// By run: until when a process whose connection has closed may turn up at another home.
  std::map<std::string, Millis> returns_by_;
  std::map<std::string, TurnedAway> turned_away_;  ///< By the version that they would have begun.
};

}  // namespace cairn::commit
