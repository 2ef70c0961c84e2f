#pragma once

#include <algorithm>
#include <array>
#include <deque>

#include "base/priority.hpp"

namespace cairn::store {

/// A line for each priority. The highest goes first, except that each lower one has one turn in eight.
template <class T>
class PriorityQueue {
 public:
  std::deque<T>& line(Priority priority) {
    return lines_[static_cast<std::size_t>(priority == Priority::overdue ? Priority::checkpoint : priority)];
  }

  bool empty() const {
    return std::ranges::all_of(lines_, [](const auto& waiting) { return waiting.empty(); });
  }

  /// The line whose turn it is. It is empty only if all are.
  std::deque<T>& next() {
    if (turn_ == 3 && !line(Priority::checkpoint).empty()) return line(Priority::checkpoint);
    if (turn_ == 7 && !line(Priority::background).empty()) return line(Priority::background);
    for (auto& waiting : lines_) {
      if (!waiting.empty()) return waiting;
    }
    return lines_.back();
  }

  void end_turn() { turn_ = (turn_ + 1) % 8; }

 private:
  std::array<std::deque<T>, 3> lines_;
  unsigned turn_ = 0;
};

}  // namespace cairn::store
