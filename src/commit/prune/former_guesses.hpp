// Up to release 0.6.0, the store guessed some versions' parents, and every prune spared what a wrong guess
// would have cost. Those versions are pinned instead, which their owner can see and undo.
#pragma once

#include "commit/core/state.hpp"

namespace cairn::commit {

/// Call it before any rule is applied. It acts once in a term, and pins nothing twice.
void pin_what_guesses_spared(CoordinatorState& state);

}  // namespace cairn::commit
