// Cells, regions and values as users type and see them.
#pragma once

#include <cairn/array.hpp>

#include "cli/common/json.hpp"

namespace cairn::cli {

/// From text such as "3,-1,7". Throws Invalid.
Point parse_cell(std::string_view text);
/// From text such as "0:64,5,:". An end is not included, and one that is left out is that of `bounds`.
Box parse_region(std::string_view text, const Box& bounds);
/// As parse_region takes it.
std::string format_region(const Box& region);

/// The shortest text that reads back as the same number.
std::string format_value(Type type, const std::byte* cell);
/// Throws Invalid unless the text is a number of that type.
void parse_value(std::string_view text, Type type, std::byte* cell);

Json json_of(const Box& box);
/// A name that is not UTF-8 is also given exactly, as `array_hex`.
Json json_of(const ArrayInfo& array);

}  // namespace cairn::cli
