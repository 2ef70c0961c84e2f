// Cuts one rank's blocks into frames, and fills segments with them.
#pragma once

#include "client/key_list.hpp"
#include "client/segment_writer.hpp"
#include "format/frame.hpp"

namespace cairn::client {

/// A block, or a part of one. Every part but the last is a whole number of its layout's frames.
struct Piece {
  std::string key;  ///< Empty if it continues a block.
  Layout layout;
  ByteView bytes;
  bool whole = false;
};

class Packer {
 public:
  /// `shard_bytes` is the size to aim for, header included. `memory` is what `segments` takes from.
  Packer(SegmentWriter& segments, const MemoryPool& memory, std::size_t shard_bytes, bool compress)
      : segments_(segments), memory_(memory), shard_bytes_(shard_bytes), compress_(compress) {}

  void add(const Piece& piece);
  /// Sends what is left.
  const KeyList& finish();

 private:
  struct Sharer {
    std::size_t block;
    std::uint32_t skip, length;
  };

  void share_frame(const Piece& piece);
  void flush_shared();
  std::size_t add_frame(ByteView raw, const format::FrameHint& hint);
  void seal();

  SegmentWriter& segments_;
  const MemoryPool& memory_;
  const std::size_t shard_bytes_;
  const bool compress_;
  format::FrameEncoder encoder_;
  KeyList keys_;

  std::size_t block_ = 0;
  format::FramePlan plan_;

  ByteSpan segment_;
  std::uint32_t filled_ = 0;

  std::vector<std::byte> shared_;  ///< Small blocks that will share a frame.
  Type shared_type_ = Type::bytes;
  std::vector<Sharer> sharers_;
};

}  // namespace cairn::client
