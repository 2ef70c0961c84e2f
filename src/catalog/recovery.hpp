// One try at replacing the catalog, as far as the nodes take part in it. Between its stages the caller
// reserves a number in the archive, and wins the verdict there. docs/internals/catalog.md has the protocol.
#pragma once

#include "base/membership.hpp"
#include "base/result.hpp"
#include "catalog/election.hpp"

namespace cairn::catalog {

/// The latest records of the nodes that have promised a recovery.
struct Adopted {
  Incarnation incarnation = 0;  ///< 0 if none has any.
  bool behind = false;          ///< A note shows an acknowledged write that they lack.
  Records records;
  /// Every quorum has a member that was heard, and has records of that incarnation. They are free of Doubt.
  bool whole = false;
};

class Recovery {
 public:
  enum class Stage : std::uint8_t {
    polling,
    polled,  ///< It waits for ask_promises.
    polling_again,
    promising,
    confirming,
    reading,
    adopted,  ///< It waits for install.
    installing,
    installed,
    failed,
  };

  /// Polls until three nodes answer.
  explicit Recovery(Sizes sizes) : sizes_(sizes) {}

  /// The number must have been reserved after the poll. Each stopped node must have been off at some moment
  /// after that.
  void ask_promises(Incarnation incarnation, Nodes stopped, Calls& calls);
  /// Only once the verdict is won.
  void install(Records records, Calls& calls);

  void tick(std::shared_ptr<const Membership> members, Calls& calls, Millis now);
  void receive(NodeId node, Ticket ticket, const std::optional<Reply>& reply, Calls& calls);
  /// Lets the nodes stand again.
  void release(Calls& calls) const;

  Stage stage() const { return stage_; }
  /// Whether it has asked nodes to stop serving the old catalog.
  bool holds_nodes() const { return stage_ >= Stage::promising && stage_ < Stage::installed; }
  /// The highest that a node showed in the poll.
  Incarnation highest_incarnation() const;
  /// The refusal that the poll already shows, if too many nodes were silent.
  Status check_poll(const Nodes& stopped) const { return check_silence(before_, stopped); }
  Adopted take_adopted() { return std::move(adopted_); }
  const Status& failure() const { return failure_; }

 private:
  void poll(Calls& calls);
  void take_promise(NodeId node, const Reply& reply, Calls& calls);
  void ask_promise(NodeId node, const Reply& answer, Calls& calls);
  void take_page(NodeId node, const std::optional<Reply>& reply, Calls& calls);
  void send_page(NodeId node, const std::optional<CopyPosition>& from, Calls& calls);
  void conclude(Calls& calls);
  Status check_silence(const Replies& replies, const Nodes& stopped) const;
  bool may_go_on(const Replies& replies);
  void adopt(Calls& calls);
  void give_up(Status why);

  Sizes sizes_;
  Stage stage_ = Stage::polling;
  std::shared_ptr<const Membership> members_;
  std::map<NodeId, Ticket> awaited_;
  Millis next_call_{0};

  Incarnation incarnation_ = 0;
  Nodes stopped_;
  Replies before_;    ///< The first poll.
  Replies answers_;   ///< For each node, the reply that the request for its promise is based on.
  Replies promises_;  ///< Those that were granted.
  Adopted adopted_;
  Head first_;
  Records records_;  ///< Of the first state.
  std::size_t installed_ = 0;
  Status failure_;
};

/// The refusal of a recovery that the old catalog has overtaken.
Status overtaken();

}  // namespace cairn::catalog
