// The order in which a process tries the nodes until one serves it.
#pragma once

#include <functional>
#include <set>

#include "base/clock.hpp"
#include "base/membership.hpp"

namespace cairn {

/// What the process believes may be long out of date, so no node is ruled out: each that has not retired is
/// tried within three moves for every node. The order is random, as those that retired unknown to the process
/// tend to have neighbouring numbers.
class NodeSearch {
 public:
  /// The node to try after `failed`. Those that are not `usable` get about every third turn. Racks and hosts
  /// that have not been tried go first.
  NodeId next(NodeId failed, const Membership& members, const std::function<bool(NodeId)>& usable,
              std::uint64_t random);
  /// A node has served, so the next failure starts a new search.
  void end() { *this = {}; }
  std::uint32_t moves() const { return moves_; }

 private:
  std::set<NodeId> tried_;
  std::uint32_t moves_ = 0;
};

/// The pause before a next try: `first`, doubled so many times, up to `longest`. Its growth is partly random,
/// so that a job's ranks do not all come at once.
Millis back_off(Millis first, std::size_t doublings, Millis longest);

}  // namespace cairn
