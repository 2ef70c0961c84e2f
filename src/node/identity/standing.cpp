#include "node/identity/standing.hpp"

#include <ranges>

#include "catalog/head.hpp"
#include "node/identity/map_store.hpp"
#include "node/identity/neighbours.hpp"

namespace cairn::node {
namespace {

using Phase = Standing::Phase;

/// One of them may be down when the old folders return.
constexpr std::ptrdiff_t least_witnesses = 2;
constexpr Millis node_patience = 1s;

/// A folder that has replaced another counts as blank until the archive knows that, or two nodes whose own
/// folders cannot be hidden with it. Until then, the old one could come back and pass for the present.
bool shows_folder(const Answers& answers, NodeId node) {
  const auto answer = answers.given.find(node);
  if (answer == answers.given.end() || answer->second.phase != Phase::started) return false;
  const std::optional<std::uint64_t> moves = answer->second.replacements.unrecorded;
  const auto knows = [&, address = to_string(answers.members[node].address)](const Standing& other) {
    const auto known = other.replacements.known.find(address);
    return !other.replacements.unrecorded && known != other.replacements.known.end() &&
           known->second >= moves;
  };
  return !moves || std::ranges::count_if(answers.given | std::views::values, knows) >= least_witnesses;
}

bool any_says(const Answers& answers, const auto& test) {
  return std::ranges::any_of(answers.given | std::views::values, test);
}

bool was_met(const Answers& answers, NodeId node) {
  return any_says(answers, [&](const Standing& other) { return other.met.contains(node); });
}

}  // namespace

std::set<NodeId> Answers::doubted() const {
  const bool served = any_says(*this, &Standing::in_touch);
  std::set<NodeId> nodes;
  for (const NodeId node : present_nodes(members)) {
    if (node != self && !shows_folder(*this, node) && (!served || was_met(*this, node))) nodes.insert(node);
  }
  return nodes;
}

Census Answers::census() const {
  return {.served = any_says(*this, &Standing::in_touch),
          .met_any = any_says(*this, [](const Standing& other) { return !other.met.empty(); }),
          .met_self = was_met(*this, self),
          .any_named = any_says(*this, [](const Standing& other) { return other.name.founding != 0; }),
          .doubted = doubted().size(),
          .blank = static_cast<std::size_t>(
              std::ranges::count(given | std::views::values, Phase::blank, &Standing::phase))};
}

Votes Answers::votes(const FolderNames& own) const {
  std::vector<ClusterName> others;
  for (const Standing& other : given | std::views::values) {
    if (other.name.founding != 0) others.push_back(other.name);
  }
  // One other node must agree, so that one wrong disk never passes. What an earlier incarnation has left
  // counts for nothing, whoever's it is.
  const auto most_agree = [&](const ClusterName& name) {
    const auto agreeing = std::ranges::count_if(others, [&](const ClusterName& other) {
      return name.fits(other.founding) || other.incarnation > name.incarnation;
    });
    return agreeing > 0 && 2 * agreeing >= std::ssize(others);
  };
  const auto all = std::ranges::count_if(present_nodes(members), [&](NodeId node) { return node != self; });
  const auto most_have = [&](const ClusterName& name) {
    const auto same = [&](const ClusterName& other) { return name.fits(other.founding); };
    return 2 * (std::ranges::count_if(others, same) + 1) > all + 1;
  };
  const ClusterName& latest = own.rbegin()->first;
  const auto is_nameless = [](const Standing& other) {
    return other.phase != Phase::blank && other.name.founding == 0;
  };
  const auto serves_it = [&](const Standing& other) {
    return other.phase == Phase::started && other.name == latest;
  };
  return {.most_who_answer = std::ranges::all_of(own | std::views::keys, most_agree),
          .most_of_all = std::ranges::all_of(own | std::views::keys, most_have),
          .any_nameless = any_says(*this, is_nameless),
          .unopposed = others.empty() || most_agree(latest),
          .one_serves = any_says(*this, serves_it)};
}

Peers::Peers(net::Network& network, Membership members, NodeId self, std::string_view cluster)
    : network_(network),
      answers_{self, std::move(members)},
      check_(std::make_shared<NodeCheck>(answers_.members, cluster)) {}

const Answers& Peers::ask(Whom whom, const Membership& heard) {
  Membership& members = answers_.members;
  add_to_members(members, heard);
  for (std::size_t asked = 0; std::exchange(asked, members.size()) != members.size();) {
    std::map<NodeId, std::future<Result<Standing>>> calls;
    const std::vector<NodeId> present = present_nodes(members);
    std::set<NodeId> nodes = neighbours(members, answers_.self);
    std::ranges::copy(present | std::views::take(whom == Whom::all ? present.size() : catalog::first_seats),
                      std::inserter(nodes, nodes.end()));
    for (const NodeId node : nodes) {
      if (node == answers_.self) continue;
      auto& channel = channels_[node];
      if (!channel) {
        channel = network_.connect(members[node].address,
                                   {.check_node = std::bind_front(&NodeCheck::require, check_, node)});
      }
      calls[node] = net::start(*channel, GetStanding{}, node_patience);
    }
    answers_.given.clear();
    for (auto& [node, call] : calls) {
      auto answer = call.get();
      if (!answer.ok()) continue;
      add_to_members(members, answer.value().members);
      answers_.given[node] = std::move(answer.value());
    }
  }
  return answers_;
}

}  // namespace cairn::node
