// The calls that a proposer wants made.
#pragma once

#include <utility>

#include "catalog/messages.hpp"
#include "catalog/tuning.hpp"

namespace cairn::catalog {

/// Names a call. They rise, and 0 is none.
using Ticket = std::uint64_t;

struct Call {
  Ticket ticket = 0;
  Request request;
  Millis timeout{0};
};

class Calls {
 public:
  explicit Calls(NodeId self) : self_(self) {}

  NodeId self() const { return self_; }
  Ticket last_ticket() const { return last_; }

  Ticket send(NodeId to, Life life, Request::Body body) {
    const bool quick = std::holds_alternative<Poll>(body) || std::holds_alternative<Check>(body);
    calls_.push_back(
        {++last_, {self_, to, std::move(life), std::move(body)}, quick ? timing::call : timing::disk_call});
    return last_;
  }
  std::vector<Call> take() { return std::exchange(calls_, {}); }

 private:
  NodeId self_;
  Ticket last_ = 0;
  std::vector<Call> calls_;
};

}  // namespace cairn::catalog
