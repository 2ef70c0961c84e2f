// Collects a segment's frames and cuts them into shards, with one pass over their bytes for the parity and
// all checksums. A large frame that did not shrink is never copied: the shards refer to it where it lies.
#pragma once

#include "format/frame.hpp"
#include "format/shard.hpp"

namespace cairn::format {

class SegmentBuilder {
 public:
  explicit SegmentBuilder(const SegmentId& id) : id_(id) {}

  std::uint32_t size() const { return size_; }
  /// Adds a frame. The body's bytes are not needed afterwards.
  void add_copy(const FrameBody& body);
  /// Adds a frame that is stored as it is. `raw` must not change while anything refers to it.
  void add_raw(Buffer raw);
  /// The same for a body that has been compressed into memory of its own.
  void add_body(Buffer body, Codec codec, std::uint32_t raw_bytes);
  /// The k + 2 shards of `segment`, which has this ID and size.
  std::vector<ShardRecord> cut(const SegmentRef& segment) &&;

 private:
  /// A frame whose header is zeros until `cut` has read its body.
  struct RawFrame {
    std::uint32_t offset;
    FrameBody body;
  };

  void copy(ByteView bytes);
  /// The next bytes that are copied start a part of their own.
  void end_part();

  SegmentId id_;
  std::uint32_t size_ = 0;
  std::vector<Buffer> parts_;
  std::vector<RawFrame> raw_frames_;  ///< The header and the body of each are whole parts.
  Buffer chunk_;                      ///< Starts with the part that is being copied.
  std::size_t chunk_filled_ = 0;
  std::size_t copied_ = 0;
};

/// The k + 2 shards of `segment`, from the data shards of another placement of it. They share those bytes.
std::vector<ShardRecord> cut_again(std::span<const ShardRecord> data, const SegmentRef& segment);

}  // namespace cairn::format
