// Failure domains: the nodes that may fail together, and how wide a stripe can be if it takes at most one
// node from each. docs/admin/disks.md gives the rule.
#pragma once

#include "base/membership.hpp"

namespace cairn {

enum class DomainKind : std::uint8_t { node, host, rack };
std::string_view name_of(DomainKind kind);

/// How stripes of one width load the domains. A domain of `size` nodes is in min(size * `open`, `rest`) of
/// every `rest` stripes: the large domains in all, and the others by their size.
struct Striping {
  std::uint32_t width = 0;
  std::uint32_t open = 1;  ///< The shards that are left when each large domain has one.
  std::uint32_t rest = 0;  ///< The nodes outside the large domains.

  /// How many nodes' worth of room is in use when the first node is full.
  double usable_nodes() const { return static_cast<double>(width) * rest / open; }
};

struct Domains {
  DomainKind kind = DomainKind::node;
  std::vector<std::uint32_t> numbers;  ///< By node. Empty if each node is its own domain.
  Protection protection;               ///< Of new stripes.

  std::uint32_t of(NodeId node) const { return node < numbers.size() ? numbers[node] : node; }
  /// How many of these nodes each domain has, for those that have any.
  std::vector<std::uint32_t> sizes(const std::vector<NodeId>& nodes) const;
  /// Whether these nodes are in enough domains for a stripe.
  bool take_a_stripe(const std::vector<NodeId>& nodes) const {
    return sizes(nodes).size() >= protection.narrowest();
  }
  /// The one that stores the most data on these nodes.
  Striping striping(const std::vector<NodeId>& nodes) const;
};

/// Racks if the active nodes are in enough of them, or else hosts, or else nodes. Enough means four, or five
/// with parity 3, and even enough in size that half of the nodes' room can be filled.
Domains domains_of(const Membership& members);

/// `width` is from 1 to the number of domains.
Striping striping_of(std::vector<std::uint32_t> sizes, std::uint32_t width);
/// The width that stores the most data. It is below fewest_domains() only if they are fewer.
Striping best_striping(const std::vector<std::uint32_t>& sizes, Protection protection);
/// How many nodes' worth of room is in use for data, and not for parity, when the first node is full.
inline double data_nodes(const Striping& striping, Protection protection) {
  return striping.usable_nodes() * protection.data_shards(striping.width) / striping.width;
}

}  // namespace cairn
