// Cuts small blocks or cells out of their frames, for readers who want little of one.
#pragma once

#include "node/shards/shard_service.hpp"
#include "node/staging/entry_finder.hpp"

namespace cairn::node {

class PartReads {
 public:
  using ReadEvicted = std::function<void(const protocol::ReadArchived&, Owner, Callback<Buffer>)>;

  PartReads(Resources& node, ShardService& shards, ReadEvicted read_evicted, net::Router& router);

  void stop();

 private:
  using Request = std::shared_ptr<const protocol::ReadParts>;

  void read_buffered(const Request& request, Owner client, const Callback<Buffer>& reply);
  /// A callback that answers with the parts of the frames that it is given.
  Callback<Buffer> cutter(const Request& request, Owner client, const Callback<Buffer>& reply);

  Resources& node_;
  ShardService& shards_;
  EntryFinder entries_;
  HotSpots hot_;
  Pool small_cuts_{2};
  Pool bulk_cuts_{usable_cores()};
  /// These wait for the ends of frames that lie on other nodes. They hold none of the memory for reads
  /// meanwhile, so nodes that ask each other cannot deadlock.
  Pool small_ends_{8};
  Pool bulk_ends_{16};
};

}  // namespace cairn::node
