// Ends the doubts with which a term may begin: whether the disks have gone back, and whether the archive has
// moved on. The archive ends them where it can, and otherwise the owner.
#pragma once

#include "commit/core/state.hpp"

namespace cairn::commit {

/// What this term has found in the archive's log.
enum class LogSeen : std::uint8_t { not_yet, older, whole };

/// Sets CoordinatorState::holdup. Call it in each step, after the halts.
void review_holdup(CoordinatorState& state, LogSeen log);

/// Takes the owner's word that the disks are current. Throws Refused if they are known to be older.
void trust_disks(CoordinatorState& state);
/// Also if they are not in doubt, since the owner may know what nothing else can tell.
void accept_older_disks(CoordinatorState& state);

}  // namespace cairn::commit
