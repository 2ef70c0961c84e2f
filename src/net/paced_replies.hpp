#pragma once

#include <list>
#include <optional>

#include "base/gauge.hpp"
#include "net/outbox.hpp"
#include "net/precedence.hpp"
#include "net/tuning.hpp"

namespace cairn::net {

/// One connection's bulk replies, from when they are ready until the client confirms them. Few have a turn
/// at a time, so a client that stops reading cannot use up the window.
class PacedReplies {
 public:
  struct Waiting : Outgoing {
    std::uint64_t call;
  };

  void queue(std::uint64_t call, Outgoing reply) {
    join_by_precedence(waiting_, Waiting{std::move(reply), call});
  }

  /// Whether a turn could be used.
  bool ready() const { return waiting() && sent_.size() < tuning::unconfirmed_replies; }
  /// The reply for which to get a turn now, if there is one. It does not wait for a lesser one's turn.
  const Outgoing* next_to_offer() {
    if (!ready() || offered_ >= waiting_.front().precedence) return nullptr;
    offered_ = waiting_.front().precedence;
    return &waiting_.front();
  }

  /// Whether a turn has been asked for.
  bool offered() const { return offered_.has_value(); }
  /// That turn is not wanted now.
  void withdraw_offer() { offered_.reset(); }
  bool waiting() const { return !waiting_.empty(); }
  /// Returns how many that had not been sent it has dropped.
  std::size_t drop(std::uint64_t call) {
    return std::erase_if(waiting_, [call](const auto& reply) { return reply.call == call; });
  }
  /// Gives up those that have not been sent, and returns their calls.
  std::vector<std::uint64_t> shed() {
    std::vector<std::uint64_t> calls;
    for (const Waiting& reply : std::exchange(waiting_, {})) calls.push_back(reply.call);
    return calls;
  }

  /// That turn has come, and a reply is waiting.
  Waiting take(std::shared_ptr<Window::Turn> turn, Millis now) {
    offered_.reset();
    sent_.emplace_back(std::move(turn), now, body_bytes_of(waiting_.front()));
    auto next = std::move(waiting_.front());
    waiting_.pop_front();
    return next;
  }

  /// Returns the size of the reply. Throws Invalid if none is on its way.
  std::size_t confirm() {
    if (sent_.empty()) fail(Errc::invalid, "the client confirmed a reply that was not sent");
    const std::size_t bytes = sent_.front().bytes;
    sent_.pop_front();
    return bytes;
  }

  /// Those that were sent by then stop holding up other clients.
  void yield_link(Millis then) {
    for (Sent& sent : sent_) {
      if (sent.turn && sent.at <= then) sent.turn->yield_link();
    }
  }
  /// All stop holding up this client too.
  void end_turns() {
    for (Sent& sent : sent_) sent.turn.reset();
  }

  std::optional<Millis> unconfirmed_for(Millis now) const {
    return sent_.empty() ? std::nullopt : std::optional(now - sent_.front().at);
  }

 private:
  struct Sent {
    std::shared_ptr<Window::Turn> turn;
    Millis at;
    std::size_t bytes;
    Gauge::Busy busy{Way::link_out};
  };

  std::list<Waiting> waiting_;
  std::list<Sent> sent_;
  std::optional<std::uint8_t> offered_;  ///< With this precedence.
};

}  // namespace cairn::net
