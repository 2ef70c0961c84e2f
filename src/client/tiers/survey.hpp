// Asks the nodes, shard by shard, whether segments can be read without the archive.
#pragma once

#include "client/links.hpp"
#include "client/protocol.hpp"

namespace cairn::client {

class Survey {
 public:
  /// `answering` says, by node, which are worth asking. The others count as holding nothing.
  Survey(Links& links, const std::vector<bool>& answering, Wait wait)
      : links_(links), answering_(answering), wait_(wait) {}

  /// Says which of the segment's forms to look for. The nodes are asked once enough have gathered.
  /// Throws NotFound if one has neither k shards nor a staged copy on its owner, as does `settle`.
  void add(const format::SegmentRef& segment, bool shards, bool copy);
  /// Asks about all that have gathered.
  void settle();

 private:
  struct Question {
    protocol::FindShards request;
    std::vector<std::size_t> segments;  ///< For each shard, its segment's place in `gathered_`.
  };
  struct Tally {
    std::uint32_t needed = 0;
    std::uint32_t shards = 0;  ///< A bit for each that was found.
    bool copy = false;
  };

  void look_on(NodeId node, const format::ShardId& id);

  Links& links_;
  const std::vector<bool>& answering_;
  const Wait wait_;
  std::vector<Tally> gathered_;
  std::map<std::pair<NodeId, TxnId>, Question> questions_;
};

}  // namespace cairn::client
