// The calls that a proposer wants made.
#pragma once

#include <utility>

#include "catalog/history.hpp"
#include "catalog/tuning.hpp"

namespace cairn::catalog {

/// Names a call. They rise, and 0 is none.
using Ticket = std::uint64_t;

struct Call {
  Ticket ticket = 0;
  Request request;
  Millis timeout{0};
};

/// Whether it may be large, or have a large reply. A node answers the others in the order of their sending.
inline bool is_bulk(const Request::Body& body) {
  const auto* append = std::get_if<Append>(&body);
  if (append == nullptr) return std::holds_alternative<Copy>(body) || std::holds_alternative<Read>(body);
  std::size_t bytes = 0;
  for (const Write& write : append->writes) bytes += bytes_of(write.changes);
  return bytes > bulk_bytes;
}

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
