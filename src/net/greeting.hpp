// Asks which of some addresses have a node of another cluster, for which this process has no credential.
#pragma once

#include <map>
#include <set>
#include <stop_token>

#include "base/config.hpp"
#include "net/handshake.hpp"

namespace cairn::net {

struct Greeted {
  /// The servers that have proved that they have the key. One of another protocol version has no name.
  std::map<Address, Caller> answers;
  /// The ports of live hosts that neither refused the connection nor said anything, as a paused process's do.
  std::set<Address> silent;
};

/// `node_key` is the public half. Any other listener gets nothing but the start of a TLS handshake.
Greeted greet(const std::set<Address>& addresses, std::string_view node_key, Millis wait,
              const std::stop_token& stop);

}  // namespace cairn::net
