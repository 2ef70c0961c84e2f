// Applies a run's DrainRule. A version commits as `optional`. If a newer fit one supersedes it before its
// upload begins, it is skipped, or set `aside` if it is the one before the newest. Until it is skipped,
// whatever comes to need it makes it drain after all.
#pragma once

#include "commit/versions/open_versions.hpp"

namespace cairn::commit {

/// "the newest version and multiples of 100".
std::string describe(const DrainRule& rule);

/// A first rule also applies to the run's committed versions that have not `begun` to upload.
void replace_drain_rule(Ledger& ledger, const std::string& run, const std::optional<DrainRule>& rule,
                        const std::function<bool(const Record&)>& begun);

/// Looks at the runs that have changed. Call it before room is shared out, and before uploads start.
void review_skips(CoordinatorState& state);
/// Skips those that are set aside, as far as open versions or repair need their room.
void skip_for_room(CoordinatorState& state, const OpenVersions& versions);
void skip_all_aside(CoordinatorState& state);

}  // namespace cairn::commit
