// The last steps of a job's buffer.
#pragma once

#include "client/cluster/session.hpp"

namespace cairn::cli::job {

/// Whether the answer to a WindUp that closes says that the catalog has halted.
bool has_closed(Result<commit::Answer>& answer);
/// Asks that node first. Throws Unavailable.
void leave_handover(client::Session& session, NodeId first, Millis timeout);

/// For an agent whose job has died while the scheduler ends it: Slurm kills what a batch script has started
/// as soon as the script's shell has ended, but gives the nodes' step its time. Returns once the buffer is
/// closed, or after `limit`. The agent that has the coordinator leaves the handover, or else one of a few.
void close_in_place_of_job(const std::filesystem::path& shared, const std::set<NodeId>& own, Millis limit);

}  // namespace cairn::cli::job
