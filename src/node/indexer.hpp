// Merges the writers' sorted keys into a version's index: on their homes first, then by key range.
#pragma once

#include "client/segment_reader.hpp"
#include "node/key_shelf.hpp"
#include "node/resources.hpp"

namespace cairn::node {

/// How many ranges of keys to build at once.
std::size_t ranges_for(std::uint64_t entries, std::uint32_t nodes);

class Indexer {
 public:
  Indexer(Resources& node, KeyShelf& shelf, net::Router& router);

  /// Throws Invalid, naming the ranks, if two wrote one key, or boxes overlap or are not alike.
  commit::TaskResult build(const commit::BuildTask& task, const std::stop_token& stop);
  void stop();

 private:
  class PageWriter;

  /// Has each home merge its writers' keys, and cuts those lists and the base's index into ranges.
  std::vector<protocol::BuildRange> plan_ranges(const commit::BuildTask& task, client::SegmentReader& reader);
  /// The writers' entries in a range.
  std::unique_ptr<format::Cursor> written_in(const protocol::BuildRange& range);
  /// Adds the range's entries to `built`, and its pages to `pages`.
  void merge_range(const protocol::BuildRange& range, PageWriter& pages, protocol::BuiltRange& built,
                   const std::stop_token& stop);

  /// Has the nodes check the boxes that no range could check alone.
  void check_boxes(TxnId txn, const format::FrameRef& root, std::vector<format::Suspects> suspects);

  Resources& node_;
  client::MemoryPool memory_{node_.memory.index_pages};
  // A range waits for pages of keys, which wait for nothing.
  Pool key_pages_{4};
  Pool ranges_{16};
};

}  // namespace cairn::node
