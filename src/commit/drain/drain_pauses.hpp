// An archive shares its link among uploads, so a version of a few packs would crawl beside one of hundreds.
// The larger therefore pauses for about as long as the smaller's bytes need, and for at most half of the
// time.
#pragma once

#include "commit/core/state.hpp"

namespace cairn::commit {

class DrainPauses {
 public:
  explicit DrainPauses(CoordinatorState& state) : state_(state) {}

  /// Takes the versions that are uploading, and the rate of the whole drain.
  void advance(const std::vector<const Record*>& uploading, std::uint64_t bytes_per_s);
  void end() { pauses_.clear(); }

 private:
  CoordinatorState& state_;
  std::map<TxnId, double> owed_;  ///< To each of the smaller versions, in bytes.
  std::vector<TaskScheduler::Handle> pauses_;
  Millis began_{0};
  Millis ends_{0};
};

}  // namespace cairn::commit
