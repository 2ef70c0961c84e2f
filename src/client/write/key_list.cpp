#include "client/write/key_list.hpp"

#include <algorithm>

#include "base/text.hpp"
#include "client/segments/key_chunks.hpp"
#include "format/array/box_key.hpp"

namespace cairn::client {

std::size_t KeyList::add_block(std::string_view key, const Layout& layout, bool box) {
  const auto [known, fresh] =
      layout_numbers_.try_emplace({layout.type, layout.shape, layout.fields}, layouts_.size());
  if (fresh) layouts_.push_back(layout);
  blocks_.push_back({.key_offset = keys_.size(),
                     .key_length = static_cast<std::uint32_t>(key.size()),
                     .layout = known->second,
                     .box = box});
  keys_ += key;
  return blocks_.size() - 1;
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
  // An extent's frames lie end to end, and all but the last give it the same number of their first bytes.
  const auto continues = [&](const Stretch& last) {
    const std::uint32_t each = last.frames == 1 ? last.length : last.frame_bytes;
    return frames_[last.first_frame].segment == frames_[frame].segment &&
           last.first_frame + last.frames == frame && last.skip == 0 && skip == 0 &&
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

format::BlockEntry KeyList::entry_of(const Block& block, std::uint32_t rank) const {
  format::BlockEntry entry{rank, 0, layouts_[block.layout]};
  for (std::size_t i = 0; i < block.stretches; ++i) entry.size += stretches_[block.first_stretch + i].length;
  if (block.stretches > 0) entry.first = extent_of(stretches_[block.first_stretch]);
  return entry;
}

format::Extent KeyList::extent_of(const Stretch& stretch) const {
  const Frame& first = frames_[stretch.first_frame];
  format::Extent extent{segments_[first.segment], first.offset, stretch.skip, stretch.length,
                        stretch.frame_bytes};
  for (std::size_t i = 0; i < stretch.frames; ++i)
    extent.frames.push_back(frames_[stretch.first_frame + i].stored);
  return extent;
}

SortedKeys KeyList::sort(std::uint32_t rank, commit::PartyId party,
                         const std::optional<Erasures>& erasures) const {
  std::vector<const Block*> boxes;
  std::vector<const Block*> blocks;
  for (const Block& block : blocks_) (block.box ? boxes : blocks).push_back(&block);
  const auto key = [this](const Block* block) { return key_of(*block); };
  std::ranges::sort(boxes, {}, key);
  // Keys often come in order but for the last few, which is a slow case for a plain sort.
  const auto unordered = std::ranges::is_sorted_until(blocks, {}, key);
  std::ranges::sort(unordered, blocks.end(), {}, key);
  std::vector<const Block*> merged(blocks.size());
  std::ranges::merge(blocks.begin(), unordered, unordered, blocks.end(), merged.begin(), {}, key, key);
  blocks = std::move(merged);
  if (const auto twice = std::ranges::adjacent_find(blocks, {}, key); twice != blocks.end()) {
    fail(Errc::aborted, "rank {} put the key {} twice", rank, quote(key(*twice)));
  }
  if (const auto twice = std::ranges::adjacent_find(boxes, {}, key); twice != boxes.end()) {
    const format::ArrayKey box = format::parse_array_key(key(*twice)).value();
    fail(Errc::aborted, "rank {} put the box {} of the array {} twice, and boxes must not overlap", rank,
         describe(box.region), quote(box.array));
  }

  // The kinds of entry follow each other in the order of their first bytes.
  SortedKeys sorted;
  ChunkWriter chunks([&](protocol::KeyChunk chunk) { sorted.chunks.push_back(std::move(chunk)); });
  auto erasure = erasures ? erasures->begin() : Erasures::const_iterator();
  const auto add = [&](std::string_view index_key, std::string_view value) {
    for (; erasures && erasure != erasures->end() && *erasure <= index_key; ++erasure, ++sorted.entries)
      chunks.add(*erasure, {});
    chunks.add(index_key, value);
    ++sorted.entries;
  };
  const auto add_extents = [&](const Block& block, const auto& extent_key) {
    std::uint64_t end = 0;
    for (std::size_t i = 0; i < block.stretches; ++i) {
      const Stretch& stretch = stretches_[block.first_stretch + i];
      end += stretch.length;
      if (i > 0) add(extent_key(key_of(block), end), format::encode_extent(extent_of(stretch)));
    }
  };
  // On a base, erasures come first, since what is replaced may have been cut elsewhere.
  for (const Block* box : boxes) {
    if (erasures) add(key(box), {});
    add(key(box), format::encode_block(entry_of(*box, rank)));
    add_extents(*box, format::box_extent_key);
  }
  for (const Block* block : blocks)
    add(format::block_key(key(block)), format::encode_block(entry_of(*block, rank)));
  for (const Block* block : blocks) {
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
