// Turns many short reads of blocks and logs into few requests.
#pragma once

#include <cairn/types.hpp>

#include <functional>
#include <list>

#include "client/tree/chunk_cache.hpp"

namespace cairn::files {

/// A version's blocks as they are stored.
struct StoredBlocks {
  std::function<std::optional<std::uint64_t>(const std::string& key)> size_of;
  std::function<void(const std::vector<ReadRequest>&)> read;
};

/// Any number of adds, then finish. Only then are all bytes in their places.
class Gather {
 public:
  struct Origin {
    StoredBlocks blocks;
    std::shared_ptr<ChunkCache> cache;  ///< May be null.
    std::uint64_t reader = 0;
  };

  explicit Gather(const Origin& origin) : origin_(origin) {}

  void add_from_block(std::string key, std::uint64_t offset, ByteSpan into);
  void add_from_log(std::uint32_t rank, std::uint64_t at, ByteSpan into);
  void finish();

 private:
  /// A chunk of a block, or of a rank's log if there is no key.
  struct Place {
    std::string key;
    std::uint32_t rank = 0;
    std::uint64_t index = 0;
    auto operator<=>(const Place&) const = default;
  };
  struct Copy {
    std::size_t skip = 0;
    ByteSpan into;
  };
  struct Need {
    std::vector<Copy> copies;
    std::size_t from = chunk_bytes;
    std::size_t to = 0;
  };
  using Needs = std::map<Place, Need>;
  class Fetch;

  void add(Place place, std::uint64_t offset, ByteSpan into);
  /// Returns what it has left to be read.
  Needs read_through_cache(Needs needs) const;
  void read_exactly(const Needs& needs) const;

  const Origin& origin_;
  Needs needs_;
  std::size_t held_bytes_ = 0;
};

}  // namespace cairn::files
