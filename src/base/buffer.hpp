// Shared byte buffers that pass from socket to disk without a copy.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

namespace cairn {

using ByteView = std::span<const std::byte>;
using ByteSpan = std::span<std::byte>;

constexpr std::size_t page_bytes = 4096;

constexpr std::uint64_t divide_up(std::uint64_t value, std::uint64_t unit) {
  return (value + unit - 1) / unit;
}
constexpr std::uint64_t round_up(std::uint64_t value, std::uint64_t unit) {
  return divide_up(value, unit) * unit;
}

inline ByteView bytes_of(std::string_view text) { return std::as_bytes(std::span(text)); }
inline std::string_view text_of(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

/// A range of memory that lives while any copy or slice does. Write to it only before sharing it.
class Buffer {
 public:
  Buffer() = default;
  /// Uninitialised. It starts on a page and owns whole pages, so direct I/O can use it.
  static Buffer allocate(std::size_t size);
  static Buffer copy_of(ByteView bytes);
  /// Someone else's memory, only to be read. By `holding` a token, they can tell when it is free again.
  static Buffer borrow(ByteView bytes);
  /// The memory of freed buffers is kept for the next ones. This gives it back to the system.
  static void release_spare_memory();

  std::byte* data() const { return data_; }
  std::size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  ByteSpan span() const { return {data_, size_}; }
  operator ByteView() const { return {data_, size_}; }

  Buffer slice(std::size_t offset, std::size_t size) const;
  /// The same bytes, which now also keep `token` alive.
  Buffer holding(std::shared_ptr<void> token) const;

 private:
  std::shared_ptr<void> owner_;
  std::byte* data_ = nullptr;
  std::size_t size_ = 0;
};

}  // namespace cairn
