// Gives all ranks of a job one version to restart from, or an error. A run has one pick for each job, attempt
// and rank count, and only a rank that names the current pick may replace it. See journal/restart-rule.md.
#pragma once

#include "commit/ledger/lookups.hpp"
#include "commit/versions/tries.hpp"

namespace cairn::commit {

struct CoordinatorState;
class OpenVersions;

/// What is known of the picks besides their records. A new coordinator does without it.
class Picks {
 public:
  Picks(CoordinatorState& state, const OpenVersions& versions);

  struct Call {
    const Lookups& lookups;
    const std::string& run;
    const query::Asker& asker;
    const Turn& turn;
    bool claims = false;  ///< It is a restart, and not a peek.
  };
  /// Throws Refused where it cannot tell that the job's other ranks have the same version.
  Answer choose(const Call& asked);

  /// No prune takes a version while it is being read.
  void note(const query::Reading& reading);
  /// Forgets the readers that have fallen silent. Call it in every step.
  void advance();

 private:
  struct Reader {
    std::string run;
    PickId pick = 0;
    Millis until{0};
  };
  using Readers = std::map<std::pair<TxnId, std::uint64_t>, Reader>;

  struct Round {
    /// The last call of each rank that is known to have had the pick.
    std::map<std::uint32_t, std::uint64_t> calls;
    bool whole = false;                             ///< This coordinator has seen all of it.
    std::map<std::uint32_t, std::uint32_t> missed;  ///< How many earlier rounds ended without a rank.
    /// By call, for those that wait for a sign of life from a reader: whether one has come.
    std::map<std::uint64_t, bool> late;
  };

  /// What a call has begun.
  enum class Change : std::uint8_t { none, round, pick };

  Round& round_of(const JobPick& pick);
  /// Ends the pick's round, and returns the one that the call begins.
  Round next_round(const Call& call, const JobPick& pick);
  /// For a rank that has not had the pick. It must belong to the launch that made it, or lose nothing by it.
  Answer give_late(const Call& call, const JobPick& pick);
  /// Whether the call only matches one that another rank has made already.
  bool catches_up(const Call& call, const JobPick& pick, Arrival arrival);
  /// Why the call must wait for one of the job's open versions, if it must.
  std::string reason_to_wait(const Call& call) const;
  JobPick make(const Call& call);
  Answer give(const Call& call, JobPick pick, Change change = Change::none);
  Readers::iterator forget(Readers::iterator reader);

  CoordinatorState& state_;
  const OpenVersions& versions_;
  std::map<PickId, Round> rounds_;
  std::size_t calls_noted_ = 0;
  Readers readers_;  ///< By version and call.
  Millis checked_{0};
};

/// Whether the version was begun before its job made that pick, so that it belongs to an earlier try.
bool begun_before(const Ledger& ledger, const Record& version, PickId pick);
/// For a job that has yet to claim the run. Throws Refused if a restart of such ranks would.
void check_first_restart(const Ledger& ledger, const std::string& run, const std::string& job,
                         std::uint32_t attempt, std::uint32_t ranks);
/// For a job that has no process left. Whoever asks next may be a new launch, which must see new marks.
void release_picks(Ledger& ledger, const std::string& run, const std::string& job);
/// For an open version that commits: its job has got past the picks from before it, and next needs a new one.
void drop_picks(Ledger& ledger, const Record& version);

}  // namespace cairn::commit
