// Fetches merged lists of keys from other nodes: a hub's from its neighbours, and a range's from the hubs.
#pragma once

#include "commit/protocol/holding_set.hpp"
#include "node/common/resources.hpp"
#include "node/index/key_spool.hpp"

namespace cairn::node {

/// Each of a node's ranges has two pages of every list.
std::size_t page_bytes_for(const Resources& node, std::size_t lists);

/// Has a hub's neighbours merge their writers' keys.
std::vector<std::unique_ptr<format::Cursor>> gather_keys(Resources& node, const protocol::MergeKeys& hub,
                                                         commit::HoldingSet& holdings);

/// The erased prefixes in the same lists.
protocol::KeyRange prefix_erasures(protocol::KeyRange keys);

/// Safe on many threads.
class RangeKeys {
 public:
  RangeKeys(Resources& node, KeySpool& shelf) : node_(node), shelf_(shelf) {}

  /// Starts to copy what this node lacks of the range. The copies only spare `read` a fetch.
  void fetch_ahead(const protocol::KeyRange& keys);
  /// The range's entries, merged with those of a run.
  std::unique_ptr<format::Cursor> read(const protocol::KeyRange& keys, const std::string& run);
  void stop() { copying_.stop(); }

 private:
  Resources& node_;
  KeySpool& shelf_;
  std::mutex mutex_;
  std::condition_variable_any copied_;
  std::set<std::uint64_t> coming_;
  Pool copying_{4};
};

}  // namespace cairn::node
