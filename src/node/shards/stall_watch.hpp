// Notices a disk that hangs. The node goes on giving signs of life, so all would wait for it. Once the
// coordinator has set the node aside for that, those who wait are sent away.
#pragma once

#include <deque>

#include "node/common/resources.hpp"

namespace cairn::node {

/// Safe on many threads.
class StallWatch {
 public:
  static constexpr const char* problem = "has a disk that has not answered for 10 s";

  explicit StallWatch(Resources& node) : node_(node) {}

  /// Returns what answers the call. If the call may need a disk, the watch may answer it first.
  net::Respond watch(std::uint16_t type, net::Respond respond);
  /// See NodeFacts for these two.
  bool waits() const { return waits_; }
  bool stalled() const { return stalled_; }
  bool set_aside() const { return set_aside_; }
  /// Call it every Watches::period. It needs no other thread, and never waits for a disk.
  void look();

 private:
  /// Takes out the calls that have ended, and returns those that have waited too long.
  std::vector<std::shared_ptr<net::Respond>> overdue_calls();

  Resources& node_;
  std::atomic<bool> waits_ = false;
  std::atomic<bool> stalled_ = false;
  std::atomic<bool> set_aside_ = false;
  std::mutex mutex_;
  std::deque<std::pair<Instant, std::weak_ptr<net::Respond>>> calls_;  ///< With when each came.
  std::uint64_t oldest_ = 0;                                           ///< The call to a disk.
  int looks_ = 0;                                                      ///< At that call.
};

}  // namespace cairn::node
