// Which node of which cluster has answered. A secret can be copied and a host can pass to another cluster, so
// a cluster is known by its name, where a file has that, and by its list of nodes: every file has one, and an
// old list is the start of today's.
#pragma once

#include <map>

#include "base/membership.hpp"
#include "base/result.hpp"

namespace cairn {

struct NodeName {
  NodeId number = 0;
  /// A digest of the address of each of the first nodes, or 0 for one that the list leaves out.
  std::vector<std::uint32_t> listed;
  std::vector<NodeId> former;  ///< The latest numbers under which its address has retired.
  std::uint32_t cluster = 0;   ///< A digest of its name, or 0 if it has none.
};

NodeName name_in(const Membership& members, NodeId number, std::string_view cluster = {});

/// The first entry of `list` whose address `other` has, but only under another number.
std::optional<NodeId> first_misplaced(const Membership& list, const Membership& other);

/// Judges the nodes that answer at the addresses of one configuration. Safe on many threads.
///
/// A list may give hosts other names. If it has a few addresses in common with a node's, and no more, that
/// node may instead be of another cluster that has taken those hosts over. It passes once most listed nodes
/// have shown a list like its own.
class NodeCheck {
 public:
  explicit NodeCheck(const Membership& configured, std::string_view cluster = {});

  /// Throws Refused unless that is the node `wanted`, or its host under a later number.
  void require(NodeId wanted, const NodeName& answered);
  /// Whether a node has passed by the word of the others, so that earlier refusals may have been needless.
  bool vouched() const;

 private:
  const std::vector<std::uint32_t> listed_;
  const std::size_t present_;
  const std::uint32_t cluster_;
  mutable std::mutex mutex_;
  std::map<NodeId, std::vector<std::uint32_t>> shown_;
  bool vouched_ = false;
};

}  // namespace cairn
