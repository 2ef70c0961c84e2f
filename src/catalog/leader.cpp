#include "catalog/leader.hpp"

#include <algorithm>

#include "catalog/election.hpp"

namespace cairn::catalog {

Leader::Leader(NodeId self, const Reply& own, Doubt doubt, Sizes sizes)
    : self_(self),
      own_life_(own.life),
      sizes_(sizes),
      predecessor_(own.state.head.coordinator),
      head_(own.state.head),
      history_(sizes.history_bytes) {
  ++head_.term;
  head_.coordinator = self;
  head_.doubt = doubt;
  for (const Write& write : own.history) history_.add(write);
}

Leader::Follower& Leader::follower(NodeId node, Millis now) {
  return followers_.try_emplace(node, Follower{.answered = now}).first->second;
}

template <class Test>
bool Leader::quorum_of(const Test& test) const {
  return head_.seats.each_set([&](const Nodes& set) {
    const auto passes = [&](NodeId node) { return followers_.contains(node) && test(followers_.at(node)); };
    return std::cmp_greater_equal(std::ranges::count_if(set, passes), quorum_among(set));
  });
}

bool Leader::caught_up(NodeId node) const {
  const auto found = followers_.find(node);
  return found != followers_.end() && found->second.ready() && found->second.stamp.ballot == ballot();
}

void Leader::enter(const Ballot& ballot) {
  for (auto& [node, follower] : followers_) follower = {follower.answered, follower.granted, follower.up};
  write({ballot, 1}, head_.seats, {});
}

void Leader::admit(NodeId node, const Reply& promise, Millis now) {
  followers_[node] = {.answered = now,
                      .granted = now,
                      .up = true,
                      .life = promise.life,
                      .stamp = promise.state.head.stamp,
                      .copied = promise.copied};
}

void Leader::write(Stamp stamp, Seats seats, std::vector<Change> changes) {
  const Stamp previous = std::exchange(head_.stamp, stamp);
  head_.seats = std::move(seats);
  if (std::ranges::count(changes, end_of_doubt().key, &Change::key) > 0) head_.doubt = Doubt::none;
  history_.add({previous, head_, std::move(changes)});
}

void Leader::write_next(Seats seats, std::vector<Change> changes) {
  write({ballot(), head_.stamp.sequence + 1}, std::move(seats), std::move(changes));
}

void Leader::submit(std::vector<Change> changes) { operation_ = Operation{std::move(changes)}; }

bool Leader::overtaken_by(const Reply& reply) const {
  return reply.state.head.stamp > head_.stamp || supersedes(reply.state, head_);
}

void Leader::receive(NodeId node, Ticket ticket, const std::optional<Reply>& reply, Calls& calls,
                     Millis now) {
  if (reply && overtaken_by(*reply)) defeat_ = "another node has won a later election";
  if (reply && node == self_ && reply->life != own_life_) defeat_ = "its own copy of the catalog has failed";
  if (!defeat_.empty()) return;

  if (node == self_) {
    for (auto& [other, follower] : followers_) {
      if (follower.reading != ticket) continue;
      follower.reading = 0;
      // Without a page it rests until its next heartbeat.
      follower.up = follower.up && reply && reply->granted;
      if (follower.ready()) send_page(other, follower, *reply, calls);
    }
  }
  Follower& from = follower(node, now);
  const bool was_check = ticket == from.checking;
  if (!was_check && ticket != from.writing) return;
  (was_check ? from.checking : from.writing) = 0;
  from.up = reply.has_value();
  if (!reply) return;
  from.answered = now;
  from.outside = !reply->granted;
  if (from.outside) return from.life.reset();
  from.granted = now;
  from.stamp = std::max(from.stamp, reply->state.head.stamp);
  if (was_check) from.confirmed = ticket;
  // A node answers in order, so a small write that an answered check has overtaken is lost.
  if (!from.bulk && from.writing < ticket) from.writing = 0;
  if (from.writing == 0 && from.reading == 0) from.copied = reply->copied;
}

void Leader::advance(Calls& calls, Millis now) {
  if (!defeat_.empty()) return;
  if (quorum_of([&](const Follower& follower) { return follower.stamp == head_.stamp; }))
    acknowledged_ = head_;
  const bool news = acknowledged_.stamp.ballot != note_.stamp.ballot || acknowledged_.seats != note_.seats;
  if (news || now >= noted_ + timing::note_period) {
    note_ = acknowledged_;
    noted_ = now;
  }
  if (news) hasten_beats();
  if (acknowledged_.stamp == head_.stamp) begin_next(calls);

  const Ticket confirm_after = operation_ ? operation_->confirm_after : 0;
  // It runs for each answer, so it must not look at all nodes.
  Nodes holders = wanted_;
  for (const Nodes* set : {&head_.seats.current, &head_.seats.next}) holders.insert(set->begin(), set->end());
  holders.insert(self_);
  for (const NodeId node : holders) {
    const auto found = followers_.find(node);
    if (found == followers_.end() || !found->second.ready()) continue;
    Follower& follower = found->second;
    const bool seated = head_.seats.contains(node);
    replicate(node, follower, calls);
    if (seated && confirm_after != 0 && follower.confirmed <= confirm_after)
      check(node, follower, calls, now);
  }
}

// Only one write or confirmation is under way at a time, changes of the seats included.
void Leader::begin_next(const Calls& calls) {
  if (operation_ && operation_->begun) {
    const Ticket after = operation_->confirm_after;
    if (after != 0 && !quorum_of([&](const Follower& follower) { return follower.confirmed > after; }))
      return;
    operation_.reset();
  }
  const Seats& seats = head_.seats;
  if (seats.changing()) return write_next({seats.next}, {});
  // A change cannot be called off, and a member that is dead may not count as silent yet.
  const auto ready = [this](NodeId node) { return caught_up(node); };
  if (wanted_ != seats.current &&
      std::cmp_greater_equal(std::ranges::count_if(wanted_, ready), quorum_among(wanted_)) &&
      std::ranges::all_of(wanted_, [&](NodeId node) { return seats.contains(node) || ready(node); }))
    return write_next({seats.current, wanted_}, {});
  if (!operation_) return;

  if (operation_->changes.empty()) {
    operation_->confirm_after = calls.last_ticket();
  } else {
    // The leader's own node is the source of all copies, so it must stay within the history.
    const std::size_t lag = history_.bytes_above(followers_.at(self_).stamp);
    if (lag > 0 && lag + bytes_of(operation_->changes) > sizes_.history_bytes / 2) return;
    write_next(seats, std::move(operation_->changes));
  }
  operation_->begun = true;
}

void Leader::check(NodeId node, Follower& follower, Calls& calls, Millis now) {
  if (follower.checking != 0) return;
  follower.checking =
      calls.send(node, follower.life.value_or(Life{}), Check{ballot(), note_, full_strength_});
  follower.next_beat =
      now + (head_.seats.contains(node) || node == self_ ? timing::member_beat
                                                         : timing::other_beat_among(followers_.size()));
}

void Leader::hasten_beats() {
  for (auto& [node, follower] : followers_) follower.next_beat = 0ms;
}

void Leader::replicate(NodeId node, Follower& follower, Calls& calls) {
  if (follower.stamp == head_.stamp || follower.writing != 0 || follower.reading != 0) return;
  if (auto writes = history_.between(follower.stamp, head_.stamp)) {
    send_write(node, follower, Append{ballot(), std::move(*writes)}, calls);
  } else if (node == self_) {
    defeat_ = "its own copy of the catalog has fallen behind";
  } else if (caught_up(self_)) {
    follower.reading = calls.send(self_, own_life_, Read{follower.copied ? follower.copied->key : ""});
  }
}

void Leader::send_write(NodeId node, Follower& follower, Request::Body body, Calls& calls) {
  follower.bulk = is_bulk(body);
  follower.writing = calls.send(node, *follower.life, std::move(body));
}

// The page is of a later state than the pages before it, so it comes with what has changed in those.
void Leader::send_page(NodeId node, Follower& follower, const Reply& read, Calls& calls) {
  Copy copy{ballot(), follower.copied, read.state.head, {.next = read.page.next}};
  if (copy.from) {
    const auto writes = history_.between(copy.from->stamp, copy.head.stamp);
    if (!writes) return follower.copied.reset();
    for (const Write& write : *writes) {
      std::ranges::copy_if(write.changes, std::back_inserter(copy.page.records),
                           [&](const Change& change) { return change.key < copy.from->key; });
    }
  }
  std::ranges::copy(read.page.records, std::back_inserter(copy.page.records));
  send_write(node, follower, std::move(copy), calls);
}

void Leader::tick(const Membership& members, Millis replace_after, Calls& calls, Millis now, Millis lag) {
  for (const Nodes& set : {head_.seats.current, head_.seats.next}) {
    for (const NodeId node : set) follower(node, now);
  }
  for (const NodeId node : present_nodes(members)) follower(node, now);
  std::erase_if(followers_, [&](const auto& entry) {
    const NodeId node = entry.first;
    return node < members.size() && members[node].retired() && !head_.seats.contains(node) && node != self_;
  });

  Availability nodes;
  for (auto& [node, follower] : followers_) {
    if (now - follower.answered >= patience(silence_among(members.size(), timing::call), {lag}))
      nodes.silent[node] = now - follower.answered;
    else if (follower.ready())
      nodes.ready.insert(node);
  }
  const Seats& seats = head_.seats;
  wanted_ = choose_seats(seats.changing() ? seats.next : seats.current, members, nodes, replace_after);
  const bool was_full = full_strength_;
  full_strength_ = acknowledged_.seats == Seats{wanted_} &&
                   wanted_.size() >= std::min(most_seats(members), active_nodes(members).size()) &&
                   std::ranges::all_of(wanted_, [this](NodeId node) { return caught_up(node); });
  if (full_strength_ != was_full) hasten_beats();

  for (auto& [node, follower] : followers_) {
    if (now >= follower.next_beat) check(node, follower, calls, now);
  }
  // A slow disk gets the whole time of its call, or a large write could never end.
  const auto recent = [&](const Follower& follower) {
    const Millis limit = patience(silence_among(members.size(), timing::patience), {lag});
    return follower.writing != 0 || now - follower.granted < limit;
  };
  if (!recent(followers_.at(self_))) defeat_ = "its own copy of the catalog does not answer";
  if (!quorum_of(recent)) defeat_ = "too few of the catalog's members answer it";
}

void Leader::release(std::optional<NodeId> successor, Calls& calls) {
  if (successor) {
    followers_.at(*successor).writing = 0;
    replicate(*successor, followers_.at(*successor), calls);
  }
  for (const auto& [node, follower] : followers_) {
    if (follower.up) calls.send(node, {}, Release{successor});
  }
}

bool Leader::has_outsider() const {
  return std::ranges::any_of(followers_,
                             [](const auto& entry) { return entry.second.up && entry.second.outside; });
}

bool Leader::misses_outsider() const {
  return std::ranges::any_of(followers_, [this](const auto& entry) {
    return entry.second.up && entry.second.outside && head_.seats.contains(entry.first);
  });
}

std::optional<NodeId> Leader::successor(const Membership& members) const {
  std::optional<NodeId> next;
  for (const NodeId node : head_.seats.changing() ? Nodes{} : head_.seats.current) {
    if (node != self_ && node < members.size() && members[node].active() && caught_up(node) &&
        (!next || stands_before(node, *next, self_)))
      next = node;
  }
  return next;
}

}  // namespace cairn::catalog
