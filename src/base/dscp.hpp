#pragma once

#include <cstdint>

namespace cairn {

/// The code points of the packets that should pass a checkpoint's, which have 0. A node also tells by them
/// which threads a connection is for.
struct Dscp {
  static constexpr std::uint8_t highest = 63;

  std::uint8_t express = 4;  ///< Cells, index pages and reports.
  std::uint8_t control = 5;  ///< What keeps a coordinator in office.

  bool operator==(const Dscp&) const = default;
};

}  // namespace cairn
