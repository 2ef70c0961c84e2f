// The processes that a command has started.
#pragma once

namespace cairn::cli {

/// Sends SIGTERM to this process's children and to theirs. For a command that fails while they run.
void end_children();

}  // namespace cairn::cli
