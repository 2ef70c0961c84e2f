// What is left of the buffer's quotas while room is handed out.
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
  };
  /// Of the tightest quota over the run. A version that has yet to take any room, a `newcomer`, waits behind
  /// one that the same quota blocks.
  Left left(const std::string& run, bool newcomer = false) const;
  /// The most that one version of the run can ever have.
  Left most(const std::string& run) const;
  void note_grant(const std::string& run, std::uint64_t bytes);
  void note_blocked(const Quota& quota) { blocking_.insert(&quota); }

 private:
  const Ledger& ledger_;
  std::map<const Quota*, std::uint64_t> open_;
  std::set<const Quota*> blocking_;
};

/// The version that a quota of either tier ends, if any. The line must have been served.
Victim find_past_quota(const CoordinatorState& state, const OpenVersions& versions, const Line& line);

}  // namespace cairn::commit
