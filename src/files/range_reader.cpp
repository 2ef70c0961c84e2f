#include "files/range_reader.hpp"

#include <unistd.h>

#include <algorithm>

#include "base/limits.hpp"

namespace cairn::files {
namespace {

// A step of this size is still in the CPU's cache when it is digested.
constexpr std::size_t step_bytes = 256 * KiB;
// Shorter holes are read as zeros, which keeps the list of holes short.
constexpr std::uint64_t least_hole_bytes = 32 * KiB;

}  // namespace

std::size_t RangeReader::read(ByteSpan into) {
  if (complete()) return 0;
  Range& rest = ranges_[next_];
  const std::size_t count =
      read_at(file_, into.first(std::min({into.size(), step_bytes, rest.size})), rest.offset);
  digest_.add(into.first(count));
  rest = {rest.offset + count, rest.size - count};
  if (rest.size == 0) ++next_;
  return count;
}

void RangeReader::skim(const std::function<void()>& pulse) {
  const Buffer scratch = Buffer::allocate(step_bytes);
  while (read(scratch.span()) > 0) pulse();
}

Holes find_holes(const Descriptor& file, const struct stat& about, Range range) {
  Holes holes;
  if (about.st_blocks * S_BLKSIZE >= about.st_size) return holes;
  const auto end = static_cast<off_t>(range.end());
  for (auto at = static_cast<off_t>(range.offset); at < end;) {
    const off_t hole = lseek(file.get(), at, SEEK_HOLE);
    if (hole < 0 || hole >= end) break;
    const off_t data = lseek(file.get(), hole, SEEK_DATA);
    if (data < 0 && errno != ENXIO) break;
    at = data < 0 ? end : std::min(data, end);
    if (std::cmp_greater_equal(at - hole, least_hole_bytes)) holes.emplace(hole, at - hole);
  }
  return holes;
}

// A load from a mapping may also fill a hole, so what has been filled is read.
bool holes_are_empty(const Descriptor& file, const struct stat& about, Range range,
                     const std::vector<Range>& data) {
  Holes not_holes;
  for (const Range& part : data) not_holes.emplace(part.offset, part.size);
  for (const Range& hole : data_in(range, not_holes)) {
    RangeReader filled(file, data_in(hole, find_holes(file, about, hole)));
    if (filled.complete()) continue;
    const Buffer scratch = Buffer::allocate(step_bytes);
    while (const std::size_t count = filled.read(scratch.span())) {
      if (std::ranges::any_of(scratch.span().first(count),
                              [](std::byte byte) { return byte != std::byte{0}; }))
        return false;
    }
  }
  return true;
}

}  // namespace cairn::files
