// Decides how many bytes a node has on their way from the archive.
#pragma once

#include <atomic>

#include "base/recent_bytes.hpp"
#include "base/threads.hpp"

namespace cairn::node {

/// Runs the owners' fetches in turn. The window follows the archive's rate, so that it covers the delay of a
/// distant archive, but does not crowd small reads off a slow one. Safe on many threads.
class FetchWindow {
 public:
  static constexpr unsigned least_streams = 8;
  static constexpr unsigned most_streams = 256;

  /// A fetch of more than `memory_bytes` runs alone.
  explicit FetchWindow(std::uint64_t memory_bytes) : memory_bytes_(memory_bytes) {}

  /// The fetch must not throw, and counts until it returns. After stop, it is dropped.
  void run(std::uint64_t bytes, Owner owner, std::function<void()> fetch);
  /// The archive has delivered these.
  void arrived(std::uint64_t bytes);
  /// The bytes of all fetches that are queued or running.
  std::uint64_t backlog() const { return backlog_; }
  /// Drops the fetches that have not begun, and waits for the others.
  void stop() { streams_.stop(); }

 private:
  struct Fetch {
    std::uint64_t bytes;
    std::function<void()> work;
  };

  /// These need the lock.
  bool fits(std::uint64_t bytes);
  void start_those_that_fit();

  const std::uint64_t memory_bytes_;
  std::atomic<std::uint64_t> backlog_ = 0;
  std::mutex mutex_;
  FairQueue<Fetch> queue_;
  RecentBytes recent_{500ms};
  std::uint64_t running_bytes_ = 0;
  unsigned running_ = 0;
  Pool streams_{most_streams};
};

}  // namespace cairn::node
