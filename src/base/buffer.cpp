#include "base/buffer.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdlib>
#include <map>
#include <mutex>
#include <new>
#include <vector>

#include "base/address_space.hpp"
#include "base/clock.hpp"
#include "base/limits.hpp"
#include "base/result.hpp"

namespace cairn {
namespace {

/// Where large buffers live. Faulting a page in costs more than filling it, so freed pages stay mapped.
/// A buffer takes the lowest gap that fits, whatever lay there before, so the pages ever touched are
/// little more than the most that were in use at once, and the users' budgets bound that.
///
/// Nobody sleeps for an arena. On a crowded core its holder may not run for seconds, and hundreds of threads
/// would then pass the lock from one to the next at that pace. A forked child may never see it released.
class Arena {
 public:
  explicit Arena(bool huge_pages) : huge_pages_(huge_pages) {}

  static constexpr std::size_t least_bytes = 32 * KiB;

  static bool suits(std::size_t bytes) {
    // AddressSanitizer must see every buffer freed.
    return !__has_feature(address_sanitizer) && bytes >= least_bytes && bytes <= chunk_bytes / 2;
  }

  /// Null if another thread keeps the arena for longer than it takes to use it, or if it cannot grow.
  std::shared_ptr<void> try_allocate(std::size_t bytes) {
    std::unique_lock lock = try_enter();
    if (!lock) return nullptr;
    auto gap = std::ranges::find_if(gaps_, [bytes](const auto& one) { return one.second >= bytes; });
    if (gap == gaps_.end()) gap = add_chunk();
    if (gap == gaps_.end()) return nullptr;
    auto rest = gaps_.extract(gap);
    const Place place = rest.key();
    rest.key().offset += bytes;
    rest.mapped() -= bytes;
    if (rest.mapped() > 0) gaps_.insert(std::move(rest));
    std::byte* memory = chunks_[place.chunk] + place.offset;
    lock.unlock();
    return {memory, [this, place, bytes](void* freed) { push(new (freed) Freed{place, bytes}); }};
  }

  void release_gaps() {
    const std::unique_lock lock = try_enter();
    if (!lock) return;
    for (const auto& [place, bytes] : gaps_) {
      const std::size_t begin = round_up(place.offset, huge_page_bytes);
      const std::size_t end = (place.offset + bytes) / huge_page_bytes * huge_page_bytes;
      if (begin < end) madvise(chunks_[place.chunk] + begin, end - begin, MADV_DONTNEED);
    }
  }

 private:
  static constexpr std::size_t chunk_bytes = 64 * MiB;
  static constexpr std::size_t huge_page_bytes = 2 * MiB;

  struct Place {
    std::size_t chunk, offset;

    auto operator<=>(const Place&) const = default;
  };
  using Gaps = std::map<Place, std::size_t>;

  /// Written into a buffer as it is freed. The arena's next user turns it into a gap.
  struct Freed {
    Place place;
    std::size_t bytes;
    Freed* next = nullptr;
  };

  void push(Freed* freed) {
    while (!freed_.compare_exchange_weak(freed->next, freed)) {
    }
  }

  std::unique_lock<std::mutex> try_enter() {
    std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock) {
      for (const Instant end = Clock::now() + 20us; !lock.try_lock();) {
        if (Clock::now() >= end) return lock;
      }
    }
    for (const Freed* freed = freed_.exchange(nullptr); freed != nullptr; freed = freed->next) {
      const auto gap = gaps_.emplace(freed->place, freed->bytes).first;
      join_next(gap);
      if (gap != gaps_.begin()) join_next(std::prev(gap));
    }
    return lock;
  }

  Gaps::iterator add_chunk() {
    std::size_t mapped = chunk_bytes + huge_page_bytes;
    if (!address_space_has(mapped)) return gaps_.end();
    void* memory = mmap(nullptr, mapped, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) throw std::bad_alloc();
    std::align(huge_page_bytes, chunk_bytes, memory, mapped);
    madvise(memory, chunk_bytes, huge_pages_ ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
    chunks_.push_back(static_cast<std::byte*>(memory));
    return gaps_.emplace(Place{chunks_.size() - 1, 0}, chunk_bytes).first;
  }

  void join_next(Gaps::iterator gap) {
    const auto next = std::next(gap);
    if (next == gaps_.end() || next->first != Place{gap->first.chunk, gap->first.offset + gap->second})
      return;
    gap->second += next->second;
    gaps_.erase(next);
  }

  const bool huge_pages_;
  std::mutex mutex_;
  std::vector<std::byte*> chunks_;
  Gaps gaps_;
  std::atomic<Freed*> freed_ = nullptr;
};

/// All but the first are for when those before them are busy. They hold a buffer or two, for which a huge
/// page would be a waste.
std::array<Arena, 4>& arenas() {
  // Never destroyed: a buffer may outlive any static.
  static auto& all = *new std::array{Arena(true), Arena(false), Arena(false), Arena(false)};
  return all;
}

std::shared_ptr<void> allocate_pages(std::size_t bytes) {
  if (Arena::suits(bytes)) {
    for (Arena& arena : arenas()) {
      if (auto memory = arena.try_allocate(bytes)) return memory;
    }
  }
  void* memory = bytes < Arena::least_bytes || address_space_has(bytes)
                     ? std::aligned_alloc(page_bytes, bytes)
                     : nullptr;
  if (memory == nullptr) throw std::bad_alloc();
  return {memory, std::free};
}

}  // namespace

Buffer Buffer::allocate(std::size_t size) {
  Buffer buffer;
  if (size == 0) return buffer;
  buffer.owner_ = allocate_pages(round_up(size, page_bytes));
  buffer.data_ = static_cast<std::byte*>(buffer.owner_.get());
  buffer.size_ = size;
  return buffer;
}

void Buffer::release_spare_memory() { std::ranges::for_each(arenas(), &Arena::release_gaps); }

Buffer Buffer::copy_of(ByteView bytes) {
  Buffer buffer = allocate(bytes.size());
  std::copy_n(bytes.data(), bytes.size(), buffer.data());
  return buffer;
}

Buffer Buffer::borrow(ByteView bytes) {
  Buffer buffer;
  buffer.data_ = const_cast<std::byte*>(bytes.data());
  buffer.size_ = bytes.size();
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
