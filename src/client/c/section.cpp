#include "client/c/section.hpp"

#include "base/text.hpp"
#include "client/c/call.hpp"

namespace cairn::c {

Section::Section(const cairn_section& section, std::string_view key)
    : cells{{section.data, memory_type_from(section.type)},
            memory_type_from(section.type).value_or(Type::bytes)} {
  const auto counts = given(section.shape, section.dimensions, "a section's shape");
  auto bytes = static_cast<std::int64_t>(size_of(cells.type));
  bool adjacent = true;
  for (std::size_t axis = counts.size(); axis-- > 0;) {
    adjacent &= section.strides == nullptr || counts[axis] == 1 || section.strides[axis] == bytes;
    if (counts[axis] < 0 || __builtin_mul_overflow(bytes, counts[axis], &bytes))
      fail(Errc::invalid, "the memory for {} cannot have an extent of {}", quote(key), counts[axis]);
  }
  size = bytes;
  if (adjacent || size == 0) return;

  for (std::size_t axis = 0; axis < counts.size(); ++axis) {
    if (counts[axis] == 1) continue;
    const std::int64_t stride = section.strides[axis];
    std::int64_t span = 0;
    if (!shape.empty() && !__builtin_mul_overflow(stride, counts[axis], &span) &&
        span == cells.strides.back()) {
      shape.back() *= counts[axis];
      cells.strides.back() = stride;
    } else {
      shape.push_back(counts[axis]);
      cells.strides.push_back(stride);
    }
  }
  check_dimensions(shape.size());
}

}  // namespace cairn::c
