#include "base/domains.hpp"

#include <algorithm>
#include <array>
#include <map>
#include <numeric>

namespace cairn {
namespace {

Domains named_by(const Membership& members, DomainKind kind) {
  Domains domains{.kind = kind, .protection = protection_of(members)};
  std::map<std::string_view, std::uint32_t> numbers;
  for (const NodeRecord& node : members) {
    const std::string& name = kind == DomainKind::rack ? node.rack : node.host;
    domains.numbers.push_back(numbers.try_emplace(name, numbers.size()).first->second);
  }
  return domains;
}

}  // namespace

std::string_view name_of(DomainKind kind) {
  return std::array{"node", "host", "rack"}.at(static_cast<std::size_t>(kind));
}

std::vector<std::uint32_t> Domains::sizes(const std::vector<NodeId>& nodes) const {
  std::vector<std::uint32_t> counts;
  for (const NodeId node : nodes) {
    counts.resize(std::max<std::size_t>(counts.size(), of(node) + 1));
    ++counts[of(node)];
  }
  std::erase(counts, 0);
  return counts;
}

Striping Domains::striping(const std::vector<NodeId>& nodes) const {
  return best_striping(sizes(nodes), protection);
}

Domains domains_of(const Membership& members) {
  const std::vector<NodeId> active = active_nodes(members);
  for (const DomainKind kind : {DomainKind::rack, DomainKind::host}) {
    Domains domains = named_by(members, kind);
    const Striping striping = domains.striping(active);
    if (striping.width >= domains.protection.fewest_domains() &&
        2 * striping.usable_nodes() >= static_cast<double>(active.size()))
      return domains;
  }
  return {.protection = protection_of(members)};
}

Striping striping_of(std::vector<std::uint32_t> sizes, std::uint32_t width) {
  std::ranges::sort(sizes, std::greater());
  Striping striping{width, width, std::reduce(sizes.begin(), sizes.end())};
  for (const std::uint32_t size : sizes) {
    if (size * striping.open <= striping.rest) break;
    --striping.open;
    striping.rest -= size;
  }
  return striping;
}

Striping best_striping(const std::vector<std::uint32_t>& sizes, Protection protection) {
  const std::uint32_t widest = std::min<std::size_t>(sizes.size(), widest_stripe);
  if (widest == 0) return {};
  Striping best = striping_of(sizes, widest);
  // A narrower stripe has more parity, which can pay only while some room is left unused.
  for (std::uint32_t width = widest - 1; width >= protection.fewest_domains() && best.open < best.width;
       --width) {
    if (const Striping other = striping_of(sizes, width);
        data_nodes(other, protection) > data_nodes(best, protection))
      best = other;
  }
  return best;
}

}  // namespace cairn
