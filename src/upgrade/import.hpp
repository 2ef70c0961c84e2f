// The first step of an upgrade from 0.1.0 or 0.2.0. Each node turns its own etcd member into a state of the
// catalog. The ordinary election then picks the latest, as Raft would have.
#pragma once

#include "base/config.hpp"
#include "catalog/head.hpp"
#include "upgrade/old_catalog.hpp"

namespace cairn::upgrade {

/// Call it with the node's folder locked, before its catalog opens. Does nothing unless the folder is old.
/// After a crash it starts again from the old files, which it does not change.
void import_old_catalog(const ClusterConfig& config, NodeId self);

/// Its stamp is lower than any that an election gives, differs from every other node's, and orders the
/// members as their logs are. Throws Refused for a log that is too long for that.
catalog::Head imported_head(const OldMember& member, NodeId self, const std::vector<NodeId>& active);

}  // namespace cairn::upgrade
