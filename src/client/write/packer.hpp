// Cuts one rank's blocks into frames, and fills segments with them.
#pragma once

#include "client/context/context.hpp"
#include "client/segments/segment_writer.hpp"
#include "client/write/effort.hpp"
#include "client/write/key_list.hpp"
#include "client/write/log_blocks.hpp"
#include "client/write/log_cutter.hpp"
#include "client/write/neighbours.hpp"

namespace cairn::client {

/// A segment refers to a frame of this size that will not shrink, and copies a smaller one. So a piece this
/// large must not share its buffer with others, which the segment would keep alive.
constexpr std::size_t least_uncopied_bytes = 32 * KiB;
/// In a block that will not shrink, the look for repeats costs as much as the checksum. So it skips frames.
constexpr std::size_t frames_per_full_look = 8;

/// A block, or a part of one. Every part but the last is a whole number of its layout's frames.
struct Piece {
  std::string key;  ///< Empty if it continues a block.
  Layout layout;
  Buffer bytes;
  bool whole = false;
  bool box = false;  ///< The key is then that of an index entry.
  /// Set if the bytes are already the body of one frame. No such piece follows another kind in its block.
  std::optional<format::Codec> codec;
  bool logged = false;          ///< It starts a block of a log.
  std::uint32_t raw_bytes = 0;  ///< Of that frame.
  /// Where in a log's block a new kind of data is likely to start, in rising order.
  std::vector<std::uint32_t> bounds;
  std::size_t part = 0;  ///< The packer's number, if it starts a part of a log and no block.
  /// Set if the bytes are a whole block in the program's memory: its digest at the put. See Loans.
  std::optional<Uint128> lent;
  std::shared_ptr<const Sharers> sharers;  ///< If set, it is their frame, and has only the bytes besides.

  std::size_t size() const { return codec ? raw_bytes : bytes.size(); }
};

class Packer {
 public:
  Packer(Context& context, SegmentWriter& segments, VersionEffort& effort);

  void add(std::span<const Piece> pieces);
  /// Sends what is left.
  KeyList& finish();

 private:
  /// A frame that is yet to be compressed. It is a part of `block`, unless it has `sharers`.
  struct Waiting {
    Buffer raw;
    format::FrameHint hint;
    std::size_t block = 0;
    std::shared_ptr<const Sharers> sharers;
    std::optional<std::size_t> in_group;  ///< Where it starts, if it is a part of the group.
    bool of_found_array = false;          ///< Its buffer is too large for a segment to keep alive.
    std::size_t place = 0;                ///< In the scratch memory.
    format::FrameBody body;
  };

  /// A stretch of a block, or several whole ones, whose variables are to be coded together, while its pieces
  /// arrive.
  struct Group {
    /// Where some of its bytes were stored.
    struct Part {
      std::size_t offset, frame;
      std::uint32_t skip, length;
    };

    struct Member {
      std::size_t block, end;
    };

    format::codec::Cube cube;
    std::size_t frame_bytes = 0;
    Buffer bytes;
    std::size_t filled = 0;
    std::vector<Member> members;
    std::vector<Part> parts;
  };

  format::Effort narrow_effort() const;
  std::size_t affordable_bytes() const { return context_.options.memory_bytes / 32 / context_.crew.size(); }
  /// How large a wide frame may be now. 0 if there are to be none.
  std::size_t wide_bytes() const;
  void add_logged(const Piece& piece);
  void receive_parts(std::vector<Piece> pieces);
  /// Stores all that is held of the log, since no other block may come amid one of its own.
  void end_log();
  /// As KeyList::extend, for a block or a part of the log.
  void extend(std::size_t block, std::size_t frame, std::uint32_t skip, std::uint32_t length);
  /// Passes the piece on, unless its block is to wait for its neighbours.
  void receive(const Piece& piece);
  /// Packs the blocks that wait, until there is a place for `next` among the rest.
  void release(const std::optional<format::codec::Cube>& next = {});
  void add_piece(const Piece& piece);
  /// Both return how many of the bytes they took.
  std::size_t add_narrow(const Buffer& bytes, std::optional<std::size_t> in_group = {});
  std::size_t add_to_group(const Buffer& bytes);
  void flush_group();
  void add_wide(std::span<const format::WideFrame> frames);
  void add_packed(const Piece& piece);
  void add_shared(Buffer bytes, std::shared_ptr<const Sharers> sharers);
  void flush_borrowed();
  void add_frame(Waiting frame);
  /// Has the crew compress the waiting frames, of one block or of many, at once.
  void flush_waiting();
  /// Adds a compressed frame to the segment.
  void store(const Waiting& frame);
  /// Makes room for a frame in a segment, and returns its number.
  std::size_t admit(const format::FrameBody& body);
  void seal();

  Context& context_;
  SegmentWriter& segments_;
  VersionEffort& effort_;
  std::vector<format::FrameEncoder> encoders_;  ///< One for each member of the crew.
  const Buffer scratch_;
  KeyList keys_;

  std::size_t block_ = 0;
  Layout layout_;
  std::uint64_t block_bytes_ = 0;  ///< So far.
  format::FramePlan plan_;
  std::size_t block_frames_ = 0;
  bool last_shrank_ = false;
  std::vector<Waiting> waiting_;
  std::size_t waiting_bytes_ = 0;

  format::SegmentBuilder* segment_ = nullptr;
  std::size_t capacity_ = 0;

  LogCutter cutter_;
  LogBlocks log_blocks_;  ///< Empty unless the pieces that come are a log's.

  SmallBlocks borrowed_;  ///< All others share their frames from the put on.
  Neighbours neighbours_;
  std::optional<Group> group_;
};

}  // namespace cairn::client
