// The arrays' part of an index, built in memory by the steps that the nodes take.
#pragma once

#include <algorithm>

#include "format/array/array_table.hpp"
#include "format/entry.hpp"
#include "memory_index.hpp"

namespace cairn::format {

constexpr auto array_txn = static_cast<TxnId>(7);

inline Entries::value_type box_entry(std::string_view array, const Region& region, std::uint32_t rank = 0,
                                     Type type = Type::u8, Order order = Order::c) {
  Extent first{MemoryPages::place_of(0).segment, 0, 0, 1, 0, {1}};
  first.segment.id.pack = {array_txn, rank};
  const std::uint64_t size = bytes_in(region, size_of(type)).value_or(1);
  return {box_key(array, region), encode_block({rank, size, box_layout(region, type, order), first})};
}

/// Throws Invalid as a version would abort.
struct ArrayIndex {
  ArrayIndex(Entries entries, std::size_t ranges) {
    if (!std::ranges::is_sorted(entries)) std::ranges::sort(entries);
    IndexBuilder builder(memory.sink());
    const EntrySink sink = std::bind_front(&IndexBuilder::add, &builder);
    std::vector<ArrayPart> parts;
    for (std::size_t range = 1, next = 0; range <= ranges; ++range) {
      TreeBuilder trees(array_txn, sink);
      const std::string end =
          range < ranges ? range_bound(entries[range * entries.size() / ranges].first) : "z";
      for (; next < entries.size() && entries[next].first < end; ++next)
        trees.add(entries[next].first, entries[next].second);
      std::ranges::move(trees.finish(), std::back_inserter(parts));
    }
    suspects = write_array_table(parts, array_txn, sink);
    root = join_index(builder.finish(), memory.sink());
    reader.emplace(root, memory.source());
  }

  void check() const {
    for (const Suspects& some : suspects) check_suspects(*reader, some, array_txn);
  }

  std::vector<Region> search(std::string_view array, const Region& region) const {
    std::vector<Region> found;
    BoxTree(*reader, array, 0)
        .search(find_array(*reader, array).value().root, {&region, 1},
                [&](const StoredBox& box, auto) { found.push_back(box.region); });
    return found;
  }

  MemoryPages memory;
  std::vector<Suspects> suspects;
  FrameRef root;
  std::optional<IndexReader> reader;
};

}  // namespace cairn::format
