#pragma once

#include <list>
#include <optional>

#include "base/gauge.hpp"
#include "net/outbox.hpp"
#include "net/tuning.hpp"

namespace cairn::net {

/// One connection's bulk replies, from when they are ready until the client confirms them. Few have a turn
/// at a time, so a client that stops reading cannot use up the window.
class PacedReplies {
 public:
  void queue(std::uint64_t call, Outgoing reply) { waiting_.emplace_back(call, std::move(reply)); }

  /// The reply for which to get a turn now, if there is one.
  const Outgoing* next_to_offer() {
    if (offered_ || waiting_.empty() || sent_.size() >= tuning::unconfirmed_replies) return nullptr;
    offered_ = true;
    return &waiting_.front().second;
  }

  /// Whether a turn has been asked for.
  bool offered() const { return offered_; }
  /// That turn is not wanted now.
  void withdraw_offer() { offered_ = false; }
  bool waiting() const { return !waiting_.empty(); }
  /// Returns how many that had not been sent it has dropped.
  std::size_t drop(std::uint64_t call) {
    return std::erase_if(waiting_, [call](const auto& reply) { return reply.first == call; });
  }
  /// Gives up those that have not been sent, and returns their calls.
  std::vector<std::uint64_t> shed() {
    std::vector<std::uint64_t> calls;
    for (const auto& [call, reply] : std::exchange(waiting_, {})) calls.push_back(call);
    return calls;
  }

  /// That turn has come, and a reply is waiting. Returns the call and its reply.
  std::pair<std::uint64_t, Outgoing> take(std::shared_ptr<Window::Turn> turn, Millis now) {
    offered_ = false;
    sent_.emplace_back(std::move(turn), now, body_bytes_of(waiting_.front().second));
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

  std::list<std::pair<std::uint64_t, Outgoing>> waiting_;
  std::list<Sent> sent_;
  bool offered_ = false;
};

}  // namespace cairn::net
