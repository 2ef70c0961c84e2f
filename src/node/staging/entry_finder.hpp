// Looks up keys in leaves of an index, for readers who want little of each.
#pragma once

#include "client/cluster/protocol.hpp"
#include "client/segments/page_cache.hpp"
#include "node/common/resources.hpp"

namespace cairn::node {

class EntryFinder {
 public:
  EntryFinder(Resources& node, net::Router& router);

  void stop() { lookups_.stop(); }

 private:
  Buffer find(const protocol::FindEntries& request);

  Resources& node_;
  client::PageCache pages_{node_.memory.found_pages / 2};
  Pool lookups_{8};
};

}  // namespace cairn::node
