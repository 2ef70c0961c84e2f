// Orders and checks that span all the nodes holding a version.
#pragma once

#include "client/context/context.hpp"

namespace cairn::client {

/// As Run::persist.
bool persist(Context& context, commit::Record record, Millis limit, bool first);
/// Has the archive checked for the version that a plan to delete falls back on, with the plan's `reads_from`.
/// Returns false if that proves lost, so a new plan is needed. Throws Unavailable, beginning with `refusal`,
/// if the archive does not say.
bool confirm_fallback(Context& context, commit::Record fallback, VersionId reads_from,
                      std::string_view refusal);
/// Has the archive checked. Throws Refused if it lacks some of the version, and Unavailable if it does not
/// say.
void demand_persisted(Context& context, commit::Record record);
void evict(Context& context, const commit::Record& record);
void stage(Context& context, const commit::Record& record);
VerifyReport verify(Context& context, const commit::Record& record);

}  // namespace cairn::client
