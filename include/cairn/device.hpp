// Memory that the processor cannot reach by itself, such as a GPU's. See docs/guides/devices.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>

namespace cairn {

enum class Direction : std::uint8_t { to_host, to_device };

/// Copies between a device's memory and the library's, as cudaMemcpy does, or throws. It must come after the
/// device's earlier work on that memory, and be complete on return. Only the thread that is in a put or a
/// read calls it, and never after that has returned.
///
/// A put also asks it for bytes between the cells, such as ghost cells. A read writes only the cells.
using DeviceCopy = std::function<void(void* to, const void* from, std::size_t size, Direction direction)>;

}  // namespace cairn
