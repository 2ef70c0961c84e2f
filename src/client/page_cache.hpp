#pragma once

#include <mutex>

#include "base/lru.hpp"
#include "format/index.hpp"

namespace cairn::client {

/// Parsed index pages. A page's place names its transaction, so none can go stale. Safe on many threads.
class PageCache {
 public:
  explicit PageCache(std::size_t bytes) : pages_(bytes) {}

  std::shared_ptr<const format::Page> find(const format::FrameRef& place) {
    const std::lock_guard lock(mutex_);
    return pages_.find(place).value_or(nullptr);
  }

  void insert(const format::FrameRef& place, const std::shared_ptr<const format::Page>& page) {
    const std::lock_guard lock(mutex_);
    pages_.insert(place, page, format::memory_of(*page));
  }

 private:
  std::mutex mutex_;
  Lru<format::FrameRef, std::shared_ptr<const format::Page>> pages_;
};

}  // namespace cairn::client
