#include "client/write/key_list.hpp"

#include <algorithm>

#include "base/text.hpp"
#include "client/segments/key_chunks.hpp"
#include "client/write/text_sort.hpp"
#include "format/array/box_key.hpp"
#include "format/prefix.hpp"

namespace cairn::client {

std::size_t KeyList::add_block(std::string_view key, const Layout& layout, bool box) {
  const auto parts = std::tie(layout.type, layout.shape, layout.fields);
  auto known = layout_numbers_.find(parts);
  if (known == layout_numbers_.end()) {
    known = layout_numbers_.emplace(parts, layouts_.size()).first;
    layouts_.push_back(format::encode_layout(layout));
  }
  blocks_.push_back({.key_offset = keys_.size(),
                     .key_length = static_cast<std::uint32_t>(key.size()),
                     .layout = known->second,
                     .box = box});
  keys_ += key;
  return blocks_.size() - 1;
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
  if (block.stretches == 0) {
    block.first_stretch = stretches_.size();
  } else if (Stretch& last = stretches_.back(); continues(last)) {
    if (last.frames++ == 1) last.frame_bytes = last.length;
    last.length += length;
    return;
  }
  stretches_.push_back({frame, 1, skip, length, 0});
  ++block.stretches;
}

std::string_view KeyList::key_of(const Block& block) const {
  return std::string_view(keys_).substr(block.key_offset, block.key_length);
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
  for (const Block& block : blocks_) {
    if (block.box == boxes) blocks.push_back(&block);
  }
  const auto key = [this](const Block* block) { return key_of(*block); };
  // Keys often come in order but for the last few.
  auto unordered = std::ranges::is_sorted_until(blocks, {}, key);
  if (unordered - blocks.begin() < blocks.end() - unordered) unordered = blocks.begin();
  sort_by_text(std::span(unordered, blocks.end()), key);
  std::ranges::inplace_merge(blocks, unordered, {}, key);
  return blocks;
}

SortedKeys KeyList::sort(std::uint32_t rank, commit::PartyId party,
                         const std::optional<Erasures>& erasures) const {
  const std::vector<const Block*> boxes = in_order(true);
  const std::vector<const Block*> blocks = in_order(false);
  const auto key = [this](const Block* block) { return key_of(*block); };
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
  std::string value;
  const auto value_of = [&](const Block& block) -> std::string_view {
    std::uint64_t size = 0;
    for (std::size_t i = 0; i < block.stretches; ++i) size += stretches_[block.first_stretch + i].length;
    if (block.stretches > 0) describe_stretch(stretches_[block.first_stretch], extent);
    value = layouts_[block.layout];
    format::finish_block(value, rank, size, block.stretches > 0 ? &extent : nullptr);
    return value;
  };
  const auto add_extents = [&](const Block& block, const auto& extent_key) {
    std::uint64_t end = 0;
    for (std::size_t i = 0; i < block.stretches; ++i) {
      const Stretch& stretch = stretches_[block.first_stretch + i];
      end += stretch.length;
      if (i == 0) continue;
      describe_stretch(stretch, extent);
      add(extent_key(key_of(block), end), format::encode_extent(extent));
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
      const Block& soon = *blocks[i + ahead];
      __builtin_prefetch(&keys_[soon.key_offset]);
      if (soon.stretches > 0) __builtin_prefetch(&stretches_[soon.first_stretch]);
    }
    const Block* block = blocks[i];
    if (i > 0 && key(block) == key(blocks[i - 1]))
      fail(Errc::aborted, "rank {} put the key {} twice", rank, quote(key(block)));
    format::advance_key(block_key, kind_bytes, key(block));
    add(block_key, value_of(*block));
    if (erasures || block->stretches > 1) with_extents.push_back(block);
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
