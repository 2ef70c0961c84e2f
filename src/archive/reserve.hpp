// Room that is set aside in the archive, since nothing is freed until its prune is in the log.
#pragma once

#include "archive/archive.hpp"

namespace cairn::archive {

/// For a write without which no prune can enter the log. If it fails, it is repeated with more room.
void write_with_reserve(Archive& archive, const Patience& patience, const std::function<void()>& write);
/// Sets aside as much as fits.
void keep_reserve(Archive& archive, const Patience& patience);
/// Puts back what has been spent, or throws. An archive that takes no part passes, as it may forbid them.
void restore_reserve(Archive& archive, const Patience& patience);

}  // namespace cairn::archive
