// One try at a ballot: a poll of all nodes, and then promises from the lives that answered it.
#pragma once

#include "catalog/calls.hpp"

namespace cairn::catalog {

using Replies = std::map<NodeId, Reply>;

enum class Votes : std::uint8_t {
  outdated,  ///< The replies show a later state, which must be adopted instead.
  too_few,
  cold,    ///< Enough to outvote one old or empty disk.
  steady,  ///< A quorum that has forgotten nothing.
};

/// Whether these replies let a candidate adopt its own state.
Votes count_votes(const Head& own, const Replies& replies);
/// Whether every quorum has a member that is steady by these replies, so that the catalog has not been down.
bool stayed_up(const Head& own, const Replies& replies);
/// A state is free of doubt if every quorum has a member whose host remembers no later one.
Doubt doubt_of(const Head& head, const Replies& promises);
/// Whether the node knows of an acknowledged state above that one, or of a later incarnation.
bool supersedes(const Durable& state, const Head& head);

class Election {
 public:
  /// Polls the nodes.
  Election(const Nodes& nodes, Calls& calls);

  /// Returns whether this is a promise that was granted. No reply means that the call failed.
  bool receive(NodeId node, Ticket ticket, const std::optional<Reply>& reply);
  /// Ends the poll, and asks those that granted it to promise a ballot above all that they know.
  void ask_promises(Incarnation incarnation, bool fetch_history, Calls& calls,
                    std::uint64_t least_number = 0);

  /// Takes no more answers to the poll.
  void close_poll() { awaited_.clear(); }
  /// The highest recovery that a node has promised, of those that granted the poll.
  Incarnation promised_recovery() const;
  /// The nodes that have promised a recovery above that incarnation now count as silent.
  void ignore_promised(Incarnation incarnation);

  /// Empty during the poll.
  const std::optional<Ballot>& ballot() const { return ballot_; }
  const Replies& answers() const { return answers_; }
  const Replies& promises() const { return promises_; }
  /// The calls that are under way.
  const std::map<NodeId, Ticket>& awaited() const { return awaited_; }
  /// How many of the polled nodes have not granted the poll, or once that is over, the promise.
  std::size_t unheard() const;

 private:
  std::size_t polled_;
  std::map<NodeId, Ticket> awaited_;
  std::optional<Ballot> ballot_;
  Replies answers_;
  Replies promises_;
};

}  // namespace cairn::catalog
