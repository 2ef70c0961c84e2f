// Decides how many transfers a node has under way to the archive, or from it.
#pragma once

#include <atomic>
#include <deque>
#include <set>

#include "base/limits.hpp"
#include "base/threads.hpp"

namespace cairn::node {

/// Gives the owners equally many streams. The window is what has moved in the last half second, or in two of
/// the archive's delays if that is longer. So it grows with each round trip until the archive is the limit,
/// and a slow archive gets few streams, which all keep moving and leave room for small reads. Safe on many
/// threads.
class TransferWindow {
 public:
  /// A transfer takes at most this much of the window, and a window is never smaller.
  static constexpr std::uint64_t stream_bytes = 1 * MiB;

  struct Shape {
    unsigned least_streams = 0;
    unsigned most_streams = 0;
    /// For transfers that are held whole from their first byte. One that is larger runs alone.
    std::uint64_t memory_bytes = UINT64_MAX / 2;
  };
  /// Takes the bytes of the transfer that have surely arrived so far.
  using Progress = std::function<void(std::uint64_t)>;
  using Transfer = std::function<void(const Progress&)>;

  explicit TransferWindow(const Shape& shape) : shape_(shape), streams_(shape.most_streams) {}

  /// The transfer must not throw, and counts until it returns. After stop, it is dropped.
  void run(std::uint64_t bytes, Owner owner, Transfer transfer);
  /// The bytes of all transfers that are queued or running.
  std::uint64_t backlog() const { return backlog_; }
  std::size_t queued() const { return queued_; }
  /// Drops the transfers that have not begun, and waits for the others.
  void stop() { streams_.stop(); }

 private:
  struct Queued {
    std::uint64_t bytes;
    Owner owner;
    Transfer transfer;
  };

  void perform(const Queued& queued);
  /// These need the lock.
  void forget_old_arrivals();
  Millis span() const;
  bool fits(std::uint64_t bytes) const;
  const Queued& next_in_turn();
  void start_those_that_fit();

  const Shape shape_;
  std::atomic<std::uint64_t> backlog_ = 0;
  std::atomic<std::size_t> queued_ = 0;
  std::mutex mutex_;
  FairQueue<Queued> queue_;
  std::deque<std::pair<Instant, std::uint64_t>> arrivals_;
  std::uint64_t arrived_bytes_ = 0;
  /// The shortest time to a transfer's first progress since there was last none.
  std::optional<Millis> delay_;
  unsigned running_ = 0;
  std::multiset<Owner> running_for_;
  std::uint64_t running_bytes_ = 0;
  std::uint64_t window_used_ = 0;
  Pool streams_;
};

}  // namespace cairn::node
