#pragma once

#include "commit/open_versions.hpp"
#include "commit/queries.hpp"

namespace cairn::commit {

/// Answers a query from the ledger, and carries it out if it is an order. The map and the drain's and
/// repair's share of the health are left to the caller.
Answer answer(CoordinatorState& state, OpenVersions& versions, const Query& query);

}  // namespace cairn::commit
