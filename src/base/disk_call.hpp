// The calls to a node's disks that are under way in this process, so that one which never returns shows.
#pragma once

#include <cstdint>

namespace cairn {

/// Lives for as long as one call blocks.
class DiskCall {
 public:
  DiskCall();
  ~DiskCall();
  DiskCall(const DiskCall&) = delete;
  DiskCall& operator=(const DiskCall&) = delete;

  /// A number that stays the same until the oldest call has returned. It is 0 if there is none.
  static std::uint64_t oldest();

 private:
  std::uint64_t number_ = 0;
};

}  // namespace cairn
