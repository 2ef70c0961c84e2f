#include "base/buffer.hpp"

#include <algorithm>
#include <cstdlib>
#include <new>

#include "base/result.hpp"

namespace cairn {

Buffer Buffer::allocate(std::size_t size) {
  Buffer buffer;
  if (size == 0) return buffer;
  void* memory = std::aligned_alloc(page_bytes, round_up(size, page_bytes));
  if (memory == nullptr) throw std::bad_alloc();
  buffer.owner_ = std::shared_ptr<void>(memory, std::free);
  buffer.data_ = static_cast<std::byte*>(memory);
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
