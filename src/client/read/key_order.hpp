#pragma once

#include <algorithm>
#include <numeric>

#include "format/entry.hpp"

namespace cairn::client {

/// The index's pages for so many keys are asked for at once.
constexpr std::size_t many_keys = 8;

/// Visits the numbers below `count` in the order of their blocks' keys. Each page of the index is then needed
/// once, however few of them the cache holds.
template <class KeyOf, class Visit>
void visit_in_key_order(const format::IndexReader& index, std::size_t count, const KeyOf& key_of,
                        const Visit& visit) {
  if (count == 1) return visit(0);
  std::vector<std::size_t> sorted(count);
  std::iota(sorted.begin(), sorted.end(), 0);
  if (!std::ranges::is_sorted(sorted, {}, key_of)) std::ranges::sort(sorted, {}, key_of);
  const auto key_at = [&](std::size_t i) { return format::block_key(key_of(sorted[i])); };
  for (std::size_t i = 0, hinted = count < many_keys ? count : 0; i < count; ++i) {
    if (i == hinted) hinted = index.expect_keys(key_at, i, count);
    visit(sorted[i]);
  }
}

}  // namespace cairn::client
