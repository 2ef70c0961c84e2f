// A staged copy stays where it was made, though the segment's owner changes with the nodes that are up.
#pragma once

#include "client/cluster/protocol.hpp"
#include "format/frame.hpp"
#include "node/common/resources.hpp"

namespace cairn::node {

/// Those of the nodes that answer.
inline std::vector<NodeId> holders_of_copy(Resources& node, const format::SegmentId& segment) {
  std::vector<NodeId> holders;
  // A node that is only busy may have the last copy. One that is down must not slow every segment.
  const Millis silence = node.links().map()->down_nodes().empty() ? 5s : client::silence_grace;
  auto replies = node.links().ask_all(protocol::FindShards{{{segment, format::staged_copy}}}, {10s, silence});
  for (NodeId other = 0; other < replies.size(); ++other) {
    if (replies[other].ok() && !replies[other].value().held.empty()) holders.push_back(other);
  }
  return holders;
}

/// Throws Corrupt if the frames fail their checksums. With `verify`, the holder forgets a damaged copy.
inline Buffer read_copy(Resources& node, NodeId holder, const format::FrameRef& range, bool verify) {
  const protocol::ReadShard request{
      {range.segment.id, format::staged_copy}, range.offset, range.length, Priority::checkpoint, verify};
  Buffer bytes = node.links().start(holder, client::Lane::bulk_read, request, {60s}).get().value();
  if (bytes.size() != range.length) fail(Errc::corrupt, "a node sent a range of the wrong length");
  format::check_frames(bytes, range.segment.id, range.offset);
  return bytes;
}

}  // namespace cairn::node
