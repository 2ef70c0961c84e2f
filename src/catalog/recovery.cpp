#include "catalog/recovery.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "catalog/diagnosis.hpp"
#include "catalog/seating.hpp"

namespace cairn::catalog {
namespace {

// A first state has nothing of its own, so it ranks as the state that it was made from.
const Stamp& origin(const Head& head) { return head.is_first() ? head.adopted : head.stamp; }

// The seats may name nodes that this one's list lacks.
Nodes known_nodes(const Membership& members, const Replies& replies) {
  const std::vector<NodeId> present = present_nodes(members);
  Nodes nodes(present.begin(), present.end());
  for (const auto& [node, reply] : replies) {
    const Seats& seats = reply.state.latest().seats;
    for (const Nodes& set : {seats.current, seats.next}) {
      std::ranges::copy_if(set, std::inserter(nodes, nodes.end()),
                           [&](NodeId seat) { return seat >= members.size(); });
    }
  }
  return nodes;
}

bool would_elect(Replies replies) {
  for (auto& [node, reply] : replies) reply.granted = true;
  const auto holder = most_recent(replies);
  return holder && count_votes(replies.at(*holder).state.head, replies) >= Votes::cold;
}

}  // namespace

Status overtaken() {
  return failure(Errc::refused,
                 "the catalog's members, a cluster on the same archive or another recovery have been active "
                 "since this recovery began, so "
                 "nothing was replaced; bring back every node that can return, and see `cairn status`. To "
                 "try a recovery out, use a copy of the archive and `--trial`");
}

void Recovery::tick(std::shared_ptr<const Membership> members, Calls& calls, Millis now) {
  members_ = std::move(members);
  if (now < next_call_) return;
  next_call_ = now + timing::member_beat;
  if (stage_ == Stage::polling && awaited_.empty()) {
    before_.clear();
    poll(calls);
  }
  if (!holds_nodes()) return;
  // While they hear it, they neither stand nor help another to, which would make it void.
  for (const auto& [node, promise] : promises_) calls.send(node, promise.life, Check{promise.state.promised});
}

void Recovery::poll(Calls& calls) {
  for (const NodeId node : present_nodes(*members_)) awaited_[node] = calls.send(node, {}, Poll{});
}

Incarnation Recovery::highest_incarnation() const {
  Incarnation highest = 0;
  for (const auto& [node, answer] : before_) highest = std::max(highest, answer.state.promised.highest());
  return highest;
}

// It polls again first, so that a recovery which cannot go on leaves no promises behind.
void Recovery::ask_promises(Incarnation incarnation, Nodes stopped, Calls& calls) {
  incarnation_ = incarnation;
  stopped_ = std::move(stopped);
  stage_ = Stage::polling_again;
  poll(calls);
}

void Recovery::receive(NodeId node, Ticket ticket, const std::optional<Reply>& reply, Calls& calls) {
  const auto call = awaited_.find(node);
  if (call == awaited_.end() || call->second != ticket) return;
  awaited_.erase(call);
  if (stage_ == Stage::reading) {
    take_page(node, reply, calls);
  } else if (stage_ == Stage::confirming) {
    if (!reply || !reply->granted) promises_.erase(node);
  } else if (reply && stage_ == Stage::promising) {
    take_promise(node, *reply, calls);
  } else if (reply && stage_ == Stage::installing) {
    if (reply->state.head.incarnation() == incarnation_) {
      ++installed_;
    } else if (reply->granted) {
      send_page(node, reply->copied, calls);
    }
  } else if (reply) {
    (stage_ == Stage::polling ? before_ : answers_)[node] = *reply;
  }
  if (awaited_.empty()) conclude(calls);
}

void Recovery::conclude(Calls& calls) {
  if (stage_ == Stage::polling && before_.size() >= quorum) {
    stage_ = Stage::polled;
  } else if (stage_ == Stage::polling_again && may_go_on(answers_)) {
    stage_ = Stage::promising;
    for (const auto& [node, answer] : answers_) ask_promise(node, answer, calls);
  } else if (stage_ == Stage::promising && !promises_.empty()) {
    // The promises must all hold at one moment. A node may lose its own before another has given one.
    stage_ = Stage::confirming;
    for (const auto& [node, promise] : promises_)
      awaited_[node] = calls.send(node, promise.life, Check{promise.state.promised});
  } else if (stage_ == Stage::promising || stage_ == Stage::confirming) {
    std::erase_if(answers_, [this](const auto& answer) { return !promises_.contains(answer.first); });
    if (may_go_on(answers_)) adopt(calls);
  } else if (stage_ == Stage::installing) {
    stage_ = Stage::installed;
    if (installed_ + 1 < first_.seats.current.size())
      give_up(cairn::failure(Errc::unavailable, "too few nodes have stored the new catalog"));
  }
}

Status Recovery::check_silence(const Replies& replies, const Nodes& stopped) const {
  Nodes silent = known_nodes(*members_, replies);
  std::erase_if(silent, [&](NodeId node) { return stopped.contains(node) || replies.contains(node); });
  if (silent.size() < quorum) return {};
  return cairn::failure(Errc::refused,
                        "nodes {} are silent, and may still be serving; a recovery would lose all that they "
                        "acknowledge. Reconnect them, or make sure that they are off and run `cairn recover "
                        "--yes --stopped {}`",
                        fmt::join(silent, ", "), fmt::join(silent, " --stopped "));
}

bool Recovery::may_go_on(const Replies& replies) {
  Nodes witnesses;
  bool rival = false;
  for (const auto& [node, reply] : replies) {
    const auto before = before_.find(node);
    const Ballot& promised = reply.state.promised;
    if (before != before_.end() && before->second.life == reply.life &&
        before->second.state.promised == promised)
      witnesses.insert(node);
    rival |= promised.highest() > highest_incarnation() && before != before_.end();
    rival |= promised.highest() >= incarnation_;
  }
  Nodes unknown = known_nodes(*members_, replies);
  std::erase_if(unknown, [&](NodeId node) { return stopped_.contains(node) || witnesses.contains(node); });
  const bool undisturbed = witnesses.size() >= quorum && unknown.size() < quorum;

  if (Status silence = check_silence(replies, stopped_); !silence.ok()) {
    give_up(std::move(silence));
  } else if (replies.size() < quorum) {
    give_up(cairn::failure(Errc::unavailable, "a catalog needs {} nodes, and fewer answer", quorum));
  } else if (rival || !(undisturbed || would_elect(replies))) {
    give_up(overtaken());
  }
  return stage_ != Stage::failed;
}

void Recovery::ask_promise(NodeId node, const Reply& answer, Calls& calls) {
  Ballot ballot = answer.state.promised;
  ballot.recovery = incarnation_;
  awaited_[node] = calls.send(node, answer.life, Promise{ballot, answer.state.promised});
}

// A catalog that halts or cannot be loaded may keep electing, and must not outrun its recovery.
void Recovery::take_promise(NodeId node, const Reply& reply, Calls& calls) {
  Reply& answer = answers_.at(node);
  const Ballot polled = answer.state.promised;
  if (reply.granted) {
    answer = promises_[node] = reply;
    answer.state.promised = polled;
  } else if (reply.state.promised.highest() <= polled.highest()) {
    answer = reply;
    ask_promise(node, answer, calls);
  }
}

void Recovery::adopt(Calls& calls) {
  Nodes answering;
  for (const auto& [node, promise] : promises_) answering.insert(node);
  const auto& [source, best] = *std::ranges::max_element(
      promises_, {}, [](const auto& promise) { return origin(promise.second.state.head); });
  first_ = first_head(incarnation_, founding_seats(*members_, answering));
  first_.adopted = origin(best.state.head);
  adopted_.incarnation = best.state.head.incarnation();
  adopted_.behind = std::ranges::any_of(
      promises_, [this](const auto& promise) { return promise.second.state.note.stamp > first_.adopted; });
  const auto has_records = [this](NodeId node) {
    return promises_.contains(node) && promises_.at(node).state.head.incarnation() == adopted_.incarnation;
  };
  adopted_.whole = best.state.head.exists() && best.state.head.seats.each_set([&](const Nodes& seats) {
    return std::ranges::count_if(seats, has_records) + quorum_among(seats) > seats.size();
  });
  adopted_.whole &= doubt_of(best.state.head, promises_) == Doubt::none;
  stage_ = Stage::reading;
  awaited_[source] = calls.send(source, best.life, Read{});
}

void Recovery::take_page(NodeId node, const std::optional<Reply>& reply, Calls& calls) {
  if (!reply || !reply->granted)
    return give_up(cairn::failure(Errc::unavailable, "node {} did not give its copy of the catalog", node));
  if (reply->state != promises_.at(node).state) return give_up(overtaken());
  for (const Change& record : reply->page.records)
    adopted_.records.emplace_hint(adopted_.records.end(), record.key, record.value.value());
  if (reply->page.next) {
    awaited_[node] = calls.send(node, reply->life, Read{*reply->page.next});
  } else {
    stage_ = Stage::adopted;
  }
}

void Recovery::install(Records records, Calls& calls) {
  records_ = std::move(records);
  stage_ = Stage::installing;
  for (const NodeId node : first_.seats.current) {
    if (promises_.contains(node)) send_page(node, std::nullopt, calls);
  }
}

void Recovery::send_page(NodeId node, const std::optional<CopyPosition>& from, Calls& calls) {
  const Reply& promise = promises_.at(node);
  Copy copy{promise.state.promised, from, first_};
  auto next = records_.lower_bound(from ? from->key : "");
  for (std::size_t bytes = 0; next != records_.end() && bytes < sizes_.page_bytes; ++next)
    bytes += copy.page.records.emplace_back(Change{next->first, next->second}).bytes();
  if (next != records_.end()) copy.page.next = next->first;
  awaited_[node] = calls.send(node, promise.life, std::move(copy));
}

void Recovery::give_up(Status why) {
  stage_ = Stage::failed;
  failure_ = std::move(why);
}

void Recovery::release(Calls& calls) const {
  for (const auto& [node, promise] : promises_) calls.send(node, {}, Release{});
}

}  // namespace cairn::catalog
