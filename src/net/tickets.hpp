// A ticket spares a process's later TLS handshakes the certificate, which is over half of their cost. Only
// that process and the nodes know its key, so whoever can use it as a server is a node. Nodes store nothing.
#pragma once

#include <optional>
#include <string>

namespace cairn::net {

/// A pre-shared key of TLS. It does not stand for a credential.
struct Ticket {
  std::string name;
  std::string key;
};

Ticket issue_ticket(std::string_view cluster_secret);
/// None if this cluster did not issue that name.
std::optional<std::string> key_of_ticket(std::string_view cluster_secret, std::string_view name);

}  // namespace cairn::net
