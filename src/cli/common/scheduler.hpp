// Asks a scheduler about a batch job. The store cannot tell a script that is between two commands from one
// that has ended.
#pragma once

#include "commit/protocol/deed.hpp"

namespace cairn::cli {

/// What a scheduler's shell command prints, without the filters that the user has set. Throws Unavailable.
std::string ask_scheduler(const std::string& command);

/// Whether the batch job runs, or may run again. The one around this process does not count. If nothing
/// proves either, it throws why: Unavailable if Slurm does not answer, and otherwise Refused.
bool is_queued(const commit::Actor& job);

}  // namespace cairn::cli
