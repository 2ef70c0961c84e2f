#pragma once

#include "store/state.hpp"

namespace cairn::store {

/// Fills empty holdings from the folder, before any other duty runs. What it lists is whole and durable;
/// the rest is deleted, but for files in which a read has failed. Throws Refused for a newer format, and
/// IoError.
void recover(State& state);

/// Scans those files again, less and less often, until none is left or the store stops.
void rescan(State& state);

}  // namespace cairn::store
