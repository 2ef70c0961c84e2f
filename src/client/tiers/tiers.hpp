// Orders and checks that span all the nodes holding a version.
#pragma once

#include "client/context/context.hpp"

namespace cairn::client {

/// As Run::persist.
bool persist(Context& context, commit::Record record, Millis limit);
/// Has the archive checked for a version that counts as persisted, and brings the record up to date. Throws
/// Unavailable, beginning with `refusal`, if the archive does not say.
void confirm_archived(Context& context, commit::Record& record, std::string_view refusal);
/// Has the archive checked. Throws Refused if it lacks some of the version, and Unavailable if it does not
/// say.
void demand_persisted(Context& context, commit::Record record);
void evict(Context& context, const commit::Record& record);
void stage(Context& context, const commit::Record& record);
VerifyReport verify(Context& context, const commit::Record& record);

}  // namespace cairn::client
