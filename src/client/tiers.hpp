// Orders and checks that span all the nodes holding a version.
#pragma once

#include "client/context.hpp"

namespace cairn::client {

/// For each record, whether the buffer holds all of it.
std::vector<bool> find_buffered(Context& context, const std::vector<commit::Record>& records);

void evict(Context& context, const commit::Record& record);
void stage(Context& context, const commit::Record& record);
VerifyReport verify(Context& context, const commit::Record& record);

}  // namespace cairn::client
