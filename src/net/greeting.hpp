// Asks which of some addresses have a node of another cluster, for which this process has no credential.
#pragma once

#include <map>
#include <set>
#include <stop_token>

#include "base/config.hpp"
#include "net/handshake.hpp"

namespace cairn::net {

/// Has the servers that have proved within `wait` that they have the key whose public half this is. One of
/// another protocol version has no name. Any other listener gets nothing but the start of a TLS handshake.
std::map<Address, Caller> greet(const std::set<Address>& addresses, std::string_view node_key, Millis wait,
                                const std::stop_token& stop);

}  // namespace cairn::net
