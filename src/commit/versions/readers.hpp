// No prune takes a version while a job that has not claimed the run reads it for a restart.
#pragma once

#include "commit/core/state.hpp"

namespace cairn::commit {

class Readers {
 public:
  explicit Readers(CoordinatorState& state);

  void note(const query::Reading& reading);
  /// Whether the run has readers, but only an earlier coordinator has heard them.
  bool are_in_doubt(const std::string& run) const;
  /// Forgets those that have fallen silent. Call it in every step.
  void advance();

 private:
  struct Reader {
    std::string run;
    Millis until{0};
  };
  using ByVersionAndCall = std::map<std::pair<TxnId, std::uint64_t>, Reader>;

  ByVersionAndCall::iterator forget(ByVersionAndCall::iterator reader);

  CoordinatorState& state_;
  ByVersionAndCall readers_;
  Millis checked_{0};
};

}  // namespace cairn::commit
