#pragma once

#include <future>
#include <mutex>

#include "base/buffer.hpp"
#include "base/limits.hpp"
#include "base/lru.hpp"

namespace cairn::files {

/// As much as is compressed together, so fetching less would save nothing.
constexpr std::uint64_t chunk_bytes = limits::frame_bytes;

/// Recently read chunks of blocks and logs, and those on their way. Safe on many threads.
class ChunkCache {
 public:
  struct Key {
    std::uint64_t reader = 0;  ///< No two readers share chunks, so neither do two versions of one ID.
    std::uint64_t index = 0;
    std::string stream;
    auto operator<=>(const Key&) const = default;
  };
  /// Its bytes are empty if they could not be fetched.
  using Chunk = std::shared_future<Buffer>;

  explicit ChunkCache(std::size_t bytes) : bytes_(bytes), chunks_(bytes) {}

  std::size_t capacity_in_chunks() const { return bytes_ / chunk_bytes; }

  std::optional<Chunk> find(const Key& key) {
    const std::lock_guard lock(mutex_);
    return chunks_.find(key);
  }

  /// Returns false if another has come first.
  bool add(const Key& key, const Chunk& chunk, std::size_t size) {
    const std::lock_guard lock(mutex_);
    if (chunks_.find(key)) return false;
    chunks_.insert(key, chunk, round_up(size + key.stream.size(), page_bytes));
    return true;
  }

  void forget(const Key& key) {
    const std::lock_guard lock(mutex_);
    chunks_.erase_if([&](const Key& other) { return other == key; });
  }

 private:
  const std::size_t bytes_;
  std::mutex mutex_;
  Lru<Key, Chunk> chunks_;
};

}  // namespace cairn::files
