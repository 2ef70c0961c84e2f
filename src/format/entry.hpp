// The entries of a version's index. A key's first byte says what kind of entry it is.
#pragma once

#include <cairn/types.hpp>

#include "format/index.hpp"

namespace cairn::format {

/// So that an entry stays small however well its block compresses.
constexpr std::size_t extent_frames = 256;

/// A stretch of a block in consecutive frames of one segment.
struct Extent {
  SegmentRef segment;
  std::uint32_t offset = 0;           ///< Of the first frame, in the segment.
  std::uint32_t skip = 0;             ///< Raw bytes in each frame before the block's.
  std::uint32_t length = 0;           ///< Raw bytes of the block.
  std::uint32_t frame_bytes = 0;      ///< Of those, in each frame but the last. 0 if there is one frame.
  std::vector<std::uint32_t> frames;  ///< Stored lengths.

  /// How many of `size` bytes from `within` the extent lie in the same frame as the first.
  std::uint64_t in_one_frame(std::uint64_t within, std::uint64_t size) const {
    return frame_bytes == 0 ? size : std::min(size, frame_bytes - within % frame_bytes);
  }
  /// How many of its bytes the first frame has.
  std::uint32_t first_bytes() const { return frame_bytes == 0 ? length : frame_bytes; }
};

struct BlockEntry {
  std::uint32_t rank = 0;  ///< That of its segments, if it has any.
  std::uint64_t size = 0;
  Layout layout;
  std::optional<Extent> first;  ///< Empty for an empty block.
};

/// Holds a BlockEntry.
std::string block_key(std::string_view key);
/// The block's own key, if the entry is a block's.
std::optional<std::string_view> block_named_by(std::string_view index_key);
/// Holds the later Extent of a block that ends at byte `end`. These sort by `end`.
std::string extent_key(std::string_view key, std::uint64_t end);
std::uint64_t extent_end(std::string_view index_key);
/// Holds a SegmentRef. These sort by pack, then offset.
std::string segment_key(const SegmentId& id);
/// Holds the random ID of the process that wrote as that rank.
std::string writer_key(std::uint32_t rank);
/// Holds the SegmentRef of an earlier version's segment that this one refers to. These sort as IDs do.
std::string borrowed_key(const SegmentId& id);

/// A writer's order to leave out the base's entries that start with `prefix`. Its value is empty.
std::string prefix_erasure_key(std::string_view prefix);
/// A version inherits only its base's entries below this key.
constexpr std::string_view inherited_end = "s";
/// Where a range of keys may start, at or just before `index_key`, so that a block's extents stay together,
/// and a box's stay with it.
std::string range_bound(std::string_view index_key);

/// The lowest key above all that start with `prefix`, which starts with the byte of a kind.
std::string prefix_end(std::string prefix);

/// The extents must be such as the parsers accept.
std::string encode_block(const BlockEntry& entry);
/// The same in two steps, for many blocks of few layouts.
std::string encode_layout(const Layout& layout);
class BlockEncoder {
 public:
  /// The result is valid until the next call.
  std::string_view encode(std::string_view layout, std::uint32_t rank, std::uint64_t size,
                          const Extent* first);

 private:
  std::string room_;
};
std::string encode_extent(const Extent& extent);
/// These throw Corrupt unless every place that the entry names lies inside its segment.
BlockEntry parse_block(std::string_view value);
Extent parse_extent(std::string_view value);

/// What an entry that can be inherited adds to a version.
struct Contents {
  std::uint64_t blocks = 0;
  std::uint64_t bytes = 0;
  std::optional<FrameRef> frames;
};
Contents contents_of(std::string_view index_key, std::string_view value);

/// The segment, if the entry is of the segment table. Throws Corrupt.
std::optional<SegmentRef> segment_named_by(std::string_view index_key, std::string_view value);
/// The same for the table of borrowed segments.
std::optional<SegmentRef> borrowed_named_by(std::string_view index_key, std::string_view value);

using SegmentVisitor = std::function<void(const SegmentRef&)>;

/// Visits the segments of earlier versions that this one refers to, in order. A stretch has whole packs.
void visit_borrowed(const IndexReader& index, const SegmentVisitor& visit, Stretch stretch = {});
/// The same, for the packs from `first` to `last`.
void visit_borrowed(const IndexReader& index, const SegmentVisitor& visit, const PackId& first,
                    const PackId& last);
/// Visits the segments that hold the index's pages.
void visit_page_segments(const IndexReader& index, const SegmentVisitor& visit);
/// Visits every segment that the version's writers and index builders made, a pack's together and in order.
/// A stretch has whole packs, and the first has the index's.
void visit_segments(const IndexReader& index, const SegmentVisitor& visit, Stretch stretch = {});

}  // namespace cairn::format
