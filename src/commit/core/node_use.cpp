#include "commit/core/node_use.hpp"

#include <algorithm>

namespace cairn::commit {

NodeUse even_use(const std::vector<SizedNode>& nodes, const Domains& domains) {
  if (nodes.empty()) return {};
  std::vector<NodeId> ids(nodes.size());
  std::ranges::transform(nodes, ids.begin(), &SizedNode::id);
  const std::uint64_t least = std::ranges::min(nodes, {}, &SizedNode::bytes).bytes;
  const Striping striping = domains.striping(ids);
  return {least, static_cast<std::uint64_t>(static_cast<double>(least) * striping.usable_nodes()),
          striping.width};
}

NodeUse best_use(std::vector<SizedNode> nodes, const Domains& domains) {
  const auto all = static_cast<double>(nodes.size());
  // The nodes that are left out keep their slots, so the placement groups get narrower by their share.
  const auto width = [&](const NodeUse& use) {
    const double slots = std::min<double>(all, widest_stripe) * static_cast<double>(nodes.size()) / all;
    return std::min<double>(use.width, slots);
  };
  const auto data = [&](const NodeUse& use) {
    return static_cast<double>(use.bytes) * domains.protection.data_part(width(use));
  };
  // A cluster goes on with as few while a node is down or out of space, so a small one must not cost more.
  const std::uint32_t narrowest = domains.protection.narrowest();
  NodeUse best = even_use(nodes, domains);
  if (best.width < narrowest) return best;
  double most = data(best);
  for (NodeUse use = best;;) {
    // Nodes of nearly one size stay or go together.
    std::erase_if(nodes, [&](const SizedNode& node) { return node.bytes <= use.node_bytes / 8 * 9 + 8; });
    use = even_use(nodes, domains);
    if (width(use) < narrowest) return best;
    if (data(use) > most) best = use, most = data(use);
  }
}

}  // namespace cairn::commit
