// What a client has seen of the catalog, which it has each question checked against.
#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "commit/protocol/high_water.hpp"

namespace cairn::client {

/// It keeps one mark for each coordinator, since a later one may be on another course of events. Safe on many
/// threads.
class Seen {
 public:
  void note(const commit::HighWater& mark) {
    const std::lock_guard lock(mutex_);
    commit::HighWater& kept = marks_.try_emplace(mark.coordinator, mark).first->second;
    if (mark.later_than(kept)) kept = mark;
  }

  std::vector<commit::HighWater> marks() const {
    const std::lock_guard lock(mutex_);
    std::vector<commit::HighWater> all;
    all.reserve(marks_.size());
    for (const auto& [coordinator, mark] : marks_) all.push_back(mark);
    return all;
  }

  /// The catalog had reached the `checked` marks when it gave `later`, so that stands for them.
  void replace(const std::vector<commit::HighWater>& checked, const commit::HighWater& later) {
    note(later);
    const std::lock_guard lock(mutex_);
    for (const commit::HighWater& mark : checked) {
      const auto kept = marks_.find(mark.coordinator);
      if (mark.coordinator != later.coordinator && kept != marks_.end() && kept->second == mark)
        marks_.erase(kept);
    }
  }

 private:
  mutable std::mutex mutex_;
  std::map<std::uint64_t, commit::HighWater> marks_;
};

}  // namespace cairn::client
