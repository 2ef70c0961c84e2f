// Finds two boxes of an array that share a cell, by walking two parts of its tree together. Only nodes whose
// bounds meet are loaded, and only those on the two paths are held.
#pragma once

#include "format/array/box_tree.hpp"

namespace cairn::format {

/// Nodes up to this height are checked while they are built, unless they are in the table of arrays.
constexpr std::uint8_t checked_height = 2;

/// Such as "rank 3's box [0:8]". The box is the base's unless its cells were written by `txn`.
std::string describe(const StoredBox& box, TxnId txn);

[[noreturn]] void fail_overlap(std::string_view array, const StoredBox& one, const StoredBox& other,
                               TxnId txn);

/// Each check throws Invalid, naming the ranks and boxes.
class OverlapCheck {
 public:
  using Load = std::function<std::shared_ptr<const BoxNode>(const BoxLink&)>;

  OverlapCheck(std::string array, TxnId txn, Load load)
      : array_(std::move(array)), txn_(txn), load_(std::move(load)) {}

  /// Checks the node's boxes against each other, or those below each link against those below the others.
  void among(const BoxNode& node) const;
  /// Checks the boxes below one link against those below the other.
  void between(const BoxLink& one, const BoxLink& other) const;
  /// Checks what was not checked when a range built that node.
  void within(const BoxLink& link) const;

 private:
  void apart(const StoredBox& one, const StoredBox& other) const;

  std::string array_;
  TxnId txn_;
  Load load_;
};

}  // namespace cairn::format
