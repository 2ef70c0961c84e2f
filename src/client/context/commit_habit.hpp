#pragma once

#include <atomic>

namespace cairn::client {

/// Guesses whether a Store's next commit will be in the background. Safe on many threads.
class CommitHabit {
 public:
  /// If a version has room to wait in, the first is taken to be meant for that.
  explicit CommitHabit(bool has_room) : blocking_(has_room ? enough - 1 : enough) {}

  bool in_background() const { return blocking_ < enough; }
  void note(bool in_background) { blocking_ = in_background ? 0 : blocking_ == 0 ? 1 : enough; }
  /// True once. Thousands of ranks should not each say the same after every version.
  bool may_warn() { return !warned_.exchange(true); }

 private:
  static constexpr int enough = 2;  ///< Blocking commits in a row.

  std::atomic<int> blocking_;
  std::atomic<bool> warned_ = false;
};

}  // namespace cairn::client
