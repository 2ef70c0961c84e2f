#include "client/c/section.hpp"

#include <cstring>

#include "base/text.hpp"
#include "client/c/call.hpp"

namespace cairn::c {

Section::Section(const cairn_section& section, std::string_view key)
    : row_(static_cast<std::byte*>(section.data)), row_bytes_(size_of(type_from(section.type))) {
  const auto shape = given(section.shape, section.dimensions, "a section's shape");
  auto size = static_cast<std::int64_t>(row_bytes_);
  for (std::size_t axis = shape.size(); axis-- > 0;) {
    const std::int64_t count = shape[axis];
    const std::int64_t stride = section.strides != nullptr ? section.strides[axis] : size;
    const bool adjacent = axes_.empty() && stride == size;
    if (count < 0 || __builtin_mul_overflow(size, count, &size))
      fail(Errc::invalid, "the memory for {} cannot have an extent of {}", quote(key), count);
    if (adjacent) {
      row_bytes_ = size;
    } else if (count != 1) {
      axes_.push_back({count, stride});
    }
  }
  left_ = size_ = size;
  if (size_ == 0) axes_.clear();
  if (row_ == nullptr && size_ > 0) fail(Errc::invalid, "the memory for {} is a null pointer", quote(key));
}

void Section::advance(std::int64_t rows) {
  for (Axis& axis : axes_) {
    if (axis.at + rows < axis.count) {
      axis.at += rows;
      row_ += rows * axis.stride;
      return;
    }
    row_ -= std::exchange(axis.at, 0) * axis.stride;
    rows = 1;
  }
}

/// Calls `copy` with each place in memory, its offset in these bytes, and its size.
template <class Copy>
std::size_t Section::walk(std::size_t bytes, Copy copy) {
  bytes = std::min(bytes, left_);
  left_ -= bytes;
  for (std::size_t done = 0; done < bytes;) {
    if (within_row_ > 0 || bytes - done < row_bytes_ || dense()) {
      const std::size_t part = std::min(row_bytes_ - within_row_, bytes - done);
      copy(row_ + within_row_, done, part);
      done += part;
      within_row_ = (within_row_ + part) % row_bytes_;
      if (within_row_ == 0) advance(1);
      continue;
    }
    const Axis axis = axes_.front();
    const auto rows = std::min<std::int64_t>(axis.count - axis.at, (bytes - done) / row_bytes_);
    const auto copy_rows = [&, first = row_, from = done](auto size) {
      for (std::int64_t row = 0; row < rows; ++row) copy(first + row * axis.stride, from + row * size, size);
    };
    // Where a row is a single number, a size that the compiler knows spares a call for each.
    if (row_bytes_ == 8) {
      copy_rows(std::integral_constant<std::size_t, 8>());
    } else if (row_bytes_ == 4) {
      copy_rows(std::integral_constant<std::size_t, 4>());
    } else {
      copy_rows(row_bytes_);
    }
    done += rows * row_bytes_;
    advance(rows);
  }
  return bytes;
}

std::size_t Section::gather(void* into, std::size_t capacity) {
  return walk(capacity,
              [to = static_cast<std::byte*>(into)](const std::byte* place, std::size_t at, auto size) {
                std::memcpy(to + at, place, size);
              });
}

void Section::scatter(const void* from, std::size_t size) {
  walk(size, [bytes = static_cast<const std::byte*>(from)](std::byte* place, std::size_t at, auto part) {
    std::memcpy(place, bytes + at, part);
  });
}

}  // namespace cairn::c
