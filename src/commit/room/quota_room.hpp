// What is left of the buffer's quotas while room is handed out. As in the whole buffer, one job leads under
// each, and the unfinished versions of the others hold at most half of it: see room_allocator.hpp.
#pragma once

#include "commit/room/room.hpp"
#include "commit/versions/quotas.hpp"

namespace cairn::commit {

class QuotaRoom {
 public:
  QuotaRoom(const Ledger& ledger, const OpenVersions& versions);

  struct Left {
    std::uint64_t bytes = UINT64_MAX;
    const Quota* quota = nullptr;
    bool for_leader = false;  ///< There is more, but it is kept for the leading job.
  };
  /// Call it once, with the versions that press for room.
  void choose_leaders(const Line& line, const Line& pressing);
  /// Of the tightest quota over the run.
  Left left(const std::string& run) const;
  /// What this version may have of that. A `newcomer`, which has yet to take any room, waits behind one
  /// that the same quota blocks.
  Left left(const OpenVersion& version, bool newcomer = false) const;
  /// The most that one version of the run can ever have.
  Left most(const std::string& run) const;
  void note_grant(const OpenVersion& version, std::uint64_t bytes);
  void note_blocked(const Left& left);

 private:
  struct Use {
    std::uint64_t open = 0;
    std::uint64_t surcharge = 0;  ///< See RankSet.
    const OpenVersion* leader = nullptr;
    std::uint64_t of_others = 0;  ///< In unfinished versions.
    bool blocks = false;
    bool blocks_others = false;
  };

  bool yields(const Use& use, const OpenVersion& version) const {
    return use.leader != nullptr && !same_job(ledger_, version.record, use.leader->record);
  }

  const Ledger& ledger_;
  std::map<const Quota*, Use> uses_;  ///< Of all that are over an open version.
};

/// A quota does not count the parity that absent nodes add to open versions. Call it before the line is
/// served.
void assess_surcharges(const CoordinatorState& state, const Line& line);

/// The version that a quota of either tier ends, if any. The line must have been served.
Victim find_past_quota(const CoordinatorState& state, const OpenVersions& versions, const Line& line);

}  // namespace cairn::commit
