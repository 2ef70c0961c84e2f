// Hands out the free room along the line of open versions: first to modest runs, and then to all.
//
// Nobody knows how large a version will be, so many that each take a part could fill the buffer with none
// able to finish. Therefore one run leads, and the unfinished versions of all others hold at most half of the
// buffer together. A version of up to half can then always finish when its turn to lead has come.
#pragma once

#include "commit/room/fair_shares.hpp"
#include "commit/room/quota_room.hpp"

namespace cairn::commit {

class RoomAllocator {
 public:
  RoomAllocator(const CoordinatorState& state, OpenVersions& versions, const Line& line, const Room& room);

  /// Grants each version what it may have, and notes whether it is blocked.
  void serve_all();
  /// What it could still have without passing a version that waits, or a quota.
  std::uint64_t spare(const OpenVersion& version) const;

 private:
  bool of_leading_run(const OpenVersion& version) const {
    return leader_ == nullptr || version.record.run == leader_->record.run;
  }
  /// Of versions that one program writes in turn, none can finish before the others.
  bool leads(const OpenVersion& version) const {
    return of_leading_run(version) ||
           (version.in_turn && leader_->in_turn && same_job(ledger_, version.record, leader_->record));
  }
  /// Returns whether a quota blocks it.
  bool note_quota(OpenVersion& version);
  std::uint64_t offer_in_line(const OpenVersion& version, bool waits) const;
  void grant(OpenVersion& version, std::uint64_t offer);
  void serve_in_line(OpenVersion& version);

  const Ledger& ledger_;
  OpenVersions& versions_;
  const Line& line_;
  FairShares shares_;
  QuotaRoom quotas_;
  OpenVersion* leader_ = nullptr;  ///< The largest of those that press for room.
  OpenVersion* first_ = nullptr;   ///< Of those that no quota blocks.
  std::uint64_t modest_;           ///< For modest runs.
  std::uint64_t free_;             ///< For the leading run, which waits behind no other.
  std::uint64_t queue_;            ///< For the rest: none once a version ahead of them lacks room.
  std::uint64_t others_;           ///< What is left of their half.
  std::uint64_t keepable_ = 0;     ///< That at first. Modest runs could not take more, if it were kept.
};

}  // namespace cairn::commit
