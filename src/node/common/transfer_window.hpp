// Decides how many transfers a node has under way to the archive, or from it.
#pragma once

#include <atomic>
#include <list>
#include <map>
#include <set>

#include "base/limits.hpp"
#include "base/threads.hpp"

namespace cairn::node {

/// How many bytes arrive in a span of time. Those that become known in a lump, but took longer than that,
/// count at their rate for as long as they took.
class Arrivals {
 public:
  void add(std::uint64_t bytes, Millis took, Millis span, Instant now);
  void forget_old(Instant now);
  std::uint64_t bytes() const { return bytes_; }

 private:
  std::multimap<Instant, std::uint64_t> ending_;
  std::uint64_t bytes_ = 0;
};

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
    /// So many of a transfer's bytes may not have arrived until it ends.
    std::uint64_t unsure_bytes = 0;
    /// If the first that surely has takes longer, that shows a low rate and not a distance.
    Millis longest_delay = Millis::max();
  };
  /// Takes the bytes that the transfer has moved so far.
  using Progress = std::function<void(std::uint64_t)>;
  using Transfer = std::function<void(const Progress&)>;

  struct Running {
    std::uint64_t size = 0;
    Instant began;
    Instant moved = began;
    std::uint64_t bytes = 0;
    std::optional<Instant> burst_ends;
    std::uint64_t burst_bytes = 0;

    void reach(std::uint64_t moved_bytes, Instant now);
    /// Leaves out its first burst, which may have gone into buffers. The largest number until there is more.
    std::uint64_t bytes_per_s(Instant now) const;
  };

  explicit TransferWindow(const Shape& shape) : shape_(shape), streams_(shape.most_streams) {}

  /// The transfer must not throw, and counts until it returns. After stop, it is dropped. An owner's
  /// transfers start by their `place`, and then as they came. For this one, the window has `least_bytes`.
  void run(std::uint64_t bytes, Owner owner, Transfer transfer, std::uint64_t place = 0,
           std::uint64_t least_bytes = 0);
  /// A request without a body has taken this long, so a transfer that waits for two of them is only distant.
  void note_round_trip(Millis time) { round_trip_ = time; }
  /// Of the running transfers.
  std::uint64_t slowest_bytes_per_s();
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
    std::uint64_t place;
    std::uint64_t least_bytes;
  };

  void perform(const Queued& queued, std::list<Running>::iterator own);
  /// These need the lock.
  void count(const Running& transfer, std::uint64_t arrived_bytes);
  Millis span() const;
  bool fits(const Queued& next) const;
  const Queued& next_in_turn();
  void start_those_that_fit();

  const Shape shape_;
  std::atomic<std::uint64_t> backlog_ = 0;
  std::atomic<std::size_t> queued_ = 0;
  std::atomic<Millis> round_trip_{0ms};
  std::mutex mutex_;
  FairQueue<Queued> queue_;
  Arrivals arrivals_;
  /// The shortest time to a transfer's first progress since there was last none.
  std::optional<Millis> delay_;
  std::list<Running> running_;
  std::multiset<Owner> running_for_;
  std::uint64_t running_bytes_ = 0;
  std::uint64_t window_used_ = 0;
  Pool streams_;
};

}  // namespace cairn::node
