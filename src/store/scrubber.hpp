#pragma once

#include "store/reader.hpp"

namespace cairn::store {

/// Until the store stops, checks every shard in cycles, at options.scrub_bytes_per_s, which is not 0.
/// The reader forgets the bad ones.
void scrub(State& state, Reader& reader);

}  // namespace cairn::store
