// An index whose pages are kept in memory, for tests and fuzzers.
#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/result.hpp"
#include "format/index.hpp"

namespace cairn::format {

using Entries = std::vector<std::pair<std::string, std::string>>;

/// Entries with equal keys keep their order.
inline Entries sorted(const Entries& entries) {
  const std::multimap ordered(entries.begin(), entries.end());
  return {ordered.begin(), ordered.end()};
}

inline Entries drain(Cursor& cursor) {
  Entries entries;
  while (cursor.next()) entries.emplace_back(cursor.key(), cursor.value());
  return entries;
}

struct MemoryPages {
  /// Page N lies in pack N.
  static FrameRef place_of(std::size_t number) {
    return {{{{.number = static_cast<std::uint32_t>(number)}}, 1, {0, 7}}, 0, 1};
  }

  PageSink sink() {
    return [this](ByteView page) {
      require(page.size() <= limits::frame_bytes, "a page fits a frame");
      pages.emplace_back(text_of(page));
      return place_of(pages.size() - 1);
    };
  }

  PageSource source() {
    return [this](const FrameRef& place) {
      require(place.valid(), "only valid places are fetched");
      ++reads;
      const std::size_t number = place.segment.id.pack.number;
      if (number >= pages.size()) fail(Errc::corrupt, "there is no page {}", number);
      parsed.resize(pages.size());
      if (!parsed[number]) parsed[number] = parse_page(bytes_of(pages[number]));
      return parsed[number];
    };
  }

  std::vector<std::string> pages;
  std::vector<std::shared_ptr<const Page>> parsed;
  std::size_t reads = 0;
};

}  // namespace cairn::format
