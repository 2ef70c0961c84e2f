// Mutual TLS for etcd's ports, derived from the cluster's secret so that nothing has to be handed out.
#pragma once

#include <string>

#include "catalog/roster.hpp"

namespace cairn::catalog {

/// PEM text.
struct Credentials {
  std::string authority;
  std::string certificate;  ///< For use as a server on `host`, and as a client.
  std::string key;
};

/// Each catalog has its own authority, so no message meant for one can reach another on the same ports.
/// The certificates are valid whatever the clocks say.
Credentials derive_credentials(const std::string& secret, CatalogId catalog, const std::string& host);

}  // namespace cairn::catalog
