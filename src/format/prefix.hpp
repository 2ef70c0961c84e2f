// Prefix compression of sorted keys: each is stored as how much it shares with the last, and the rest.
#pragma once

#include <algorithm>
#include <cstring>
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

inline std::size_t shared_suffix(std::string_view a, std::string_view b) {
  const std::size_t most = std::min(a.size(), b.size());
  std::size_t shared = 0;
  for (; shared + 8 <= most; shared += 8) {
    const auto differing = load<std::uint64_t>(&bytes_of(a)[a.size() - shared - 8]) ^
                           load<std::uint64_t>(&bytes_of(b)[b.size() - shared - 8]);
    if (differing != 0) return shared + std::countl_zero(differing) / 8;
  }
  while (shared < most && a[a.size() - shared - 1] == b[b.size() - shared - 1]) ++shared;
  return shared;
}

/// Returns the copy's end. For a few bytes, the call of memcpy would cost more than its work.
inline char* copy_short(std::string_view from, char* to) {
  const auto both_ends = [&](std::size_t each) {
    std::memcpy(to, from.data(), each);
    std::memcpy(to + from.size() - each, from.data() + from.size() - each, each);
  };
  if (from.size() > 32) {
    std::memcpy(to, from.data(), from.size());
  } else if (from.size() >= 8) {
    from.size() >= 16 ? both_ends(16) : both_ends(8);
  } else if (from.size() >= 2) {
    from.size() >= 4 ? both_ends(4) : both_ends(2);
  } else if (!from.empty()) {
    *to = from.front();
  }
  return to + from.size();
}

/// Text that is written at its end, a few bytes at a time.
class GrowingText {
 public:
  std::size_t size() const { return size_; }
  operator std::string_view() const { return {room_.data(), size_}; }
  /// Keeps its first `kept` bytes, and returns the place for at most `most` more, which `end_at` must end.
  char* write_from(std::size_t kept, std::size_t most) {
    if (room_.size() < kept + most) room_.resize(std::max(2 * room_.size(), kept + most));
    return room_.data() + kept;
  }
  void end_at(const char* end) { size_ = end - room_.data(); }
  void replace_from(std::size_t kept, std::string_view rest) {
    end_at(copy_short(rest, write_from(kept, rest.size())));
  }
  void clear() { size_ = 0; }

 private:
  std::string room_;
  std::size_t size_ = 0;
};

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
  copy_short(suffix, key.data() + shared);
}

}  // namespace cairn::format
