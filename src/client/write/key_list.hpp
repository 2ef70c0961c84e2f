// Where one rank's blocks went, kept compactly until it can be sorted into index entries.
#pragma once

#include <deque>
#include <set>

#include "client/cluster/protocol.hpp"
#include "client/write/small_blocks.hpp"
#include "format/entry.hpp"

namespace cairn::client {

struct SortedKeys {
  std::vector<protocol::KeyChunk> chunks;
  std::uint64_t entries = 0;
  std::uint64_t bytes = 0;  ///< Before compression.

  /// Few keys come in the receipt, and need no message of their own.
  void note_in(commit::Receipt& receipt) const {
    const bool few = chunks.size() == 1 && chunks.front().run.size() <= commit::Receipt::most_key_bytes;
    receipt.index_entries = entries;
    receipt.keys = few ? chunks.front().run : "";
    receipt.raw_key_bytes = bytes;
  }
};

/// The index keys that a rank leaves out of the base (see format::Overlay).
using Erasures = std::set<std::string, std::less<>>;

class KeyList {
 public:
  /// Blocks, frames and segments are numbered from 0, each in the order added. A box of an array is a block
  /// whose key is a format::box_key.
  std::size_t add_block(std::string_view key, const Layout& layout, bool box = false);
  /// Blocks that fill that frame. If all are empty, there need be none.
  void add_sharers(const Sharers& sharers, std::size_t frame);
  /// The frame lies in the segment that will be added next.
  std::size_t add_frame(std::uint32_t offset, std::uint32_t stored);
  void add_segment(const format::SegmentRef& segment) { segments_.push_back(segment); }
  /// Returns whether any of that was news.
  bool move_segments(const std::map<format::SegmentId, format::Placement>& moved);
  /// The block goes on with `length` raw bytes of the frame, from `skip`. A block of several frames fills
  /// each but its last alike, and no other block is extended meanwhile.
  void extend(std::size_t block, std::size_t frame, std::uint32_t skip, std::uint32_t length);

  std::size_t blocks() const { return blocks_.size(); }
  using Keys = std::set<std::string, std::less<>>;
  /// Those of the blocks, and not of the boxes.
  Keys all() const;
  /// Those of `wanted` that a block has.
  Keys among(const Keys& wanted) const;
  /// Throws Aborted if a key was put twice. `erasures` is empty for a version with no base.
  SortedKeys sort(std::uint32_t rank, commit::PartyId party,
                  const std::optional<Erasures>& erasures = {}) const;

 private:
  struct Block {
    const char* key = nullptr;
    std::uint32_t first = 0;  ///< Its first stretch, or the frame that it shares.
    std::uint32_t count = 0;  ///< Of its stretches, or of the bytes before it in that frame.
    std::uint32_t layout : 31 = 0;
    std::uint32_t box : 1 = 0;
    std::uint16_t key_length = 0;
    std::uint16_t shared_bytes = 0;  ///< 0 unless it shares a frame.

    std::uint32_t stretches() const { return shared_bytes > 0 ? 1 : count; }
  };
  struct Frame {
    std::uint32_t segment, offset, stored;
  };
  struct Stretch {
    std::size_t first_frame;
    std::uint32_t frames, skip, length, frame_bytes;
  };

  /// Of the blocks, or of the boxes: how many have come, and how many of the first in the order of their
  /// keys.
  struct Arrivals {
    std::size_t all = 0, ordered = 0;
    std::string_view last;
  };

  static std::string_view key_of(const Block& block) { return {block.key, block.key_length}; }
  std::uint32_t number_of(const Layout& layout);
  void add(const Block& block);
  Stretch stretch_of(const Block& block, std::size_t number) const;
  std::vector<const Block*> in_order(bool boxes) const;
  /// It reuses the extent's memory.
  void describe_stretch(const Stretch& stretch, format::Extent& extent) const;

  std::deque<std::string> keys_;
  std::array<Arrivals, 2> arrivals_;
  std::vector<std::string> layouts_;  ///< Encoded.
  std::map<std::tuple<Type, std::vector<std::uint64_t>, std::string>, std::uint32_t, std::less<>>
      layout_numbers_;
  std::deque<Block> blocks_;
  std::deque<Stretch> stretches_;
  std::deque<Frame> frames_;
  std::vector<format::SegmentRef> segments_;
};

}  // namespace cairn::client
