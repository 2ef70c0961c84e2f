// The index entries of arrays. A box's key holds its place, such that boxes which are near each other mostly
// sort near each other. Its later extents, and at times a node of the array's tree, follow it.
#pragma once

#include "format/array/region.hpp"

namespace cairn::format {

/// Starts the key of every box, extent and node that a range of the index has for the array.
std::string array_prefix(std::string_view array);
/// The rest of a box's key. No code starts with another. The region is not empty.
std::string box_code(const Region& region);
/// Holds a BlockEntry, whose layout is box_layout's.
inline std::string box_key(std::string_view array, const Region& region) {
  return array_prefix(array) + box_code(region);
}
/// Holds the later Extent of a box that ends at byte `end`. These sort by `end`.
std::string box_extent_key(std::string_view box_key, std::uint64_t end);
/// Holds a node, and sorts after the box's extents.
std::string node_key(std::string_view box_key, std::uint8_t number);
/// Starts the keys of the table of arrays, for those whose names start with `name`.
std::string table_prefix(std::string_view name);

enum class Role : std::uint8_t { box, extent, node };

struct ArrayKey {
  std::string_view array;
  std::string_view box_key;  ///< The start of the key.
  Region region;
  Role role = Role::box;
};

/// Empty if the entry is of another kind, as the table's are. Throws Corrupt.
std::optional<ArrayKey> parse_array_key(std::string_view index_key);

/// The shape lists the counts from the slowest dimension to the fastest. In Fortran order, a 1 follows.
Layout box_layout(const Region& region, Type type, Order order);
/// Throws Corrupt unless the layout is one of that region.
Order order_in(const Layout& layout, const Region& region);

}  // namespace cairn::format
