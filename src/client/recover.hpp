// Has a node carry out `cairn recover`.
#pragma once

#include <cairn/status.hpp>

#include <set>

#include "client/session.hpp"

namespace cairn::client {

/// `stopped` are silent nodes that the administrator knows not to be running.
RecoverReport recover(Session& session, const Patience& patience, const std::set<NodeId>& stopped = {});

}  // namespace cairn::client
