// The limit that `ulimit -v` sets. Small allocations cannot be done without, so large ones leave them room.
#pragma once

#include <cstddef>
#include <optional>

namespace cairn {

/// How many more bytes the process may map. Empty if there is no limit.
std::optional<std::size_t> address_space_left();

/// Whether the process can map this much, and still have a margin.
bool address_space_has(std::size_t bytes);

}  // namespace cairn
