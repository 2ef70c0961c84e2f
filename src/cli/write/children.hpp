// The processes that a command has started.
#pragma once

#include <sys/types.h>

namespace cairn::cli {

/// Names the one child that this process has started and not yet waited for, or none with 0. If a signal
/// ends this process but not its group, that child is ended too.
void note_child(pid_t child);

/// Sends SIGTERM to that child and its descendants. For a command that fails while they run. Any other child
/// was inherited through `exec`, and is left alone.
void end_children();

}  // namespace cairn::cli
