// Gathers a pack from the buffer while it is being uploaded.
#pragma once

#include <deque>

#include "commit/protocol/drain_share.hpp"
#include "format/frame_checker.hpp"
#include "node/common/background.hpp"

namespace cairn::node {

/// Throws Corrupt if its segments do not lie end to end.
std::uint64_t size_of(const commit::Pack& pack);

/// Gives a pack's bytes in order, and only those of frames that have passed their checksums. It passes the
/// data shards on as they come, so it needs the memory of a few, whatever the segments' size. Where one is
/// missing, late or damaged, `reader` gets the rest of that segment from wherever it can.
class PackReader {
 public:
  /// Returns when `memory` has room, and the first bytes have come. Only a `loose` segment may have gaps.
  PackReader(Resources& node, client::SegmentReader& reader, Budget& memory, const commit::Pack& pack,
             std::stop_token stop, bool loose);

  /// The part before must have been freed. Throws as SegmentReader does.
  Buffer next();

 private:
  using Segment = commit::Pack::const_iterator;
  struct Asked {
    Segment segment;
    std::uint32_t length;
    NodeId holder;
    std::future<Result<Buffer>> bytes;
  };

  client::ReadMode read_mode() const;
  void gather();
  /// Whether one of its data shards, from that one on, is best rebuilt from the others.
  bool needs_parity(const commit::ClusterMap& map, const format::SegmentRef& segment,
                    std::uint32_t from) const;
  void ask_ahead();
  /// Returns false if the next shard is not to be had.
  bool take_shard();
  void take_rest_of_segment();
  void reserve(std::size_t bytes);

  const store::DiskSet& store_;
  client::Links& links_;
  client::SegmentReader& reader_;
  Budget& memory_;
  const commit::Pack& pack_;
  const std::stop_token stop_;
  const bool loose_;
  Budget::Share share_;
  std::size_t share_bytes_ = 0;

  Segment unasked_ = pack_.begin();
  std::uint32_t unasked_shard_ = 0;
  std::deque<Asked> asked_;
  std::optional<client::SegmentReader::Pending> next_whole_;  ///< Comes while the one before is uploaded.

  Segment segment_ = pack_.begin();
  format::FrameChecker checker_{segment_->id};
  std::uint32_t passed_ = 0;  ///< The bytes of that segment that have gone into checked_.
  std::deque<Buffer> unchecked_;
  std::deque<Buffer> checked_;
};

}  // namespace cairn::node
