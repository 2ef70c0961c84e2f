#pragma once

#include "store/state.hpp"

namespace cairn::store {

/// Fills empty holdings from the folder, before any other duty runs. What it lists is whole and durable;
/// the rest is deleted. Throws Refused for a newer format, and IoError.
void recover(State& state);

}  // namespace cairn::store
