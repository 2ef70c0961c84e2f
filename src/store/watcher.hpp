#pragma once

#include "store/janitor.hpp"

namespace cairn::store {

/// Until the store stops, a few times a second: notices files that have vanished, asks the file system for
/// its free space, and closes files that have been left idle.
void watch(State& state, Janitor& janitor);

}  // namespace cairn::store
