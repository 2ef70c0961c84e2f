#include "base/node_name.hpp"

#include <algorithm>

#include "base/crc32c.hpp"

namespace cairn {
namespace {

using Digests = std::vector<std::uint32_t>;

/// So many fit in a handshake.
constexpr std::size_t most_listed = 64;
constexpr std::size_t most_former = 16;

std::uint32_t digest_of(std::string_view text) {
  return text.empty() ? 0 : std::max(crc32c(bytes_of(text)), 1U);
}

Digests digests_of(const Membership& members, std::size_t most) {
  Digests digests;
  for (const NodeRecord& member : std::span(members).first(std::min(members.size(), most)))
    digests.push_back(member.address.port == 0 ? 0 : digest_of(to_string(member.address)));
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

enum class Common : std::uint8_t { none, few, most };

Common common(const Digests& one, const Digests& other) {
  std::size_t same = 0;
  std::size_t different = 0;
  for (std::size_t node = 0; node < std::min(one.size(), other.size()); ++node) {
    if (one[node] != 0 && other[node] != 0) ++(one[node] == other[node] ? same : different);
  }
  if (same == 0) return Common::none;
  return same > different ? Common::most : Common::few;
}

}  // namespace

NodeName name_in(const Membership& members, NodeId number, std::string_view cluster) {
  NodeName name{number, digests_of(members, most_listed), {}, digest_of(cluster)};
  for (NodeId node = number; node-- > 0 && name.former.size() < most_former;) {
    if (members[node].address == members.at(number).address) name.former.push_back(node);
  }
  return name;
}

std::optional<NodeId> first_misplaced(const Membership& list, const Membership& other) {
  return first_misplaced(digests_of(list, list.size()), digests_of(other, other.size()));
}

NodeCheck::NodeCheck(const Membership& configured, std::string_view cluster)
    : listed_(digests_of(configured, most_listed)),
      present_(present_nodes(configured).size()),
      cluster_(digest_of(cluster)) {}

void NodeCheck::require(NodeId wanted, const NodeName& answered) {
  constexpr std::string_view advice =
      "the client's configuration must list this cluster's nodes in the order of their numbers, with "
      "\"retired\" for one that has left";
  if (wanted != answered.number && std::ranges::count(answered.former, wanted) == 0)
    fail(Errc::refused, "this is node {}, not node {}; {}", answered.number, wanted, advice);
  if (const auto node = first_misplaced(listed_, answered.listed))
    fail(Errc::refused, "the address given for node {} is another node's; {}", *node, advice);
  const std::lock_guard lock(mutex_);
  shown_[wanted] = answered.listed;
  const bool needs_witnesses = common(listed_, answered.listed) == Common::few;
  const auto agrees = [&](const auto& other) {
    return common(other.second, answered.listed) == Common::most;
  };
  if (needs_witnesses && 2 * static_cast<std::size_t>(std::ranges::count_if(shown_, agrees)) <= present_)
    fail(Errc::refused, "this node is in a cluster with other nodes than the client's configuration lists");
  if (cluster_ != 0 && answered.cluster != cluster_) {
    fail(
        Errc::refused,
        "this node is of another cluster than the client's configuration names; if it is the right one, copy "
        "the line `cluster = ` from its cluster.toml");
  }
  vouched_ |= needs_witnesses;
}

bool NodeCheck::vouched() const {
  const std::lock_guard lock(mutex_);
  return vouched_;
}

}  // namespace cairn
