#pragma once

#include <cstdint>

namespace cairn {

/// Who goes first at a disk or a link. Background work is slowed, but never starved.
enum class Priority : std::uint8_t {
  small_read,  ///< Cells and index pages.
  checkpoint,  ///< Checkpoint writes and restarts.
  background,  ///< Drain, repair and scrub.
  overdue,     ///< A drain whose room the next version will wait for. It is a checkpoint's equal.
};
constexpr Priority last_priority = Priority::overdue;

}  // namespace cairn
