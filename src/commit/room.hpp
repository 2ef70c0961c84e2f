// Shares out the buffer among open versions. Only unpersisted bytes count: nodes evict the rest by
// themselves when a write needs the space.
#pragma once

#include "commit/open_versions.hpp"

namespace cairn::commit {

/// The part of a capacity that writers may fill. The rest absorbs uneven placement, repair and staging.
constexpr std::uint64_t writable(std::uint64_t capacity) { return capacity - capacity / 12; }

/// Grants room in line order, holds back those for whom there is none, and aborts a version as "buffer
/// full" when it asked not to wait, has waited too long, or when waiting cannot help.
void share_room(CoordinatorState& state, OpenVersions& versions);

}  // namespace cairn::commit
