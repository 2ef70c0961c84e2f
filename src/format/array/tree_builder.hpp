// Builds the arrays' trees in one range of an index, as its entries pass by.
#pragma once

#include <map>

#include "format/array/overlap.hpp"

namespace cairn::format {

using EntrySink = std::function<void(std::string_view key, std::string_view value)>;

/// What one range has of one array.
struct ArrayPart {
  std::string array;
  std::string root;         ///< One encoded link.
  std::string first_value;  ///< The entry of its first box, which stands for the others in type.
  std::string first_code;
  bool has_c_order = false;  ///< Boxes that are a single row count for neither.
  bool has_fortran_order = false;
};

/// Throws Invalid, naming the ranks and boxes, unless the two agree in type and dimensions.
void check_alike(std::string_view array, const StoredBox& one, const StoredBox& other, TxnId txn);
/// Throws Invalid if a version cannot have that many arrays, with that many bytes in their names.
void check_array_count(std::size_t arrays, std::size_t name_bytes);

/// Holds the boxes below one node of checked_height at most, about 32,000.
class TreeBuilder {
 public:
  /// The range must not start or end between a box and its extents.
  TreeBuilder(TxnId txn, EntrySink sink) : txn_(txn), sink_(std::move(sink)) {}

  /// Takes entries of all kinds in key order, and passes them on with new nodes in place of any old ones.
  /// Throws Invalid if it finds boxes that overlap or are not alike.
  void add(std::string_view key, std::string_view value);
  std::vector<ArrayPart> finish();

 private:
  /// Boxes or links that have no node yet. A seam is how many bits of its key an item shares with the box
  /// before it: the fewer, the better a place for one node to end and the next to start.
  struct Level {
    BoxNode items;
    std::vector<std::size_t> seams;
  };

  void add_box(const ArrayKey& key, std::string_view value);
  /// Makes nodes of the levels that are over their size.
  void settle();
  /// Makes a node of that level's first items.
  void close(std::size_t height, std::size_t items);
  void end_array();

  const TxnId txn_;
  const EntrySink sink_;
  std::vector<ArrayPart> parts_;
  std::size_t name_bytes_ = 0;

  // Of the array in hand, which is that of the last part. There is none while levels_ is empty.
  std::vector<Level> levels_;
  std::map<std::pair<std::uint8_t, std::string>, std::shared_ptr<const BoxNode>> held_;
  StoredBox first_;
  Type type_ = Type::bytes;
  std::string last_box_key_;
  std::uint8_t nodes_after_box_ = 0;
  std::size_t extents_in_leaf_ = 0;
};

}  // namespace cairn::format
