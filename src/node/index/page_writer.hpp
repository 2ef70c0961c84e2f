// Stores an index's pages as segments of their version.
#pragma once

#include "client/segments/segment_writer.hpp"
#include "format/frame.hpp"
#include "node/common/peer_protocol.hpp"
#include "node/common/resources.hpp"

namespace cairn::node {

/// Opens the connections that this node's part in building an index will need, without waiting for them.
void connect_for_index(Resources& node);

/// A link names its page's segment with its length, so each batch of pages is sealed as a segment at once.
class PageWriter {
 public:
  PageWriter(Resources& node, client::MemoryPool& memory, TxnId txn, std::uint32_t nonce,
             const std::stop_token& stop);

  format::PageSink sink();
  format::BatchSink batch_sink() { return std::bind_front(&PageWriter::store, this); }
  format::IndexBuilder& builder() { return builder_; }

  /// Waits until the pages are stored, and adds their holdings and totals to `built`.
  void finish(protocol::BuiltRange& built);
  /// For pages that are no part of the version, and only take room.
  void finish_scratch(protocol::BuiltRange& built);

 private:
  std::vector<format::FrameRef> store(const std::vector<std::string>& pages);

  client::SegmentWriter segments_;
  format::FrameEncoder encoder_;
  format::IndexBuilder builder_{sink(), batch_sink()};
};

}  // namespace cairn::node
