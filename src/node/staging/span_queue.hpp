// Lets segments that wait for the archive share a request with their neighbours in a pack.
#pragma once

#include <map>

#include "format/segment.hpp"
#include "node/common/transfer_window.hpp"

namespace cairn::node {

/// Requests grow with the queue. So a few readers keep many streams, and a restart that fills the archive's
/// link makes few requests. Safe on many threads. The window must stop before this is destroyed.
class SpanQueue {
 public:
  /// Exactly one of its two functions is called, unless the window stops.
  struct Fetch {
    format::SegmentRef segment;
    Owner client = Owner::none;
    Millis patience{0};
    TransferWindow::Transfer alone;
    std::function<void(const Buffer&)> deliver;
  };
  /// Fetches adjacent segments and delivers them in order. Returns how many it has, and does not throw.
  using FetchRun = std::function<std::size_t(const std::vector<Fetch>&, const TransferWindow::Progress&)>;

  SpanQueue(TransferWindow& window, FetchRun fetch_run) : window_(window), fetch_run_(std::move(fetch_run)) {}

  /// The segment must not be waiting already.
  void add(Fetch fetch);
  /// The bytes that are yet to be fetched, and that the window does not know of.
  std::uint64_t backlog() const { return backlog_; }

 private:
  struct Waiting {
    Fetch fetch;
    bool queued = false;  ///< In the window. Otherwise the segment before it is waiting too.
  };
  using Line = std::map<format::SegmentRef, Waiting>;

  /// Needs the lock.
  void queue(Waiting& first);
  std::vector<Fetch> take_run(const format::SegmentRef& first);
  void transfer(const format::SegmentRef& first, const TransferWindow::Progress& progress);

  TransferWindow& window_;
  const FetchRun fetch_run_;
  std::atomic<std::uint64_t> backlog_ = 0;
  std::mutex mutex_;
  Line waiting_;
};

}  // namespace cairn::node
