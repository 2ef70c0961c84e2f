#pragma once

#include "base/lru.hpp"
#include "base/result.hpp"
#include "base/threads.hpp"
#include "format/segment.hpp"

namespace cairn::node {

/// Loads a range once however many wait for it, and remembers recent ones. Safe on many threads.
class FetchCache {
 public:
  explicit FetchCache(std::size_t bytes) : loaded_(bytes) {}

  /// Runs `load` on the pool, unless the range is remembered or already being loaded.
  void get(const format::FrameRef& range, Pool& pool, Owner client, std::function<Buffer()> load,
           Callback<Buffer> done);
  /// Whether get would start no load.
  bool knows(const format::FrameRef& range);
  void forget(TxnId txn);

 private:
  std::mutex mutex_;
  Lru<format::FrameRef, Buffer> loaded_;
  std::map<format::FrameRef, std::vector<Callback<Buffer>>> waiting_;
};

}  // namespace cairn::node
