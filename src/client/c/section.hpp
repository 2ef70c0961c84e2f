// A block whose elements are spread over the caller's memory.
#pragma once

#include <cairn/cairn.h>
#include <boost/container/small_vector.hpp>
#include <cairn/types.hpp>

namespace cairn::c {

/// Walks through a section's bytes in the block's order. Each gather or scatter goes on where the last ended.
class Section {
 public:
  /// Throws Invalid unless the section makes sense.
  Section(const cairn_section& section, std::string_view key);

  std::size_t size() const { return size_; }
  bool dense() const { return axes_.empty(); }

  /// Copies up to `capacity` bytes out, and returns how many.
  std::size_t gather(void* into, std::size_t capacity);
  void scatter(const void* from, std::size_t size);

 private:
  struct Axis {
    std::int64_t count;
    std::int64_t stride;
    std::int64_t at = 0;
  };

  template <class Copy>
  std::size_t walk(std::size_t bytes, Copy copy);
  void advance(std::int64_t rows);

  std::byte* row_;  ///< A row is as many bytes as are adjacent in memory.
  std::size_t row_bytes_;
  std::size_t within_row_ = 0;
  boost::container::small_vector<Axis, 3> axes_;  ///< From row to row, the fastest first.
  std::size_t size_;
  std::size_t left_;
};

}  // namespace cairn::c
