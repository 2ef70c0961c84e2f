// Failure domains: the nodes that may fail together, and how wide a stripe can be if it takes at most one
// node from each. docs/admin/disks.md gives the rule.
#pragma once

#include "base/membership.hpp"

namespace cairn {

constexpr std::uint32_t widest_stripe = limits::data_shards + limits::parity_shards;

enum class DomainKind : std::uint8_t { node, host, rack };
std::string_view name_of(DomainKind kind);

struct Domains {
  DomainKind kind = DomainKind::node;
  std::vector<std::uint32_t> numbers;  ///< By node. Empty if each node is its own domain.

  std::uint32_t of(NodeId node) const { return node < numbers.size() ? numbers[node] : node; }
  /// How many of these nodes each domain has, for those that have any.
  std::vector<std::uint32_t> sizes(const std::vector<NodeId>& nodes) const;
};

/// Racks if the active nodes are in enough of them, or else hosts, or else nodes. Enough means four, and even
/// enough in size that half of the nodes' room can be filled.
Domains domains_of(const Membership& members);

/// How stripes of one width load the domains. A domain of `size` nodes is in min(size * `open`, `rest`) of
/// every `rest` stripes: the large domains in all, and the others by their size.
struct Striping {
  std::uint32_t width = 0;
  std::uint32_t open = 1;  ///< The shards that are left when each large domain has one.
  std::uint32_t rest = 0;  ///< The nodes outside the large domains.

  /// How many nodes' worth of room is in use when the first node is full.
  double usable_nodes() const { return static_cast<double>(width) * rest / open; }
  /// The part of that which is not parity.
  double data_nodes() const { return usable_nodes() * (width - limits::parity_shards) / width; }
};

/// `width` is from 1 to the number of domains.
Striping striping_of(std::vector<std::uint32_t> sizes, std::uint32_t width);
/// The width that stores the most data. It is below four only if the domains are fewer.
Striping best_striping(const std::vector<std::uint32_t>& sizes);

}  // namespace cairn
