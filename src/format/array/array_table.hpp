// Joins what the ranges of an index have of each array.
#pragma once

#include "format/array/tree_builder.hpp"

namespace cairn::format {

/// Boxes that no range could check against each other.
struct Suspects {
  std::string array;
  /// Encoded. Those below the first are to be checked among themselves, and against those below the others.
  std::string links;
};

/// Writes the table of arrays, from the parts of all ranges in key order, and returns what is left to check.
/// Throws Invalid if the parts of an array are not alike, or there are too many arrays.
std::vector<Suspects> write_array_table(std::span<const ArrayPart> parts, TxnId txn, const EntrySink& sink);

/// Throws Invalid if two of the boxes overlap.
void check_suspects(const IndexReader& index, const Suspects& suspects, TxnId txn);

}  // namespace cairn::format
