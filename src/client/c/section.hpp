// A block whose elements may be spread over the caller's memory.
#pragma once

#include <cairn/cairn.h>
#include <cairn/array.hpp>

#include <string_view>

namespace cairn::c {

/// A cairn_section in as few dimensions as possible, which is none if it is dense.
struct Section {
  /// Throws Invalid unless the section makes sense.
  Section(const cairn_section& section, std::string_view key);

  bool dense() const { return shape.empty(); }

  std::size_t size = 0;  ///< In bytes.
  Point shape;
  Target cells;
};

}  // namespace cairn::c
