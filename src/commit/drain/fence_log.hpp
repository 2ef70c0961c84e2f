// Takes fences to the archive's log, so that they outlive every catalog. No claim waits for that. Each is in
// two entries in a row, or in the last and its head, so no one lost object forgets it.
#pragma once

#include "commit/core/state.hpp"

namespace cairn::commit {

class FenceLog {
 public:
  explicit FenceLog(CoordinatorState& state) : state_(state) {}

  void advance();
  /// Whether a fence has waited long enough for an entry that is appended anyway.
  bool wants_entry() const;
  /// The log may have lost any of them.
  void repeat_all();
  /// Returns false if the entry has no room for all that are to be repeated.
  bool fill(LogPayload& payload);
  /// The entry that was last filled is in the log.
  void appended();

 private:
  CoordinatorState& state_;
  Millis all_logged_at_{0};
  std::set<Fence> to_repeat_;
  std::set<Fence> sent_;
};

}  // namespace cairn::commit
