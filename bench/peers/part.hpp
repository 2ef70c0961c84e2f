#pragma once

#include <string>
#include <vector>

#include "cli/bench/workload.hpp"

namespace cairn::peers {

/// One rank's blocks, in memory: the same keys and bytes as that rank has in version 1 of `cairn bench`.
class Part {
 public:
  struct Block {
    std::string key;
    Layout layout;
    ByteSpan bytes;
  };

  Part(const cli::bench::Workload& workload, std::uint32_t rank);

  std::uint32_t rank() const { return rank_; }
  const std::vector<Block>& blocks() const { return blocks_; }
  /// The blocks end to end, then a list of their keys and sizes. A peer that stores this is spared all work
  /// for each block.
  ByteSpan packed() const { return memory_.span(); }

  /// Makes the right bytes.
  void fill();
  /// Zeroes the blocks, and the list too if `with_list`.
  void erase(bool with_list);
  /// Throws Corrupt unless every byte is what fill makes.
  void check() const;

 private:
  ByteSpan list() const { return packed().last(list_.size()); }

  const cli::bench::Workload& workload_;
  std::uint32_t rank_;
  cli::bench::Share share_;
  std::string list_;
  Buffer memory_;
  std::vector<Block> blocks_;
};

}  // namespace cairn::peers
