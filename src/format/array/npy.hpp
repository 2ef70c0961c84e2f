// NumPy's file of one array: a header, and then the cells.
#pragma once

#include <cairn/array.hpp>

namespace cairn::format {

/// A multiple of 64, and enough for any shape.
constexpr std::size_t npy_header_bytes = 256;

std::string npy_header(Type type, const Point& shape, Order order = Order::c);

}  // namespace cairn::format
