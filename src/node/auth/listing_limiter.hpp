// Lets only as many questions with long answers through at once as the node has memory for.
#pragma once

#include "base/budget.hpp"
#include "net/rpc.hpp"

namespace cairn::node {

/// Safe on many threads.
class ListingLimiter {
 public:
  ListingLimiter(std::size_t memory_bytes, const net::Router& router)
      : router_(router), clients_(memory_bytes / 2), forwarded_(memory_bytes / 2) {}

  /// Routes any other message at once. A failure goes to `respond`.
  void route(const std::shared_ptr<net::Peer>& peer, net::Incoming in, const net::Respond& respond);

 private:
  /// Null if the message need not wait.
  Budget* budget_for(const net::Peer& peer, const net::Incoming& in);

  const net::Router& router_;
  /// A client's question holds the first while it waits for the second, perhaps on another node.
  Budget clients_;
  Budget forwarded_;
};

}  // namespace cairn::node
