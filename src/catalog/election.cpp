#include "catalog/election.hpp"

#include <algorithm>

namespace cairn::catalog {
namespace {

bool in_every_quorum(const Seats& seats, const Replies& replies, const auto& test) {
  const auto passes = [&](NodeId node) { return replies.contains(node) && test(replies.at(node)); };
  return seats.each_set(
      [&](const Nodes& set) { return std::ranges::count_if(set, passes) + quorum_among(set) > set.size(); });
}

}  // namespace

bool supersedes(const Durable& state, const Head& head) {
  return state.note.stamp > head.stamp || state.promised.incarnation > head.incarnation();
}

Votes count_votes(const Head& own, const Replies& replies) {
  Nodes steady;
  Nodes disks;
  Nodes empty;
  bool ahead = false;
  for (const auto& [node, reply] : replies) {
    if (supersedes(reply.state, own)) return Votes::outdated;
    if (reply.state.head.stamp > own.stamp) {
      ahead = true;
    } else if (reply.granted && reply.state.latest().incarnation() != own.incarnation()) {
      empty.insert(node);
    } else if (reply.granted) {
      disks.insert(node);
      if (reply.steady && reply.state.head.incarnation() == own.incarnation()) steady.insert(node);
    }
  }
  const auto among = [](const Nodes& set, const Nodes& nodes) -> std::size_t {
    return std::ranges::count_if(set, [&](NodeId node) { return nodes.contains(node); });
  };
  const auto steady_quorum = [&](const Nodes& set) { return among(set, steady) >= quorum_among(set); };
  // What a steady quorum lacks was never acknowledged.
  if (own.seats.each_set(steady_quorum)) return Votes::steady;
  if (ahead) return Votes::outdated;
  const auto all_but_one = [&](const Nodes& set) {
    return steady_quorum(set) ||
           among(set, disks) + std::min<std::size_t>(among(set, empty), 1) + 1 >= set.size();
  };
  return own.exists() && own.seats.each_set(all_but_one) ? Votes::cold : Votes::too_few;
}

bool stayed_up(const Head& own, const Replies& replies) {
  return in_every_quorum(own.seats, replies, [](const Reply& reply) { return reply.steady; });
}

Doubt doubt_of(const Head& head, const Replies& promises) {
  const auto vouches = [&](const Reply& reply) {
    return reply.remembered && *reply.remembered <= head.stamp;
  };
  if (head.is_first() || in_every_quorum(head.seats, promises, vouches)) return head.doubt;
  const auto disproves = [&](const auto& promise) { return promise.second.remembered > head.stamp; };
  return std::max(head.doubt, std::ranges::any_of(promises, disproves) ? Doubt::older : Doubt::unvouched);
}

Election::Election(const Nodes& nodes, Calls& calls) : polled_(nodes.size()) {
  for (const NodeId node : nodes) awaited_[node] = calls.send(node, {}, Poll{});
}

bool Election::receive(NodeId node, Ticket ticket, const std::optional<Reply>& reply) {
  const auto call = awaited_.find(node);
  if (call == awaited_.end() || call->second != ticket) return false;
  awaited_.erase(call);
  if (!reply || (ballot_ && !reply->granted)) return false;
  (ballot_ ? promises_ : answers_)[node] = *reply;
  return ballot_.has_value();
}

std::size_t Election::unheard() const {
  return polled_ - std::ranges::count_if(ballot_ ? promises_ : answers_,
                                         [](const auto& reply) { return reply.second.granted; });
}

Incarnation Election::promised_recovery() const {
  Incarnation highest = 0;
  for (const auto& [node, answer] : answers_) {
    if (answer.granted) highest = std::max(highest, answer.state.promised.recovery);
  }
  return highest;
}

void Election::ignore_promised(Incarnation incarnation) {
  std::erase_if(answers_,
                [&](const auto& answer) { return answer.second.state.promised.recovery > incarnation; });
}

void Election::ask_promises(Incarnation incarnation, bool fetch_history, Calls& calls,
                            std::uint64_t least_number) {
  Ballot highest{incarnation};
  for (const auto& [node, answer] : answers_)
    highest = std::max({highest, answer.state.promised, answer.remembered.value_or(Stamp{}).ballot});
  ballot_ = {incarnation, std::max(highest.number + 1, least_number)};
  awaited_.clear();
  for (const auto& [node, answer] : answers_) {
    if (!answer.granted) continue;
    const Promise promise{*ballot_, answer.state.promised, fetch_history && node == calls.self()};
    awaited_[node] = calls.send(node, answer.life, promise);
  }
}

}  // namespace cairn::catalog
