// The coordinator's side of HighWater.
#pragma once

#include "commit/core/state.hpp"
#include "commit/protocol/high_water.hpp"

namespace cairn::commit {

HighWater high_water(const CoordinatorState& state);
/// Call it before a version is marked, lost or pruned.
void note_reviser(CoordinatorState& state);
/// Throws Lost if the catalog lacks some of what it had then, and no recovery has accepted that since.
void check_reached(const CoordinatorState& state, const HighWater& seen);

}  // namespace cairn::commit
