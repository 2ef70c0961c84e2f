// One try at having a node cut small blocks or cells out of their frames, so that only they are sent.
#pragma once

#include "client/segments/segment_reader.hpp"

namespace cairn::client {

/// The reply to a call that a plain read can replace. Empty if it failed, has not come by `due`, or its node
/// has been found slow or down.
Buffer reply_or_nothing(Links& links, NodeId node, std::future<Result<Buffer>>& reply, Instant due);

/// The data shard that has the middle of the range.
constexpr std::uint32_t main_shard(const format::FrameRef& range) {
  return (range.offset + range.length / 2) / range.segment.shard_bytes();
}

/// Ends the reply to a ReadParts, and ties it to its place.
std::uint32_t parts_checksum(const format::FrameRef& range, ByteView parts);

class PartsFetch {
 public:
  /// Sends the request, unless the node that has the frames is slow or down.
  PartsFetch(Links& links, const protocol::ReadParts& request);

  bool from_archive() const { return from_archive_; }
  /// The parts end to end, checked. Empty after any failure, whose meaning a plain read will find.
  Buffer finish();

 private:
  Links& links_;
  const format::FrameRef range_;
  const bool from_archive_;
  std::size_t bytes_ = 0;
  NodeId node_ = 0;
  Instant due_;
  std::future<Result<Buffer>> reply_;
};

}  // namespace cairn::client
