// Finds the open versions of which a node has lost shards. Repair goes by a version's index, so it cannot
// mend them before they finish, and until then the cluster must not be said to have a disk to spare.
// A version of which no node has kept a copy, as when all have restarted, counts as one of them.
#pragma once

#include "commit/versions/open_versions.hpp"

namespace cairn::commit {

/// Takes in what the node holds now, and the copy that it has kept for all; see OpenCopies.
/// `last_up` is when the batch's node was last up before it.
void note_open_shards(const CoordinatorState& state, OpenVersions& versions, const Batch& batch,
                      Millis last_up);

/// Adds them to those that await repair.
void describe_open_losses(const CoordinatorState& state, const OpenVersions& versions, Health& health);

}  // namespace cairn::commit
