#include "base/node_name.hpp"

#include <algorithm>

#include "base/crc32c.hpp"

namespace cairn {
namespace {

using Digests = std::vector<std::uint32_t>;

/// So many fit in a handshake.
constexpr std::size_t most_listed = 64;

Digests digests_of(const Membership& members, std::size_t most) {
  Digests digests;
  for (const NodeRecord& member : std::span(members).first(std::min(members.size(), most))) {
    const std::string address = to_string(member.address);
    digests.push_back(member.address.port == 0 ? 0 : std::max(crc32c(bytes_of(address)), 1U));
  }
  return digests;
}

std::optional<NodeId> first_misplaced(const Digests& list, const Digests& other) {
  for (NodeId node = 0; node < std::min(list.size(), other.size()); ++node) {
    if (list[node] != 0 && other[node] != 0 && list[node] != other[node] &&
        std::ranges::count(other, list[node]) > 0)
      return node;
  }
  return std::nullopt;
}

}  // namespace

NodeName name_in(const Membership& members, NodeId number) {
  return {number, digests_of(members, most_listed)};
}

std::optional<NodeId> first_misplaced(const Membership& list, const Membership& other) {
  return first_misplaced(digests_of(list, list.size()), digests_of(other, other.size()));
}

void require_same_node(const NodeName& wanted, const NodeName& own) {
  constexpr std::string_view advice =
      "the client's configuration must list this cluster's nodes in the order of their numbers, with "
      "\"retired\" for one that has left";
  if (wanted.number != own.number)
    fail(Errc::refused, "this is node {}, not node {}; {}", own.number, wanted.number, advice);
  if (const auto node = first_misplaced(wanted.listed, own.listed))
    fail(Errc::refused, "the address given for node {} is another node's; {}", *node, advice);
  std::size_t same = 0;
  std::size_t different = 0;
  for (std::size_t node = 0; node < std::min(wanted.listed.size(), own.listed.size()); ++node) {
    if (wanted.listed[node] != 0 && own.listed[node] != 0)
      ++(wanted.listed[node] == own.listed[node] ? same : different);
  }
  if (same > 0 && different >= same)
    fail(Errc::refused, "this node is in a cluster with other nodes than the client's configuration lists");
}

}  // namespace cairn
