// The call by which `verify` has a node check a segment in the buffer.
#pragma once

#include "base/clock.hpp"
#include "format/segment.hpp"

namespace cairn::protocol {

struct ShardCounts {
  std::uint32_t good = 0;
  std::uint32_t bad = 0;  ///< They fail their checksums, or are not what the segment's frames give.
  std::uint32_t missing = 0;
  Status doubt;  ///< Why some of the missing may be there after all.
};

/// Has a node read all of a segment's shards, check its frames and parity, and replace the wrong shards.
struct VerifyShards {
  static constexpr std::uint16_t type = 30;
  using Reply = ShardCounts;
  format::SegmentRef segment;
  Millis patience = 20s;
};

}  // namespace cairn::protocol
