// Finds the open versions of which a node has lost shards. Until they are repaired, the cluster must
// not be said to have a disk to spare.
// A version of which no node has kept a copy, as when all have restarted, counts as one of them.
#pragma once

#include "commit/versions/open_versions.hpp"

namespace cairn::commit {

/// Takes in what the node holds now, and the copy that it has kept for all; see OpenCopies.
/// `last_up` is when the batch's node was last up before it.
void note_open_shards(const CoordinatorState& state, OpenVersions& versions, const Batch& batch,
                      Millis last_up);

/// Empty if the version lacks nothing.
std::string name_open_loss(const CoordinatorState& state, const OpenVersion& version);
/// The same for a restart that may yet turn out to be a loss.
std::string name_fresh_restart(const CoordinatorState& state, const OpenVersion& version);
/// Whether the node is known to have all the version's shards that it ever reported.
bool kept_its_shards(const OpenVersion& version, NodeId node);
/// A repair has left the version whole.
void forget_open_losses(const CoordinatorState& state, OpenVersion& version);

}  // namespace cairn::commit
