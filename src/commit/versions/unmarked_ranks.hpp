// A command that nothing marks as a rank counts as a whole job. Two such writers of one version are more
// likely its parts, so neither commits, nor any that follows them, until they say how many ranks there are.
#pragma once

#include "commit/versions/open_versions.hpp"

namespace cairn::commit {

/// Whether the two may have parts of one version, if they write the same. `first` may be null.
bool may_be_parts(const Party* first, const Report& second);
/// For a writer that is about to open a version. Empty if it must wait to see whether the other is alive.
std::optional<Status> check_is_alone(CoordinatorState& state, OpenVersions& versions, const Party& party);

/// Such a version is aborted as Invalid, and no other is.
constexpr std::string_view may_be_part_reason =
    "several commands wrote it at once, and none said how many ranks there are. If each has a part, give "
    "--rank R --ranks N --job TOKEN. If one has all of it, give --ranks 1";

}  // namespace cairn::commit
