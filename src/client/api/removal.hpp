// Deleting a run or one version, in two steps, so that a user can agree in between.
#pragma once

#include <cairn/cairn.hpp>

#include "commit/protocol/queries.hpp"

namespace cairn::client {

/// Changes nothing. Throws Refused for a version that a prune would spare, or a run that is in use.
commit::query::Remove plan_removal(const Run& run, std::optional<VersionId> version);
/// Returns once no recovery would bring it back. Throws Refused if the run has been written since the plan.
void remove_planned(const Run& run, const commit::query::Remove& order);

}  // namespace cairn::client
