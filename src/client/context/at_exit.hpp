// Lets commits end when the program exits with a Store still open, and fails the program if one failed that
// it never heard of.
#pragma once

#include "client/context/context.hpp"

namespace cairn::client {

void finish_commits_at_exit(std::weak_ptr<Context> context);
/// Has the exit call Writer::suspend_loans before all the handlers and destructors that it has so far.
void suspend_loans_at_exit();
/// A program that waits for a commit while it exits vouches for the memory of all that this may wait for.
void resume_loans_up_to(const Writer& awaited);
/// For a process that ends. Asks for the abort of each open transaction that holds up one of its commits.
void abort_what_commits_wait_for();

/// Counts a commit that has not succeeded, and whose outcome nobody has asked for; -1 takes that back.
void count_unsettled_commit(int change);
/// For a process that ends without waiting. Tells standard error if a checkpoint may be missing. Safe in a
/// signal handler.
void tell_unsaved_commits();

/// Counts a failed commit that nobody has waited for; -1 takes that back. While any is counted, a program
/// that would exit with status 0 exits with 1.
void count_unawaited_failure(int change = 1);
/// Whether any is counted. If so, tells standard error that the program fails for it.
bool tell_unawaited_failures();

}  // namespace cairn::client
