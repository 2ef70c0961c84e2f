#include "client/write/key_list.hpp"

#include <algorithm>

#include "base/text.hpp"
#include "client/segments/key_chunks.hpp"
#include "client/write/text_sort.hpp"
#include "format/array/box_key.hpp"
#include "format/prefix.hpp"

namespace cairn::client {

std::uint32_t KeyList::number_of(const Layout& layout) {
  const auto parts = std::tie(layout.type, layout.shape, layout.fields);
  auto known = layout_numbers_.find(parts);
  if (known == layout_numbers_.end()) {
    known = layout_numbers_.emplace(parts, layouts_.size()).first;
    layouts_.push_back(format::encode_layout(layout));
  }
  return known->second;
}

void KeyList::add(const Block& block) {
  static_assert(format::index_key_bytes <= UINT16_MAX);
  auto& [all, ordered, last] = arrivals_[block.box];
  if (all++ == ordered && std::exchange(last, key_of(block)) < key_of(block)) ++ordered;
  blocks_.push_back(block);
}

std::size_t KeyList::add_block(std::string_view key, const Layout& layout, bool box) {
  add({.key = keys_.emplace_back(key).data(),
       .layout = number_of(layout),
       .box = box,
       .key_length = static_cast<std::uint16_t>(key.size())});
  return blocks_.size() - 1;
}

void KeyList::add_sharers(const Sharers& sharers, std::size_t frame) {
  std::vector<std::uint32_t> layouts(sharers.layouts.size());
  std::ranges::transform(sharers.layouts, layouts.begin(), std::bind_front(&KeyList::number_of, this));
  const char* key = keys_.emplace_back(sharers.keys).data();
  for (std::uint32_t skip = 0; const auto& [key_bytes, layout, bytes, box] : sharers.blocks) {
    add({key, static_cast<std::uint32_t>(frame), bytes > 0 ? skip : 0, layouts[layout], box,
         static_cast<std::uint16_t>(key_bytes), bytes});
    key += key_bytes;
    skip += bytes;
  }
}

KeyList::Keys KeyList::all() const {
  Keys found;
  for (const Block* block : in_order(false)) found.emplace_hint(found.end(), key_of(*block));
  return found;
}

KeyList::Keys KeyList::among(const Keys& wanted) const {
  Keys found;
  for (const Block& block : blocks_) {
    if (!block.box && wanted.contains(key_of(block))) found.emplace(key_of(block));
  }
  return found;
}

std::size_t KeyList::add_frame(std::uint32_t offset, std::uint32_t stored) {
  frames_.push_back({static_cast<std::uint32_t>(segments_.size()), offset, stored});
  return frames_.size() - 1;
}

bool KeyList::move_segments(const std::map<format::SegmentId, format::Placement>& moved) {
  bool news = false;
  for (format::SegmentRef& segment : segments_) {
    if (const auto found = moved.find(segment.id); found != moved.end())
      news |= std::exchange(segment.placement, found->second) != found->second;
  }
  return news;
}

void KeyList::extend(std::size_t number, std::size_t frame, std::uint32_t skip, std::uint32_t length) {
  // An extent's frames lie end to end, and all but the last give it as many bytes from the same place.
  // An earlier release, which skips in the first frame only, must find that such an extent makes no sense.
  const auto continues = [&](const Stretch& last) {
    const std::uint32_t each = last.frames == 1 ? last.length : last.frame_bytes;
    return frames_[last.first_frame].segment == frames_[frame].segment &&
           last.first_frame + last.frames == frame && last.skip == skip && (skip == 0 || skip >= each) &&
           last.length == last.frames * each && length <= each && last.frames < format::extent_frames &&
           last.length + length <= format::extent_frames * limits::frame_bytes;
  };
  Block& block = blocks_[number];
  if (block.count == 0) {
    block.first = stretches_.size();
  } else if (Stretch& last = stretches_.back(); continues(last)) {
    if (last.frames++ == 1) last.frame_bytes = last.length;
    last.length += length;
    return;
  }
  stretches_.push_back({frame, 1, skip, length, 0});
  ++block.count;
}

KeyList::Stretch KeyList::stretch_of(const Block& block, std::size_t number) const {
  if (block.shared_bytes == 0) return stretches_[block.first + number];
  return {block.first, 1, block.count, block.shared_bytes, 0};
}

void KeyList::describe_stretch(const Stretch& stretch, format::Extent& extent) const {
  const Frame& first = frames_[stretch.first_frame];
  extent = {segments_[first.segment], first.offset,        stretch.skip,
            stretch.length,           stretch.frame_bytes, std::move(extent.frames)};
  extent.frames.resize(stretch.frames);
  for (std::size_t i = 0; i < stretch.frames; ++i) extent.frames[i] = frames_[stretch.first_frame + i].stored;
}

std::vector<const KeyList::Block*> KeyList::in_order(bool boxes) const {
  std::vector<const Block*> blocks;
  if (arrivals_[boxes].all == 0) return blocks;
  blocks.reserve(arrivals_[boxes].all);
  for (const Block& block : blocks_) {
    if (block.box == boxes) blocks.push_back(&block);
  }
  const auto key = [](const Block* block) { return key_of(*block); };
  // Keys often come in order but for the last few.
  auto unordered = blocks.begin() + static_cast<std::ptrdiff_t>(arrivals_[boxes].ordered);
  if (unordered - blocks.begin() < blocks.end() - unordered) unordered = blocks.begin();
  sort_by_text(std::span(unordered, blocks.end()), key);
  std::ranges::inplace_merge(blocks, unordered, {}, key);
  return blocks;
}

SortedKeys KeyList::sort(std::uint32_t rank, commit::PartyId party,
                         const std::optional<Erasures>& erasures) const {
  const std::vector<const Block*> boxes = in_order(true);
  const std::vector<const Block*> blocks = in_order(false);
  const auto key = [](const Block* block) { return key_of(*block); };
  if (const auto twice = std::ranges::adjacent_find(boxes, {}, key); twice != boxes.end()) {
    const format::ArrayKey box = format::parse_array_key(key(*twice)).value();
    fail(Errc::aborted, "rank {} put the box {} of the array {} twice, and boxes must not overlap", rank,
         describe(box.region), quote(box.array));
  }

  // The kinds of entry follow each other in the order of their first bytes.
  SortedKeys sorted;
  ChunkWriter chunks([&](protocol::KeyChunk chunk) { sorted.chunks.push_back(std::move(chunk)); });
  auto erasure = erasures ? erasures->begin() : Erasures::const_iterator();
  const auto add = [&](std::string_view index_key, std::string_view entry) {
    for (; erasures && erasure != erasures->end() && *erasure <= index_key; ++erasure, ++sorted.entries)
      chunks.add(*erasure, {});
    chunks.add(index_key, entry);
    ++sorted.entries;
  };
  format::Extent extent;
  format::BlockEncoder values;
  const Block* described = nullptr;  // By the extent.
  const auto value_of = [&](const Block& block) {
    std::uint64_t size = 0;
    for (std::size_t i = 0; i < block.stretches(); ++i) size += stretch_of(block, i).length;
    if (block.shared_bytes > 0 && described != nullptr && described->first == block.first) {
      extent.skip = block.count;
      extent.length = block.shared_bytes;
    } else if (size > 0) {
      describe_stretch(stretch_of(block, 0), extent);
      described = block.shared_bytes > 0 ? &block : nullptr;
    }
    return values.encode(layouts_[block.layout], rank, size, size > 0 ? &extent : nullptr);
  };
  const auto add_extents = [&](const Block& block, const auto& extent_key) {
    format::Extent later;
    std::uint64_t end = 0;
    for (std::size_t i = 0; i < block.stretches(); ++i) {
      const Stretch stretch = stretch_of(block, i);
      end += stretch.length;
      if (i == 0) continue;
      describe_stretch(stretch, later);
      add(extent_key(key_of(block), end), format::encode_extent(later));
    }
  };
  // On a base, erasures come first, since what is replaced may have been cut elsewhere.
  for (const Block* box : boxes) {
    if (erasures) add(key(box), {});
    add(key(box), value_of(*box));
    add_extents(*box, format::box_extent_key);
  }
  std::string block_key = format::block_key({});
  const std::size_t kind_bytes = block_key.size();
  std::vector<const Block*> with_extents;
  for (std::size_t i = 0; i < blocks.size(); ++i) {
    // Blocks that were put in another order lie all over the memory.
    constexpr std::size_t ahead = 8;
    if (i + 2 * ahead < blocks.size()) {
      __builtin_prefetch(blocks[i + 2 * ahead]);
      __builtin_prefetch(blocks[i + ahead]->key);
    }
    const Block* block = blocks[i];
    if (i > 0 && key(block) == key(blocks[i - 1]))
      fail(Errc::aborted, "rank {} put the key {} twice", rank, quote(key(block)));
    format::advance_key(block_key, kind_bytes, key(block));
    add(block_key, value_of(*block));
    if (erasures || block->stretches() > 1) with_extents.push_back(block);
  }
  for (const Block* block : with_extents) {
    if (erasures) add(format::extent_key(key(block), 0), {});
    add_extents(*block, format::extent_key);
  }
  for (const format::SegmentRef& segment : segments_)
    add(format::segment_key(segment.id), serial::encode(segment));
  add(format::writer_key(rank), serial::encode(party));
  chunks.finish();
  sorted.bytes = chunks.raw_bytes();
  return sorted;
}

}  // namespace cairn::client
