#pragma once

#include <atomic>

#include "base/parallel_for.hpp"
#include "files/folder.hpp"

namespace cairn::files {

/// Threads that share calls on one folder, as a file system serves many at once far faster than in turn.
class Workers {
 public:
  Workers(const Folder& folder, unsigned threads) : crew_(threads), folders_(threads, folder) {}

  /// Calls work(item, folder) for each item below `count`, in runs of up to `run` neighbours. The first
  /// exception stops the work and is thrown.
  template <class Work>
  void for_each(std::size_t count, std::size_t run, const Work& work) {
    std::atomic<bool> failed = false;
    crew_.for_each(divide_up(count, run), [&](std::size_t number, unsigned member) {
      try {
        for (std::size_t item = number * run; item < std::min(count, (number + 1) * run) && !failed; ++item)
          work(item, folders_[member]);
      } catch (...) {
        failed = true;
        throw;
      }
    });
  }

 private:
  ParallelFor crew_;
  std::vector<Folder> folders_;
};

}  // namespace cairn::files
