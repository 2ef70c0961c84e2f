// What each of a client's messages demands of its credential.
#pragma once

#include "commit/protocol/grant.hpp"
#include "net/network.hpp"

namespace cairn::node {

struct RequiredAccess {
  commit::Access access = commit::Access::administer;
  /// Reads the transaction to whose run that access is needed, if there is one.
  TxnId (*txn)(const net::Incoming&) = nullptr;
  bool confirmed = true;  ///< Otherwise a credential that waits will do.
};

/// A type that has not been classified is for administrators. Throws Refused for one that only nodes send.
RequiredAccess demand_of(std::uint16_t type);

}  // namespace cairn::node
