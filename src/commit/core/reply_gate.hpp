// The coordinator's one safety gate. A ruling or event leaves only when every change made before it is
// durable. An answer or a refusal also waits for proof that the term was still held after it was asked for.
#pragma once

#include <deque>

#include "catalog/records.hpp"
#include "commit/protocol/events.hpp"
#include "commit/protocol/messages.hpp"
#include "commit/protocol/queries.hpp"

namespace cairn::commit {

/// Chosen by whoever passes a question in, to match the answer to it.
using Ticket = std::uint64_t;

struct Output {
  std::vector<std::pair<NodeId, NodeUpdate>> rulings;
  std::vector<std::pair<Ticket, Answer>> answers;
  std::vector<Event> events;
};

class ReplyGate {
 public:
  void add(std::vector<catalog::Change> changes);
  void add(NodeId node, NodeUpdate ruling) { rulings_.push_back({last_write_, {node, std::move(ruling)}}); }
  void add(Event event) { events_.push_back({last_write_, std::move(event)}); }
  void add(Ticket ticket, Answer answer);
  /// Holds what is added from now on until the term has been confirmed, as a change would.
  void confirm_first();
  /// Asks for a check of the term, though nothing waits for it.
  void want_confirmation() { wanted_ = true; }

  /// The next write for the catalog, if there is one and none is under way. With no changes, the term is
  /// only to be confirmed.
  std::optional<std::vector<catalog::Change>> begin_flush();
  /// That write is durable.
  void end_flush() { done_ = begun_; }
  /// Flushes are numbered from 1. A ruling that is added now leaves when this one is done.
  std::uint64_t last_write() const { return last_write_; }
  std::uint64_t done() const { return done_; }
  bool writing() const { return done_ < last_write_; }

  Output release();

 private:
  template <class Item>
  struct Held {
    std::uint64_t flush;
    Item item;
  };

  std::uint64_t begun_ = 0;
  std::uint64_t done_ = 0;
  std::uint64_t last_write_ = 0;
  bool wanted_ = false;
  std::vector<catalog::Change> changes_;
  std::deque<Held<std::pair<NodeId, NodeUpdate>>> rulings_;
  std::deque<Held<std::pair<Ticket, Answer>>> answers_;
  std::deque<Held<Event>> events_;
};

}  // namespace cairn::commit
