#include "cli/launcher.hpp"

#include <sys/utsname.h>

#include <cstdlib>

#include "base/ids.hpp"
#include "base/limits.hpp"
#include "base/result.hpp"
#include "base/units.hpp"

namespace cairn::cli {
namespace {

std::string variable(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

std::uint32_t count_from(const char* name) {
  const std::uint64_t value = parse_unsigned(variable(name), name);
  if (value > limits::ranks) fail(Errc::invalid, "{} is over the limit of {} ranks", name, limits::ranks);
  return static_cast<std::uint32_t>(value);
}

/// Open MPI's job IDs have few random bits, so its key for the launch is added, hashed because it is private.
std::string open_mpi_token() {
  std::string id = variable("PMIX_NAMESPACE");
  if (id.empty()) id = variable("OMPI_MCA_ess_base_jobid");
  if (id.empty()) return "";
  std::uint64_t hash = 0;
  for (const unsigned char byte : variable("OMPI_MCA_orte_precondition_transports")) hash = mix(hash + byte);
  return fmt::format("ompi-{}-{:016x}", id, hash);
}

/// Empty outside a step that srun launched. A requeued job keeps its ID and numbers its steps afresh.
std::string slurm_token() {
  constexpr std::uint64_t first_special_step = 0xfffffff0;  // The batch script, and salloc's shell.
  const std::string job = variable("SLURM_JOB_ID");
  std::string step = variable("SLURM_STEP_ID");
  if (step.empty()) step = variable("SLURM_STEPID");
  if (job.empty() || step.empty() || std::strtoull(step.c_str(), nullptr, 10) >= first_special_step)
    return "";
  const std::string restarts = variable("SLURM_RESTART_COUNT");
  return fmt::format("slurm-{}.{}{}", job, step, restarts.empty() ? "" : "-restart-" + restarts);
}

/// Inside an allocation, a PMI launcher starts its ranks through a step of their own.
std::string pmi_token() {
  const std::string id = variable("PMI_JOBID") + variable("PMI_KVSNAME");
  const std::string step = slurm_token();
  return id.empty() ? step : "pmi-" + id + (step.empty() ? "" : "-" + step);
}

// The innermost launcher comes first: under mpirun, Slurm's variables describe mpirun's daemons.
bool under_open_mpi() { return !variable("OMPI_COMM_WORLD_RANK").empty(); }
bool under_pmi() { return !variable("PMI_RANK").empty() && !variable("PMI_SIZE").empty(); }

}  // namespace

std::optional<Host> launched_host() {
  utsname system{};
  uname(&system);
  const auto from = [&](const char* local_rank, const std::string& name) {
    return variable(local_rank).empty()
               ? std::nullopt
               : std::optional(Host{name.empty() ? system.nodename : name, count_from(local_rank) == 0});
  };
  if (under_open_mpi()) return from("OMPI_COMM_WORLD_LOCAL_RANK", "");
  if (under_pmi() && !variable("MPI_LOCALRANKID").empty()) return from("MPI_LOCALRANKID", "");
  // srun sets the PMI variables too, if it is asked to.
  const bool by_srun =
      !slurm_token().empty() && (!under_pmi() || variable("PMI_RANK") == variable("SLURM_PROCID"));
  return by_srun ? from("SLURM_LOCALID", variable("SLURMD_NODENAME")) : std::nullopt;
}

Participant launched_participant() {
  if (under_open_mpi()) {
    return {count_from("OMPI_COMM_WORLD_RANK"), count_from("OMPI_COMM_WORLD_SIZE"), open_mpi_token()};
  }
  if (under_pmi()) {
    return {count_from("PMI_RANK"), count_from("PMI_SIZE"), pmi_token()};
  }
  // With -pmi-port, MPICH's launcher gives the rank alone. Each would otherwise commit its part as the whole.
  if (!variable("PMI_PORT").empty() && !variable("PMI_ID").empty())
    return {count_from("PMI_ID"), 0, pmi_token()};
  if (const std::string token = slurm_token(); !token.empty()) {
    const char* tasks = variable("SLURM_STEP_NUM_TASKS").empty() ? "SLURM_NTASKS" : "SLURM_STEP_NUM_TASKS";
    return {count_from("SLURM_PROCID"), count_from(tasks), token};
  }
  return {};
}

}  // namespace cairn::cli
