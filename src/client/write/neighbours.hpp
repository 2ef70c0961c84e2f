// A program may put each variable of a box by itself. So blocks of one shape wait here for those after them,
// and leave together if some follow from others. Their keys play no part. See journal/neighbouring-blocks.md.
#pragma once

#include <deque>

#include "format/wide_frames.hpp"

namespace cairn::client {

struct Piece;

class Neighbours {
 public:
  /// Blocks, in the order in which they came.
  struct Family {
    std::vector<Piece> pieces;
    std::optional<format::codec::Cube> cube;  ///< Of all their bytes, if there are several.
  };

  explicit Neighbours(std::size_t most_bytes);
  ~Neighbours();

  bool empty() const { return blocks_.empty(); }
  /// How the block that starts with `piece` would be read. Nothing if it is not worth holding back.
  std::optional<format::codec::Cube> cube_of(const Piece& piece) const;
  bool has_place_for(const format::codec::Cube& cube) const;
  void open(const format::codec::Cube& cube);
  /// Whether the piece is a part of the open block.
  bool expects(const Piece& piece) const;
  /// Returns whether the block is whole.
  bool add(const Piece& piece);
  /// Looks for what the last block follows from.
  void relate();
  /// The oldest block, with those that are tied to it and any between them.
  Family take();

 private:
  struct Block {
    format::codec::Cube cube;
    std::vector<Piece> pieces;
    std::size_t filled = 0;
    std::size_t reach = 0;  ///< It follows from a block that lies so far before it.

    void copy(std::size_t offset, ByteSpan into) const;
  };

  const std::size_t most_bytes_;
  std::deque<Block> blocks_;
  std::size_t variables_ = 0;
};

}  // namespace cairn::client
