// Blocks that were read together, since a loop of gets seemed about to ask for them one by one.
#pragma once

#include "client/segments/page_cache.hpp"

namespace cairn::client {

struct GuessedBlocks {
  struct Block {
    std::string key;
    std::string entry;
    ByteView bytes;  ///< None if it is left to its own read.
  };
  std::vector<Block> blocks;  ///< In the expected order.
  Buffer bytes;
  std::size_t memory = page_bytes;
};

inline std::size_t memory_of(const GuessedBlocks& guessed) { return guessed.memory; }

/// Keeps the latest alive, in bounded memory. Their readers hold them only weakly.
using GuessCache = PlaceCache<GuessedBlocks, const GuessedBlocks*>;

}  // namespace cairn::client
