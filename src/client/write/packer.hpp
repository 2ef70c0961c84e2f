// Cuts one rank's blocks into frames, and fills segments with them.
#pragma once

#include "client/context.hpp"
#include "client/write/key_list.hpp"
#include "client/write/segment_writer.hpp"
#include "format/frame.hpp"

namespace cairn::client {

/// A block, or a part of one. Every part but the last is a whole number of its layout's frames.
struct Piece {
  std::string key;  ///< Empty if it continues a block.
  Layout layout;
  ByteView bytes;
  bool whole = false;
  bool box = false;  ///< The key is then that of an index entry.
};

class Packer {
 public:
  Packer(Context& context, SegmentWriter& segments)
      : context_(context), segments_(segments), encoders_(context.crew.size()) {}

  /// Their bytes are not needed afterwards.
  void add(std::span<const Piece> pieces);
  /// Sends what is left.
  const KeyList& finish();

 private:
  struct Sharer {
    std::size_t block;
    std::uint32_t skip, length;
  };

  /// Small blocks that share a frame.
  struct Shared {
    std::vector<std::byte> bytes;
    Type type = Type::bytes;
    std::vector<Sharer> sharers;
  };

  /// A frame that is yet to be compressed. It is a part of `block`, unless it is `shared`.
  struct Waiting {
    ByteView raw;
    format::FrameHint hint;
    std::size_t block = 0;
    Shared shared;
    std::size_t place = 0;  ///< In the scratch memory.
  };

  void add_piece(const Piece& piece);
  void share_frame(const Piece& piece);
  void flush_shared();
  void add_frame(Waiting frame);
  /// Has the crew compress the waiting frames, of one block or of many, at once.
  void flush_waiting();
  format::Effort effort() const;
  /// The rest of a segment that has room for a frame of that many raw bytes.
  ByteSpan room(std::size_t raw_bytes);
  std::uint32_t seed() const { return format::frame_seed(segments_.open_id(), filled_); }
  /// Takes the frame that has been written into the room.
  void accept(const Waiting& frame, std::uint32_t stored);
  void seal();

  Context& context_;
  SegmentWriter& segments_;
  std::vector<format::FrameEncoder> encoders_;  ///< One for each member of the crew.
  KeyList keys_;

  std::size_t block_ = 0;
  format::FramePlan plan_;
  std::vector<Waiting> waiting_;
  std::size_t waiting_bytes_ = 0;

  ByteSpan segment_;
  std::uint32_t filled_ = 0;

  Shared shared_;
};

}  // namespace cairn::client
