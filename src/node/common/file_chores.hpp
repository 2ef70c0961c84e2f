// Work on a node's small files, which is done again until it succeeds.
#pragma once

#include <filesystem>
#include <map>

#include "base/threads.hpp"

namespace cairn::node {

/// Safe on many threads. No method but stop waits for the disk.
class FileChores {
 public:
  /// Takes the place of the work on that file that has not succeeded yet. It fails by throwing.
  void run(const std::filesystem::path& file, std::function<void()> work);
  /// Why some work is still undone. Empty if none has failed.
  std::string trouble() const;
  void stop();
  ~FileChores() { stop(); }

 private:
  struct Chore {
    std::function<void()> work;
    std::uint64_t serial = 0;
    std::string trouble;
  };

  /// Returns when none is left.
  void work(const std::stop_token& stop);

  mutable std::mutex mutex_;
  std::condition_variable_any added_;
  std::map<std::filesystem::path, Chore> chores_;
  /// When to try each file. An entry counts only if its serial is still its file's.
  std::map<std::pair<Instant, std::uint64_t>, std::filesystem::path> due_;
  std::uint64_t serial_ = 0;
  bool working_ = false;
  std::stop_source stopping_;
  Pool worker_{1};
};

}  // namespace cairn::node
