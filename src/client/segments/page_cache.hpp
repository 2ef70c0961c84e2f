#pragma once

#include <mutex>

#include "base/lru.hpp"
#include "format/index.hpp"

namespace cairn::client {

inline std::size_t memory_of(const Buffer& bytes) { return round_up(bytes.size(), page_bytes); }
inline std::size_t memory_of(const std::string& bytes) { return bytes.size() + 256; }  ///< With its entry.

/// What was made of recently read frames. A frame's place names its transaction, so none can go stale.
/// Safe on many threads.
template <class Content, class Place = format::FrameRef>
class PlaceCache {
 public:
  explicit PlaceCache(std::size_t bytes) : contents_(bytes) {}

  std::shared_ptr<const Content> find(const Place& place) {
    const std::lock_guard lock(mutex_);
    return contents_.find(place).value_or(nullptr);
  }

  void insert(const Place& place, const std::shared_ptr<const Content>& content) {
    const std::lock_guard lock(mutex_);
    contents_.insert(place, content, memory_of(*content));
  }

  void clear() {
    const std::lock_guard lock(mutex_);
    contents_.erase_if([](const Place&) { return true; });
  }

 private:
  std::mutex mutex_;
  Lru<Place, std::shared_ptr<const Content>> contents_;
};

/// Index pages. As stored they are several times smaller, so those spare a large index its round trips.
struct PageCache {
  /// `bytes` are for the parsed ones. The stored, and those that are on their way, get up to half as much
  /// each.
  explicit PageCache(std::size_t bytes) : parsed(bytes), stored(bytes / 16 * 7), ahead_bytes(bytes / 2) {}

  PlaceCache<format::Page> parsed;
  PlaceCache<std::string> stored;
  const std::size_t ahead_bytes;
};

/// Decoded frames, so that a loop over neighbouring cells or small blocks fetches each once.
using FrameCache = PlaceCache<Buffer>;

}  // namespace cairn::client
