// What the environment says about the parallel launch that this process belongs to.
#pragma once

#include <cairn/types.hpp>

#include "client/launch/process.hpp"

namespace cairn::client {

struct Host {
  std::string name;
  std::uint32_t rank = 0;              ///< This one's place among the launch's ranks there.
  std::optional<std::uint32_t> ranks;  ///< How many it has there. Empty if the launcher does not say.
  std::vector<std::uint32_t> which;    ///< Those ranks, from the first. Few launchers say.
};

/// A launch that has, or may have, other processes than this one.
struct Launch {
  std::string sign;                    ///< The variables that show it, for messages.
  std::optional<std::uint32_t> rank;   ///< Empty under an unknown launcher, or if launchers disagree.
  std::optional<std::uint32_t> ranks;  ///< Empty if the launcher does not say.
  std::string job;                     ///< The same for all ranks, or else empty. It repeats rarely.
  std::optional<Host> host;            ///< Empty if the launcher does not say.
  bool disputed = false;               ///< Whether launchers disagree.
  /// The variables of another launcher, if only their numbers suggest that it started this one. The rank may
  /// then be left from an earlier launch, so rely on it only where the store sees every rank arrive once.
  std::string rival;

  bool surely_several() const { return disputed || rank > 0U || ranks > 1U; }
};

/// Empty if this process is alone: in a shell, in a batch script, or as the only rank of a launch.
/// The launcher whose variables were set last counts, if every other sign agrees with it or encloses it.
std::optional<Launch> find_launch();
/// The same for the first of these processes, each of which is the child of the next.
std::optional<Launch> find_launch(const std::vector<Process>& lineage);

/// Names the batch job or allocation around this process, as in "SLURM_JOB_ID=77 SLURM_CLUSTER_NAME=lab". Its
/// script and all its steps have the same, and a requeued job another if commit::names_one_start. Empty if
/// there is none. It can repeat, since a scheduler that is set up again counts its jobs afresh.
std::string batch_job();
/// See commit::Record::origin. `process` stands for the job where neither a token nor the scheduler does.
std::string origin_with(const std::string& process);

/// Gives a participant with no count of ranks the count 1. Throws Invalid if it may be one of several.
Participant with_rank_count(Participant me);

/// For an MPI library whose world has one rank. Throws Invalid if the launcher started several.
void check_world_of_one();

}  // namespace cairn::client
