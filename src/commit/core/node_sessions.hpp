// The coordinator's view of the nodes: who is in touch, and what each is about to be told.
#pragma once

#include <algorithm>

#include "commit/core/node_use.hpp"
#include "commit/core/reply_gate.hpp"
#include "commit/core/slow_nodes.hpp"
#include "commit/core/thrift.hpp"
#include "commit/core/update_queue.hpp"
#include "commit/protocol/messages.hpp"

namespace cairn::commit {

class NodeSessions {
 public:
  NodeSessions(const Membership& members, Term term, NodeId self, std::vector<Group> groups,
               std::uint64_t founding = 0);

  enum class Arrival : std::uint8_t { ignore, next, new_session };
  /// Says whether the batch is to be used, and takes in its facts if so.
  Arrival arrive(const Batch& batch, Millis now);
  /// Ends the node's session, if it is that one. Returns whether it was.
  bool disconnect(NodeId node, const SessionMark& mark);
  /// Ends the sessions of silent and of deaf nodes, and returns those nodes. `flowing` is the time since the
  /// last call for which rulings were not held back.
  std::vector<NodeId> expire(Millis now, Millis flowing);

  void note(NodeId node, Signs signs) {
    if (node < nodes_.size()) nodes_[node].signs = signs;
  }
  /// The worst among the nodes that are in touch. Word of any rank may be that late.
  Millis lag() const { return lag_; }
  Millis lag(NodeId node) const { return nodes_[node].signs.lag; }

  std::uint32_t size() const { return nodes_.size(); }
  bool connected(NodeId node) const { return nodes_[node].connected; }
  Millis last_up(NodeId node) const { return nodes_[node].last_up; }
  const ClusterMap& map() const { return map_; }
  const NodeFacts& facts(NodeId node) const { return nodes_[node].facts; }
  /// The median of the nodes' clocks, a beat or two ago. Empty until three have told theirs.
  std::optional<Millis> usual_clock() const { return usual_clock_; }
  /// The coordinator has been paused for that long since the nodes told theirs.
  void advance_clocks(Millis pause);
  std::vector<NodeId> up_nodes() const;
  /// Those that are up and not leaving.
  std::vector<NodeId> taking_nodes() const;
  /// Those of them that writers do not avoid.
  std::vector<NodeId> writable_nodes() const;
  void set_members(const Membership& members);
  void set_groups(std::vector<Group> groups);

  /// Whether an active node is down or out of space, so that there may be more room later.
  bool any_impaired() const;
  /// See Evicting::waits.
  bool any_waits_to_evict() const {
    return std::ranges::any_of(up_nodes(), [this](NodeId node) { return facts(node).evicting.waits; });
  }
  /// The room that stripes over these domains can fill on those nodes. One that is down counts with its last
  /// size, or else like the largest, as does one that is out of space.
  std::uint64_t capacity_of(const std::vector<NodeId>& nodes, const Domains& domains) const;
  std::uint64_t live_capacity() const;
  /// With a node down, stripes may be narrower and so fill more.
  std::uint64_t full_capacity() const {
    return std::max(live_capacity(), capacity_of(active_nodes(map_.members), map_.domains));
  }
  /// What the fullest of the writable nodes has left.
  std::uint64_t least_free() const;
  /// The room on live nodes that is of no use to wide stripes, because the fullest node lacks as much.
  std::uint64_t unevenness() const;

  /// A bit for each slot whose holder is live, has not restarted and still has the slot.
  std::uint16_t live_slots(const Holding& holding) const;
  /// Whether a node that has a shard of these segments is leaving.
  bool any_leaving(const auto& holdings) const {
    const auto leaving = [this](const Holder& holder) {
      return map_.up(holder.node) && !map_.takes_shards(holder.node);
    };
    return std::ranges::any_of(
        holdings, [&](const Holding& holding) { return std::ranges::any_of(holding.holders, leaving); });
  }
  /// Rises whenever shards may have gone missing, or a place for them has come back.
  std::uint64_t upheavals() const { return upheavals_; }
  /// Rises whenever a node says that it has found shards bad that may be an open version's.
  std::uint64_t damages() const { return damages_; }
  /// Rises only for those that went with a whole disk.
  std::uint64_t lost_disks() const { return lost_disks_; }
  /// When a node last reported more shards than before, and when fewer that repair owes it.
  Millis last_stored() const { return last_stored_; }
  Millis last_mended() const { return last_mended_; }

  /// The ruling being put together for a node. What is added for one out of touch is dropped.
  NodeUpdate& ruling(NodeId node);
  /// For each node, the mark of the first ruling that it gets after some moment.
  using Poll = std::vector<SessionMark>;
  /// Has every node answer at once.
  Poll poll() {
    Poll marks;
    for (NodeId id = 0; id < nodes_.size(); ++id) {
      marks.push_back({nodes_[id].mark.boot, nodes_[id].mark.session, nodes_[id].rulings});
      ruling(id).more = true;
    }
    return marks;
  }
  /// Whether the node has shown that it lived after the poll began.
  bool has_answered(NodeId id, const Poll& poll) const {
    const Node& node = nodes_[id];
    const bool same =
        id < poll.size() && poll[id].boot == node.mark.boot && poll[id].session == node.mark.session;
    return node.heeded > (same ? poll[id].number : 0);
  }
  /// Whether the node has kept up with its rulings.
  bool idle(NodeId node) const { return nodes_[node].queue.idle(); }
  /// Chooses which nodes are set aside or get no new segments, by the latest reports. Begin each step with
  /// it.
  void choose_nodes();
  void relieve_coordinator() { map_.busy_coordinator = true; }
  /// Call it before room is granted.
  void weigh_nodes(const Demand& demand) {
    thrift_.weigh(demand, shape(), map_, [this](NodeId node) { return facts(node).disk_waits; });
  }
  /// Passes on every ruling that has news or answers a heartbeat.
  void send(ReplyGate& outbox, bool serving, const std::string& halted, Holdup holdup, Millis now);

 private:
  struct Node {
    bool connected = false;
    SessionMark mark;  ///< Of the last batch used.
    std::uint64_t rulings = 0;
    std::uint64_t heeded = 0;  ///< The rulings that it says it has heard.
    Millis unheeded{0};
    Millis heard{0};
    Signs signs;
    Millis late{0};     ///< How late a batch has lately been, beyond what its signs explain,
    Millis late_at{0};  ///< and when.
    Millis last_up{0};
    Millis last_unhindered{0};  ///< When none of its puts waited for an eviction.
    NodeFacts facts;
    MapStamp map;
    std::optional<NodeUpdate> draft;
    UpdateQueue queue;
    std::optional<SessionMark> broken;  ///< A session that must be told to start again.
  };

  /// Rises with every change of the nodes, their sizes and their use. What depends only on those is kept, as
  /// a step must not take time for each node.
  std::uint64_t shape() const { return map_.stamp.serial + upheavals_ + resizings_; }
  void refresh(NodeId node);
  void compare_clocks();
  Millis own_links_delay(Millis now) const;
  void set_nodes_aside();
  void avoid_nodes();
  LiveFacts live_facts() const;
  bool impaired(NodeId node) const { return !map_.up(node) || nodes_[node].facts.out_of_space; }
  std::vector<SizedNode> sized(const std::vector<NodeId>& nodes) const;

  std::vector<Node> nodes_;
  ClusterMap map_;
  MapNews news_;
  std::set<NodeId> set_aside_;  ///< They count as down while their disks hang, or others cannot reach them.
  std::uint64_t upheavals_ = 1;
  std::uint64_t told_upheavals_ = 0;
  Millis calm_at_{0};
  std::uint64_t damages_ = 0;
  std::uint64_t lost_disks_ = 0;
  std::uint64_t resizings_ = 0;
  std::uint64_t chosen_at_ = 0;
  mutable std::uint64_t measured_at_ = 0;
  mutable std::uint64_t live_capacity_ = 0;
  Millis lag_{0};
  Millis last_stored_{0};
  Millis last_mended_{0};
  Millis fills_shared_{0};
  Paces usual_;
  Thrift thrift_;
  Millis usual_at_{0};
  std::optional<Millis> usual_clock_;
  bool was_serving_ = false;
};

}  // namespace cairn::commit
