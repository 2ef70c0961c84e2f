// Orders and checks that span all the nodes holding a version.
#pragma once

#include "client/context.hpp"

namespace cairn::client {

void evict(Context& context, const commit::Record& record);
void stage(Context& context, const commit::Record& record);
VerifyReport verify(Context& context, const commit::Record& record);

}  // namespace cairn::client
