#pragma once

#include "base/lru.hpp"
#include "base/result.hpp"
#include "base/threads.hpp"
#include "format/segment.hpp"

namespace cairn::node {

/// Loads a range once however many wait for it, and remembers recent ones. Safe on many threads.
class FetchCache {
 public:
  using Publish = std::function<void(const Buffer&)>;
  /// Publishes the bytes or throws. It may go on after publishing, and the bytes stay known until it returns.
  using Load = std::function<void(const Publish&)>;

  explicit FetchCache(std::size_t bytes) : loaded_(bytes) {}

  /// Returns true if the range is neither remembered nor being loaded. The caller must then have `load`
  /// called.
  [[nodiscard]] bool get(const format::FrameRef& range, Callback<Buffer> done);
  void load(const format::FrameRef& range, const Load& load);
  /// Waits until no load of the range is under way, or a stop is requested.
  void await_load(const format::FrameRef& range, const std::stop_token& stop);
  /// Whether get would start no load.
  bool knows(const format::FrameRef& range);
  /// Other ranges that it knows, which cover as much of this one as they can. Each ends beyond the one
  /// before.
  std::vector<format::FrameRef> overlapping(const format::FrameRef& range);
  void forget(TxnId txn);

 private:
  struct Loading {
    std::vector<Callback<Buffer>> waiters;
    std::optional<Buffer> published;
  };

  std::mutex mutex_;
  std::condition_variable_any load_ended_;
  Lru<format::FrameRef, Buffer> loaded_;
  std::map<format::FrameRef, Loading> loading_;
};

}  // namespace cairn::node
