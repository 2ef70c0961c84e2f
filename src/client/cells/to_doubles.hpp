#pragma once

#include <cairn/types.hpp>

#include <span>

namespace cairn::client {

/// Converts as many cells as `out` has places, and of complex ones the real parts. It never trips the host's
/// traps.
void to_doubles(Type type, const void* cells, std::span<double> out);

}  // namespace cairn::client
