// Lets commits end when the program exits with a Store still open.
#pragma once

#include "client/context.hpp"

namespace cairn::client {

void finish_commits_at_exit(std::weak_ptr<Context> context);

}  // namespace cairn::client
