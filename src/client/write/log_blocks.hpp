// A log is packed in parts that are cut elsewhere than its blocks, and not always stored in order. This gives
// the frames of the parts to the blocks.
#pragma once

#include "client/write/key_list.hpp"

namespace cairn::client {

class LogBlocks {
 public:
  /// Parts have numbers that no block has.
  static bool is_part(std::size_t number) { return number >= least_part; }

  bool empty() const { return blocks_.empty(); }
  void add_block(std::size_t block) { blocks_.push_back({block, 0}); }
  void grow_block(std::size_t bytes) { blocks_.back().unstored_bytes += bytes; }
  std::size_t add_part() {
    parts_.emplace_back();
    return first_part_ + parts_.size() - 1;
  }
  void grow_part(std::size_t bytes) { parts_.back().unstored_bytes += bytes; }

  /// As KeyList::extend.
  void extend(KeyList& keys, std::size_t part, std::size_t frame, std::uint32_t skip, std::uint32_t length) {
    Part& own = parts_.at(part - first_part_);
    own.unstored_bytes -= length;
    own.stored.push_back({frame, skip, length});
    for (;; parts_.pop_front(), ++first_part_) {
      for (const Stored& stored : std::exchange(parts_.front().stored, {})) give(keys, stored);
      if (parts_.size() == 1 || parts_.front().unstored_bytes > 0) return;
    }
  }

 private:
  static constexpr std::size_t least_part = SIZE_MAX / 2;

  struct Block {
    std::size_t number, unstored_bytes;
  };
  struct Stored {
    std::size_t frame;
    std::uint32_t skip, length;
  };
  struct Part {
    std::size_t unstored_bytes = 0;
    std::vector<Stored> stored;  ///< Until all before them are.
  };

  void give(KeyList& keys, Stored stored) {
    for (std::uint32_t bytes = 0; stored.length > 0; stored.skip += bytes, stored.length -= bytes) {
      if (blocks_.front().unstored_bytes == 0) blocks_.pop_front();
      Block& block = blocks_.at(0);
      bytes = std::min<std::size_t>(stored.length, block.unstored_bytes);
      block.unstored_bytes -= bytes;
      keys.extend(block.number, stored.frame, stored.skip, bytes);
    }
  }

  std::deque<Block> blocks_;
  std::deque<Part> parts_;
  std::size_t first_part_ = least_part;
};

}  // namespace cairn::client
