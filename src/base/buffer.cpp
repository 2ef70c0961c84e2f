#include "base/buffer.hpp"

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <list>
#include <mutex>
#include <new>

#include "base/limits.hpp"
#include "base/result.hpp"

namespace cairn {
namespace {

using Pages = std::unique_ptr<void, decltype([](void* memory) { std::free(memory); })>;

Pages fresh_pages(std::size_t bytes) {
  Pages pages(std::aligned_alloc(page_bytes, round_up(bytes, page_bytes)));
  if (!pages) throw std::bad_alloc();
  return pages;
}

/// Keeps a few freed buffers, because faulting fresh pages in costs more than filling them from a socket.
/// When no spare fits, it frees as many bytes of spares as it allocates, so it adds little to the peak.
class Recycler {
 public:
  static bool suits(std::size_t bytes) {
    // AddressSanitizer must see every buffer freed.
    return !__has_feature(address_sanitizer) && bytes >= 64 * KiB && bytes <= most_kept_bytes / 4;
  }

  /// Sizes are rounded up by an eighth at most, so that similar ones can share.
  static std::shared_ptr<void> allocate(std::size_t bytes) {
    static auto& recycler = *new Recycler;  // Never destroyed: a buffer may outlive any static.
    bytes = round_up(bytes, std::bit_floor(bytes) / 8);
    Pages pages = recycler.take(bytes);
    if (!pages) pages = fresh_pages(bytes);
    return {pages.release(), [bytes](void* memory) { recycler.keep(Pages(memory), bytes); }};
  }

 private:
  static constexpr std::size_t most_kept_bytes = 64 * MiB;

  struct Spare {
    Pages pages;
    std::size_t bytes;
  };
  using Spares = std::list<Spare>;

  Pages take(std::size_t bytes) {
    Spares dropped;
    const std::lock_guard lock(mutex_);
    const auto found = std::ranges::find(spares_, bytes, &Spare::bytes);
    if (found == spares_.end()) {
      dropped = trim_to(kept_bytes_ - std::min(kept_bytes_, bytes));
      return nullptr;
    }
    Pages pages = std::move(found->pages);
    spares_.erase(found);
    kept_bytes_ -= bytes;
    return pages;
  }

  void keep(Pages pages, std::size_t bytes) {
    Spares dropped;
    const std::lock_guard lock(mutex_);
    spares_.push_front({std::move(pages), bytes});
    kept_bytes_ += bytes;
    dropped = trim_to(most_kept_bytes);
  }

  /// Returns the oldest spares, for the caller to free outside the lock.
  Spares trim_to(std::size_t bytes) {
    Spares dropped;
    while (kept_bytes_ > bytes) {
      kept_bytes_ -= spares_.back().bytes;
      dropped.splice(dropped.end(), spares_, std::prev(spares_.end()));
    }
    return dropped;
  }

  std::mutex mutex_;
  Spares spares_;  ///< Newest first.
  std::size_t kept_bytes_ = 0;
};

}  // namespace

Buffer Buffer::allocate(std::size_t size) {
  Buffer buffer;
  if (size == 0) return buffer;
  buffer.owner_ = Recycler::suits(size) ? Recycler::allocate(size) : fresh_pages(size);
  buffer.data_ = static_cast<std::byte*>(buffer.owner_.get());
  buffer.size_ = size;
  return buffer;
}

Buffer Buffer::copy_of(ByteView bytes) {
  Buffer buffer = allocate(bytes.size());
  std::ranges::copy(bytes, buffer.data());
  return buffer;
}

Buffer Buffer::slice(std::size_t offset, std::size_t size) const {
  require(offset <= size_ && size <= size_ - offset, "a slice lies inside its buffer");
  Buffer part = *this;
  part.data_ += offset;
  part.size_ = size;
  return part;
}

Buffer Buffer::holding(std::shared_ptr<void> token) const {
  // The memory is declared last, so it is freed before the token is.
  struct Both {
    std::shared_ptr<void> token, memory;
  };
  Buffer held = *this;
  held.owner_ = std::make_shared<Both>(std::move(token), owner_);
  return held;
}

}  // namespace cairn
