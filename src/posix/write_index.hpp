#pragma once

#include <map>

#include "client/tree/written.hpp"

namespace cairn::posix {

/// Finds the writes that touch a range, in a list that only files::fold or push_back changes.
class WriteIndex {
 public:
  /// Adds them to `found`, but may leave out one that a later one replaces exactly.
  void find(const std::vector<files::Write>& writes, files::Range range,
            std::vector<const files::Write*>& found);

 private:
  /// The start and end of an extent, and for one with gaps or that may yet be folded, 1 more than its index.
  using Place = std::tuple<std::uint64_t, std::uint64_t, std::size_t>;

  void add(const std::vector<files::Write>& writes, std::size_t index);

  /// By the bits in the distance from start to end, which bounds how far before a range they can start.
  std::map<int, std::map<Place, std::size_t>> by_width_;
  std::size_t count_ = 0;
  files::Extent last_;  ///< Of the last that is counted.
};

}  // namespace cairn::posix
