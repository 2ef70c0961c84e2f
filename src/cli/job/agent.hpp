// What `cairn job` runs on each host.
#pragma once

#include <filesystem>

namespace cairn::cli::job {

/// Offers this host to the job whose files are in `shared`, and runs its nodes until the job ends or dies.
void run_agent(const std::filesystem::path& shared, std::uint32_t launch);

/// The numeric address at which other hosts reach this one. Throws Invalid if it has no such interface.
std::string reachable_address(const std::string& interface);

}  // namespace cairn::cli::job
