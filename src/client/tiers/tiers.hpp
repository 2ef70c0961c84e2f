// Orders and checks that span all the nodes holding a version.
#pragma once

#include "client/context.hpp"

namespace cairn::client {

/// As Run::persist.
bool persist(Context& context, commit::Record record, Millis limit);
/// Has the archive checked. Throws Refused if it lacks some of the version, and Unavailable if it does not
/// say.
void demand_persisted(Context& context, commit::Record record);
void evict(Context& context, const commit::Record& record);
void stage(Context& context, const commit::Record& record);
VerifyReport verify(Context& context, const commit::Record& record);

}  // namespace cairn::client
