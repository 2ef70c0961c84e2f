// Asks the nodes which shards of some segments they hold. The asker names the shards, a round at a time, so
// no message grows with what a node holds.
#pragma once

#include <array>
#include <set>

#include "client/cluster/links.hpp"
#include "client/cluster/protocol.hpp"

namespace cairn::client {

class Survey {
 public:
  /// The sets of shards have a bit for each index.
  struct Finding {
    format::SegmentRef segment;
    std::uint32_t held = 0;               ///< By a node that has the slot, or had it.
    std::uint32_t in_place = 0;           ///< By the node that has the slot.
    std::uint32_t doubtful = 0;           ///< Perhaps on a disk that has failed, or that cannot read them.
    std::set<NodeId> doubting;            ///< The nodes of those disks.
    bool copy = false;                    ///< A node that was asked for a staged copy has one.
    std::map<NodeId, Status> unanswered;  ///< The nodes that were asked in vain. They may hold more.
    std::array<BootId, widest_stripe> boots{};  ///< Of the nodes that have those in place.

    /// Of the shards that are in place, by the survey's map.
    commit::Holding holding(const commit::ClusterMap& map) const;
    bool readable() const {
      return copy || std::cmp_greater_equal(std::popcount(held), segment.placement.data_shards());
    }
  };
  using Asked = std::function<bool(NodeId)>;
  using Round = std::function<void(const std::vector<Finding>&)>;

  /// Asks only the nodes that are `asked`. `round` gets the findings, in the order of `add`.
  Survey(Links& links, std::shared_ptr<const commit::ClusterMap> map, Asked asked, Wait wait, Round round)
      : links_(links),
        map_(std::move(map)),
        asked_(std::move(asked)),
        wait_(wait),
        round_(std::move(round)) {}

  /// Says whether to look for the segment's shards, and where for a staged copy. The nodes are asked once
  /// enough have gathered.
  void add(const format::SegmentRef& segment, bool shards = true, std::span<const NodeId> copy_on = {});
  /// Asks about all that have gathered.
  void settle();

 private:
  struct Subject {
    std::uint32_t finding = 0;  ///< Its place in `gathered_`.
    bool in_place = false;
  };
  struct Question {
    protocol::FindShards request;
    std::vector<Subject> subjects;  ///< One for each shard.
  };

  void look_on(NodeId node, const format::ShardId& id, bool in_place);

  Links& links_;
  const std::shared_ptr<const commit::ClusterMap> map_;
  const Asked asked_;
  const Wait wait_;
  const Round round_;
  std::vector<Finding> gathered_;
  std::map<std::pair<NodeId, TxnId>, Question> questions_;
};

}  // namespace cairn::client
