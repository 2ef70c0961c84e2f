#pragma once

#include "base/threads.hpp"

namespace cairn {

/// Shares a list of work between the calling thread and some others. Safe on many threads.
class ParallelFor {
 public:
  using Work = std::function<void(std::size_t item, unsigned member)>;

  /// The caller counts as one of the `size`.
  explicit ParallelFor(unsigned size) : size_(size), pool_(size - 1, Pool::Start::when_needed) {}

  unsigned size() const { return size_; }
  /// How many items to give it at once. With two each, a slow one holds up the others less.
  std::size_t helping() const { return size_ == 1 ? 1 : 2 * std::size_t{size_}; }
  /// Works once on each item below `count`. No two that run at once have the same `member`, which is below
  /// size(). After an exception, or an interrupt of the caller, no further item begins, and the first
  /// exception is thrown once the others have ended.
  void for_each(std::size_t count, const Work& work);

 private:
  const unsigned size_;
  Pool pool_;
};

}  // namespace cairn
