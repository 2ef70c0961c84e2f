// What `cairn job` runs on each host.
#pragma once

#include <filesystem>

#include "cli/job/host_command.hpp"

namespace cairn::cli::job {

/// Offers this host to the job whose files are in `shared`, and runs its nodes until the job ends or dies.
void run_agent(const std::filesystem::path& shared, std::uint32_t launch);

/// The numeric addresses at which other hosts reach this one, with no port. `interfaces` is a list with
/// commas, or empty. Throws Invalid if it has none of those.
Address reachable_address(const std::string& interfaces);

/// The same for a job that was started on every host. It waits for the leader for `timeout`, and returns the
/// job's exit code. Throws Unavailable if the job has ended with none, or has begun without this host. The
/// stop ends it only while it has no work.
int join_job(const Invitation& invitation, HostCommand& command, Millis timeout, const std::stop_token& stop);

}  // namespace cairn::cli::job
