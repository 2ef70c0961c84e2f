// Mutual TLS for etcd's ports, derived from the cluster's secret so that nothing has to be handed out.
#pragma once

#include <string>

#include "catalog/roster.hpp"
#include "net/certificates.hpp"

namespace cairn::catalog {

using Credentials = net::Pem;

/// Each catalog has its own authority, so no message meant for one can reach another on the same ports.
/// The certificates are valid whatever the clocks say.
Credentials derive_credentials(const std::string& secret, CatalogId catalog, const std::string& host);

}  // namespace cairn::catalog
