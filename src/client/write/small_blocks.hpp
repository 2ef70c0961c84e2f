// Blocks that are too small to compress alone share a frame. There may be millions, so they travel together.
#pragma once

#include <cairn/types.hpp>

#include "base/buffer.hpp"
#include "base/limits.hpp"

namespace cairn::client {

/// A smaller block compresses too poorly alone.
constexpr std::size_t own_frame_bytes = 4 * KiB;

/// The blocks of one frame, in its order.
struct Sharers {
  struct Block {
    std::uint32_t key_bytes, layout;
    std::uint16_t bytes;
    bool box;
  };

  std::string keys;  ///< End to end.
  std::vector<Layout> layouts;
  std::vector<Block> blocks;
};

/// Fills one frame after another.
class SmallBlocks {
 public:
  /// Returns the place for the block's bytes, which are fewer than `own_frame_bytes`. It must not be full.
  ByteSpan add(std::string_view key, const Layout& layout, bool box, std::size_t bytes);
  bool empty() const { return sharers_.blocks.empty(); }
  bool full() const { return filled_ >= frame_bytes || described_bytes_ >= most_described_bytes; }
  /// The frame's bytes may be none.
  std::pair<Buffer, std::shared_ptr<const Sharers>> take();

 private:
  static constexpr std::size_t frame_bytes = 64 * KiB;
  static constexpr std::size_t most_described_bytes = 512 * KiB;

  Buffer frame_;
  std::size_t filled_ = 0;
  std::size_t described_bytes_ = 0;
  Sharers sharers_;
};

}  // namespace cairn::client
