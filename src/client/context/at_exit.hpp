// Lets commits end when the program exits with a Store still open, and fails the program if one failed that
// it never heard of.
#pragma once

#include "client/context/context.hpp"

namespace cairn::client {

void finish_commits_at_exit(std::weak_ptr<Context> context);

/// Counts a failed commit that nobody has waited for; -1 takes that back. While any is counted, a program
/// that would exit with status 0 exits with 1.
void count_unawaited_failure(int change = 1);
/// Whether any is counted. If so, tells standard error that the program fails for it.
bool tell_unawaited_failures();

}  // namespace cairn::client
