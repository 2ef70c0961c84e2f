#pragma once

#include <algorithm>
#include <numeric>

#include "format/entry.hpp"

namespace cairn::client {

/// The index's pages for so many keys are asked for at once.
constexpr std::size_t many_keys = 8;

template <class KeyOf>
std::vector<std::size_t> in_key_order(std::size_t count, const KeyOf& key_of) {
  std::vector<std::size_t> sorted(count);
  std::iota(sorted.begin(), sorted.end(), 0);
  if (!std::ranges::is_sorted(sorted, {}, key_of)) std::ranges::sort(sorted, {}, key_of);
  return sorted;
}

/// Visits numbers that are in the order of their blocks' keys. Each page of the index is then needed
/// once, however few of them the cache holds.
template <class KeyOf, class Visit>
void visit_in_key_order(const format::IndexReader& index, std::span<const std::size_t> sorted,
                        const KeyOf& key_of, const Visit& visit) {
  const std::size_t count = sorted.size();
  const auto key_at = [&](std::size_t i) { return format::block_key(key_of(sorted[i])); };
  for (std::size_t i = 0, hinted = count < many_keys ? count : 0; i < count; ++i) {
    if (i == hinted) hinted = index.expect_keys(key_at, i, count);
    visit(sorted[i]);
  }
}

}  // namespace cairn::client
