#pragma once

#include <cstdint>

namespace cairn {

/// Who goes first at a disk or a link. The last is slowed, but never starved.
enum class Priority : std::uint8_t {
  small_read,  ///< Cells and index pages.
  checkpoint,  ///< Checkpoint writes and restarts.
  background,  ///< Drain, repair and scrub.
};

}  // namespace cairn
