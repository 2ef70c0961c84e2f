// Turns reads of blocks into few, large reads of segments, and keeps several under way.
#pragma once

#include <list>

#include "base/parallel_for.hpp"
#include "client/cells/cell_map.hpp"
#include "client/context/host_turn.hpp"
#include "client/read/read_ahead.hpp"
#include "client/segments/page_cache.hpp"
#include "client/segments/parts_fetch.hpp"
#include "format/entry.hpp"

namespace cairn::client {

/// Used once: any number of adds, then fill or pour.
class FrameReads {
 public:
  /// When an evicted segment is fetched whole: always, for more than a small read, or for 3/4 of it.
  enum class Staging : std::uint8_t { always, if_large, if_most };
  struct Setup {
    SegmentReader& reader;
    Session& session;
    Millis patience{0};
    EarlyBytes& early;
    ReadAhead& ahead;
    FrameCache& recent;
    ParallelFor& crew;
    Staging staging = Staging::if_large;
    std::size_t window_bytes = 0;         ///< About this much is outstanding at most.
    std::function<HostTurn()> take_turn;  ///< If set, a large fill waits for it.
    /// If set, it is told as a small read begins to fetch, and whether that wants only a little of a block.
    std::function<void(bool of_cell)> on_small;
    /// Whether a frame of which a small read wants little had better be fetched whole, and remembered.
    std::function<bool(const format::FrameRef&, bool of_small_blocks)> wanted_again;
    std::function<void()> make_room;     ///< Precedes fetching more than a quarter of the window.
    std::function<bool()> guess_common;  ///< Whether other ranks are likely to want the next short range too.
  };
  using Sink = std::function<void(const void*, std::size_t)>;

  explicit FrameReads(Setup setup) : setup_(std::move(setup)) {}

  /// Adds `size` bytes from `offset` of an extent. `into` is null if they will be poured.
  void add(const format::Extent& extent, std::uint32_t offset, std::uint32_t size, std::byte* into);
  /// Adds bytes within one frame, which are those from `box_offset` of a box. Only the map's cells among
  /// them are wanted. The map is one that keep returned.
  void add(const format::Extent& extent, std::uint32_t offset, std::uint32_t size, const CellMap& cells,
           std::uint64_t box_offset);
  /// Gives the bytes of the one extent that is to be added, so nothing need be fetched.
  void supply(ByteView bytes) { supplied_ = bytes; }
  const CellMap& keep(CellMap cells) { return maps_.emplace_back(std::move(cells)); }
  /// Puts all bytes in their places, fetching each frame once. Returns whether it had to ask for any.
  bool fill();
  /// Passes the bytes on in the order added, while later ones are being fetched.
  void pour(const Sink& sink);

 private:
  /// A part of one frame. There may be millions, so segments are named by number.
  struct Want {
    using Place = std::pair<std::uint32_t, std::uint32_t>;
    Place place() const { return {segment, offset}; }

    std::uint32_t segment, offset, length;
    std::uint32_t skip, size;
    std::uint32_t scatter : 29;  ///< Its number, from 1. If 0, the bytes go to `into`.
    bool of_small_block : 1;
    bool may_be_cut : 1;
    bool wide : 1;  ///< Its frame is known to be.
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
    EarlyBytes::Pieces early;  ///< If the frames were read ahead.
    bool cut = false;          ///< A node is to send only the wants, which need not touch all the frames.
    bool likely_common = false;
  };
  /// A range that is under way. If it is early or cut, it has a plain read only once that has failed.
  struct Fetch {
    Range range;
    ReadMode mode;
    std::optional<PartsFetch> parts;
    std::optional<SegmentReader::Pending> plain;
    std::size_t number = 0;     ///< Among those that are started together.
    bool cut_by_owner = false;  ///< That has been tried, for an evicted segment.
  };
  struct Segment {
    format::SegmentRef ref;
    std::size_t wanted_bytes = 0;  ///< Of whole frames.
  };

  /// `scatter` is as in a Want.
  void add_wants(const format::Extent& extent, std::uint32_t offset, std::uint32_t size, std::byte* into,
                 std::uint32_t scatter);
  /// Visits the want's bytes as CellMap::Rows of its frame.
  template <class Visit>
  void visit_rows(const Want& want, const Visit& visit) const;
  /// A block in slabs comes back to each frame for each variable. Such stretches of a stream are read in the
  /// order of their frames, and put together before the sink gets them.
  void plan_gathering();
  format::FrameRef frame_of(const Want& want) const;
  bool is_small() const;
  /// The longest range without gaps that starts with the first of these wants.
  Range coalesce(std::span<const Want> wants) const;
  /// One with gaps, if a node had better cut the wants out of it.
  std::optional<Range> worth_cutting(std::span<const Want> wants, bool small) const;
  bool stages(const Range& range) const;
  /// Counts each segment's wanted bytes. Returns the frames as one read, if they have no gaps.
  std::optional<Trails::Read> survey();
  void start_cut(Fetch& fetch) const;
  /// Hands over the wants of a range that is early or cut. False if that has failed.
  bool finish_quickly(Fetch& fetch, bool remember);
  /// Keeps all reads from the buffer moving until the first has ended or, if order does not matter, any.
  std::list<Fetch>::iterator await_any(std::list<Fetch>& pending) const;
  void run();
  void deliver(const Range& range, const Buffer& stored, bool remember);
  /// Null if the frame went straight to the one place that wants it.
  std::shared_ptr<const Buffer> decode(ByteView frame, std::span<const Want> wants) const;
  void hand_over(const Want& want, ByteView raw) const;
  /// Hands over for the sink, which gets each gathered stretch once it is whole.
  void pass_on(const Want& want, ByteView raw);

  const Setup setup_;
  const Sink* sink_ = nullptr;
  ByteView supplied_;
  bool asked_ = false;
  std::map<format::SegmentRef, std::uint32_t> numbers_;
  std::vector<Segment> segments_;
  std::vector<Want> wants_;
  std::list<CellMap> maps_;
  std::vector<Scatter> scatters_;
  Buffer gathered_;
  std::size_t gathered_bytes_ = 0;
  std::list<std::size_t> stretch_bytes_;  ///< Of each stretch that is yet to be gathered.
};

}  // namespace cairn::client
