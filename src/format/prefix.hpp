// Prefix compression of sorted keys: each is stored as how much it shares with the last, and the rest.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>

#include "format/fixed.hpp"

namespace cairn::format {

inline std::size_t shared_prefix(std::string_view a, std::string_view b) {
  const std::size_t most = std::min(a.size(), b.size());
  std::size_t shared = 0;
  for (; shared + 8 <= most; shared += 8) {
    const auto differing =
        load<std::uint64_t>(&bytes_of(a)[shared]) ^ load<std::uint64_t>(&bytes_of(b)[shared]);
    if (differing != 0) return shared + std::countr_zero(differing) / 8;
  }
  while (shared < most && a[shared] == b[shared]) ++shared;
  return shared;
}

/// Whether the first `shared` bytes of `last`, then `suffix`, make a higher key that shares no more.
inline bool rises(std::string_view last, std::size_t shared, std::string_view suffix) {
  if (shared > last.size() || suffix.empty()) return false;
  return shared == last.size() ||
         static_cast<unsigned char>(suffix[0]) > static_cast<unsigned char>(last[shared]);
}

inline bool repeats(std::string_view last, std::size_t shared, std::string_view suffix) {
  return shared == last.size() && suffix.empty();
}

/// Turns `key` into the next one.
inline void advance_key(std::string& key, std::size_t shared, std::string_view suffix) {
  if (key.size() != shared + suffix.size()) key.resize(shared + suffix.size());
  std::copy(suffix.begin(), suffix.end(), key.data() + shared);
}

}  // namespace cairn::format
