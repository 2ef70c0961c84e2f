// Hands out the free room in one pass along the line of open versions.
//
// Nobody knows how large a version will be, so many that each take a part could fill the buffer with none
// able to finish. Therefore one run leads, and the unfinished versions of all others hold at most half of the
// buffer together. A version of up to half can then always finish when its turn to lead has come.
#pragma once

#include <span>

#include "commit/room/room.hpp"

namespace cairn::commit {

class RoomAllocator {
 public:
  RoomAllocator(std::span<OpenVersion* const> line, const Room& room, Millis now);

  /// Grants the next version in line what it may have, and notes whether it is blocked.
  void serve(OpenVersions& versions, OpenVersion& version);
  /// What it could still have without passing a version that waits.
  std::uint64_t spare(const OpenVersion& version) const {
    return leads(version) ? queue_ : std::min(queue_, others_);
  }

 private:
  /// Of versions that one program writes in turn, none can finish before the others.
  bool leads(const OpenVersion& version) const {
    return leader_ == nullptr || version.record.run == leader_->record.run ||
           (version.in_turn && leader_->in_turn && version.record.job == leader_->record.job);
  }

  OpenVersion* leader_ = nullptr;  ///< The largest of those that press for room.
  std::uint64_t free_;             ///< For the leading run, which waits behind no other.
  std::uint64_t queue_;            ///< For the rest: none once a version ahead of them lacks room.
  std::uint64_t others_;           ///< What is left of their half.
};

}  // namespace cairn::commit
