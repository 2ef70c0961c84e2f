#include "base/node_search.hpp"

#include <algorithm>
#include <array>

namespace cairn {

NodeId NodeSearch::next(NodeId failed, const Membership& members, const std::function<bool(NodeId)>& usable,
                        std::uint64_t random) {
  std::vector<NodeId> others = present_nodes(members);
  std::erase(others, failed);
  if (std::ranges::all_of(others, [this](NodeId node) { return tried_.contains(node); })) tried_.clear();
  tried_.insert(failed);

  std::vector<NodeId> fresh;
  std::vector<NodeId> again;
  std::vector<NodeId> doubted;
  for (const NodeId node : others) {
    if (usable(node)) {
      (tried_.contains(node) ? again : fresh).push_back(node);
    } else if (!tried_.contains(node)) {
      doubted.push_back(node);
    }
  }
  const auto kin = [&](NodeId node) {
    std::pair<int, int> shared;
    for (const NodeId other : tried_) {
      if (other >= members.size()) continue;
      shared.first += members[other].rack == members[node].rack;
      shared.second += members[other].host == members[node].host;
    }
    return shared;
  };
  if (!fresh.empty())
    std::erase_if(fresh, [&, least = kin(std::ranges::min(fresh, {}, kin))](NodeId node) {
      return kin(node) != least;
    });
  // A long row of dead nodes would cost a writer its lease, so usable ones come between them.
  const bool ventures = ++moves_ % 3 == 0;
  for (const auto* nodes :
       ventures ? std::array{&doubted, &fresh, &again} : std::array{&fresh, &again, &doubted}) {
    if (!nodes->empty()) return (*nodes)[random % nodes->size()];
  }
  return failed;
}

Millis back_off(Millis first, std::size_t doublings, Millis longest) {
  const Millis growth =
      std::max(0ms, std::min(first * (1 << std::min<std::size_t>(doublings, 16)), longest) - first);
  return first + growth - Millis(random_u64() % (growth.count() / 3 + 1));
}

}  // namespace cairn
