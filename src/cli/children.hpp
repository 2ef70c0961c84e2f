// The processes that a command has started.
#pragma once

#include <sys/types.h>

#include <functional>

namespace cairn::cli {

/// Calls `start`, and notes the one child that this process has started and not yet waited for. From then on,
/// SIGTERM, SIGINT and SIGHUP call end_children before they end this process.
pid_t start_child(const std::function<pid_t()>& start);
/// Once it has been waited for. Does not return if a signal ended it that way, whatever its exit code was.
void forget_child();

/// Sends SIGTERM to that child and its descendants. For a command that fails while they run. Any other child
/// was inherited through `exec`, and is left alone.
void end_children();

}  // namespace cairn::cli
