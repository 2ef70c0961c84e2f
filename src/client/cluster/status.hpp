#pragma once

#include "client/cluster/session.hpp"

namespace cairn::client {

/// Store::status. A node passes the `caller` for whom it asks.
ClusterStatus survey_cluster(Session& session, const StatusOptions& options,
                             CredentialId caller = CredentialId::node);

}  // namespace cairn::client
