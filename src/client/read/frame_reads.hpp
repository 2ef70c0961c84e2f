// Turns reads of blocks into few, large reads of segments, and keeps several under way.
#pragma once

#include "base/parallel_for.hpp"
#include "client/cells/cell_map.hpp"
#include "client/context/host_turn.hpp"
#include "client/segments/page_cache.hpp"
#include "client/segments/segment_reader.hpp"
#include "format/entry.hpp"

namespace cairn::client {

/// Used once: any number of adds, then fill or pour.
class FrameReads {
 public:
  /// When an evicted segment is fetched whole: always, for more than a small read, or for 3/4 of it.
  enum class Staging : std::uint8_t { always, if_large, if_most };
  struct Setup {
    SegmentReader& reader;
    FrameCache& recent;
    ParallelFor& crew;
    Staging staging = Staging::if_large;
    std::size_t window_bytes = 0;         ///< About this much is outstanding at most.
    std::function<HostTurn()> take_turn;  ///< If set, a large fill waits for it.
    std::function<void()> after_small;    ///< If set, it follows each small read that had to fetch.
  };
  using Sink = std::function<void(const void*, std::size_t)>;

  explicit FrameReads(const Setup& setup) : setup_(setup) {}

  /// Adds `size` bytes from `offset` of an extent. `into` is null if they will be poured.
  void add(const format::Extent& extent, std::uint32_t offset, std::uint32_t size, std::byte* into);
  /// Adds bytes within one frame, which are those from `box_offset` of a box. Only the map's cells among
  /// them are wanted. The map is one that keep returned.
  void add(const format::Extent& extent, std::uint32_t offset, std::uint32_t size, const CellMap& cells,
           std::uint64_t box_offset);
  const CellMap& keep(CellMap cells) { return maps_.emplace_back(std::move(cells)); }
  /// Puts all bytes in their places, fetching each frame once.
  void fill();
  /// Passes the bytes on in the order added, while later ones are being fetched.
  void pour(const Sink& sink);

 private:
  /// A part of one frame. There may be millions, so segments are named by number.
  struct Want {
    using Place = std::pair<std::uint32_t, std::uint32_t>;
    Place place() const { return {segment, offset}; }

    std::uint32_t segment, offset, length;
    std::uint32_t skip, size;
    std::uint32_t scatter;  ///< Its number, from 1. If 0, the bytes go to `into`.
    std::byte* into;
  };
  struct Scatter {
    const CellMap* cells;
    std::uint64_t box_offset;
  };
  /// Adjacent frames, and the wants that they satisfy.
  struct Range {
    format::FrameRef frames;
    std::span<const Want> wants;
  };

  /// A block in slabs comes back to each frame for each variable. Such stretches of a stream are read in the
  /// order of their frames, and put together before the sink gets them.
  void plan_gathering();
  format::FrameRef frame_of(const Want& want) const;
  bool is_small() const;
  /// The longest range that starts with the first of these wants.
  Range coalesce(std::span<const Want> wants) const;
  bool stages(const format::FrameRef& frames) const;
  void run();
  void deliver(const Range& range, const Buffer& stored, bool remember);
  /// Null if the frame went straight to the one place that wants it.
  std::shared_ptr<const Buffer> decode(ByteView frame, std::span<const Want> wants) const;
  void hand_over(const Want& want, ByteView raw) const;
  /// Hands over for the sink, which gets each gathered stretch once it is whole.
  void pass_on(const Want& want, ByteView raw);

  const Setup setup_;
  const Sink* sink_ = nullptr;
  std::map<format::SegmentRef, std::uint32_t> numbers_;
  std::vector<format::SegmentRef> segments_;
  std::vector<Want> wants_;
  std::deque<CellMap> maps_;
  std::vector<Scatter> scatters_;
  Buffer gathered_;
  std::size_t gathered_bytes_ = 0;
  std::deque<std::size_t> stretch_bytes_;  ///< Of each stretch that is yet to be gathered.
};

}  // namespace cairn::client
