// What a version takes over from its base, as its index is built.
#pragma once

#include <set>

#include "client/segments/segment_reader.hpp"
#include "node/common/peer_protocol.hpp"

namespace cairn::node {

/// Adds up the inherited entries of one range of keys, and lists the segments that they refer to. The lists
/// are stored as indexes of their own, which nothing needs once the version's is built.
class Inheritance {
 public:
  Inheritance(protocol::BuiltRange& built, format::PageSink sink, format::BatchSink leaves)
      : built_(built), sink_(std::move(sink)), leaves_(std::move(leaves)) {}

  void add(std::string_view key, std::string_view value);
  void finish();

 private:
  protocol::BuiltRange& built_;
  format::PageSink sink_;
  format::BatchSink leaves_;
  std::set<format::SegmentRef> segments_;
};

/// Merges those lists into the version's table of borrowed segments. Returns their lengths, by lender.
std::map<TxnId, std::uint64_t> add_borrowed_table(const std::vector<format::FrameRef>& lists,
                                                  client::SegmentReader& reader,
                                                  format::IndexBuilder& builder);

}  // namespace cairn::node
