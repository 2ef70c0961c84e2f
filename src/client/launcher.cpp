#include "client/launcher.hpp"

#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>

#include "base/ids.hpp"
#include "base/limits.hpp"
#include "base/result.hpp"
#include "base/units.hpp"

namespace cairn::client {
namespace {

std::string variable(const std::string& name) {
  const char* value = std::getenv(name.c_str());
  return value != nullptr ? value : "";
}

bool is_set(const std::string& name) { return !variable(name).empty(); }

std::optional<std::uint32_t> count_from(const char* name) {
  if (!is_set(name)) return std::nullopt;
  const std::uint64_t value = parse_unsigned(variable(name), name);
  if (value > limits::ranks) fail(Errc::invalid, "{} is over the limit of {} ranks", name, limits::ranks);
  return static_cast<std::uint32_t>(value);
}

std::string no_token() { return ""; }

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

/// A Flux job's ID is unique only within its instance.
std::string flux_token() {
  if (!is_set("FLUX_JOB_ID") || !is_set("FLUX_ENCLOSING_ID")) return "";
  return fmt::format("flux-{}-{}", variable("FLUX_ENCLOSING_ID"), variable("FLUX_JOB_ID"));
}

std::string cray_token() {
  const std::string id = variable("PALS_APID") + variable("ALPS_APP_ID");
  return id.empty() ? "" : "cray-" + id;
}

/// Inside an allocation, a PMI launcher starts its ranks through a step of their own.
std::string pmi_token() {
  const std::string id = variable("PMI_JOBID") + variable("PMI_KVSNAME");
  std::string step = flux_token();
  if (step.empty()) step = slurm_token();
  if (step.empty()) step = cray_token();
  return id.empty() ? step : "pmi-" + id + (step.empty() ? "" : "-" + step);
}

bool in_slurm_step() { return !slurm_token().empty(); }

/// srun sets the variables of PMI or PMIx too, if it is asked to.
bool is_slurm_rank(const char* name) { return in_slurm_step() && variable(name) == variable("SLURM_PROCID"); }

bool pmix_is_a_launcher() {
  // Open MPI 4 sets PMIX_RANK in a program that was started without mpirun.
  if (variable("OMPI_MCA_ess") == "singleton") return false;
  const std::string name = variable("PMIX_NAMESPACE");
  return !is_slurm_rank("PMIX_RANK") || !(name.empty() || name.starts_with("slurm"));
}

/// A PBS job's script is its task 1.
bool in_pbs_task() {
  return is_set("PBS_TASKNUM") && std::strtoull(variable("PBS_TASKNUM").c_str(), nullptr, 16) != 1;
}

/// A launcher's variables. It is present if `rank` is set and `applies` holds.
struct Launcher {
  const char* rank;
  const char* ranks = "";
  const char* local_rank = "";
  std::string (*token)() = no_token;
  bool (*applies)() = [] { return true; };
  std::uint32_t first_rank = 0;
};

// Inner launchers come first: under mpirun, a resource manager's variables describe mpirun's daemons.
constexpr std::array launchers = std::to_array<Launcher>({
    {"RANK", "WORLD_SIZE", "LOCAL_RANK", no_token, [] { return is_set("TORCHELASTIC_RUN_ID"); }},
    {"OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE", "OMPI_COMM_WORLD_LOCAL_RANK", open_mpi_token},
    {"PMIX_RANK", "", "", open_mpi_token,
     [] { return is_set("PRTE_LAUNCHED") && !is_set("OMPI_COMM_WORLD_RANK"); }},
    {"MV2_COMM_WORLD_RANK", "MV2_COMM_WORLD_SIZE", "MV2_COMM_WORLD_LOCAL_RANK", pmi_token},
    {"MVP_COMM_WORLD_RANK", "MVP_COMM_WORLD_SIZE", "MVP_COMM_WORLD_LOCAL_RANK", pmi_token},
    {"PMI_RANK", "PMI_SIZE", "MPI_LOCALRANKID", pmi_token, [] { return is_set("PMI_SIZE"); }},
    {"PMI_ID", "", "MPI_LOCALRANKID", pmi_token, [] { return is_set("PMI_PORT"); }},
    {"FLUX_TASK_RANK", "FLUX_JOB_SIZE", "FLUX_TASK_LOCAL_ID", flux_token},
    {"JSM_NAMESPACE_RANK", "JSM_NAMESPACE_SIZE", "JSM_NAMESPACE_LOCAL_RANK"},
    {"MPIRUN_RANK", "MPIRUN_NPROCS"},
    {"PALS_RANKID", "", "PALS_LOCAL_RANKID", cray_token, [] { return !is_slurm_rank("PALS_RANKID"); }},
    {"PMIX_RANK", "", "", no_token, pmix_is_a_launcher},
    {"SLURM_PROCID", "SLURM_STEP_NUM_TASKS", "SLURM_LOCALID", slurm_token,
     [] { return in_slurm_step() && is_set("SLURM_STEP_NUM_TASKS"); }},
    {"SLURM_PROCID", "SLURM_NTASKS", "SLURM_LOCALID", slurm_token,
     [] { return in_slurm_step() && !is_set("SLURM_STEP_NUM_TASKS"); }},
    {"SLURM_PROCID", "", "", no_token, [] { return !in_slurm_step() && variable("SLURM_PROCID") != "0"; }},
    {"PMI_RANK", "", "", pmi_token},
    {"ALPS_APP_PE", "", "", cray_token},
    {"MP_CHILD", "MP_PROCS"},
    {"LSF_PM_TASKID", "", "", no_token, [] { return variable("LSF_PM_TASKID") != "0"; }, 1},
    {"PBS_VNODENUM", "", "", no_token, [] { return in_pbs_task() || variable("PBS_VNODENUM") != "0"; }},
    {"PBS_NODENUM", "", "", no_token, [] { return in_pbs_task() || variable("PBS_NODENUM") != "0"; }},
    {"_CONDOR_PROCNO", "_CONDOR_NPROCS"},
    {"AWS_BATCH_JOB_NODE_INDEX", "AWS_BATCH_JOB_NUM_NODES"},
    {"RANK", "WORLD_SIZE", "LOCAL_RANK", no_token, [] { return is_set("WORLD_SIZE"); }},
});

std::optional<Host> host_under(const Launcher& launcher) {
  std::optional<std::uint32_t> local_rank = count_from(launcher.local_rank);
  std::string name;
  if (launcher.rank == std::string_view("SLURM_PROCID") || (!local_rank && is_slurm_rank(launcher.rank))) {
    local_rank = count_from("SLURM_LOCALID");
    name = variable("SLURMD_NODENAME");
  }
  if (!local_rank) return std::nullopt;
  utsname system{};
  uname(&system);
  return Host{name.empty() ? system.nodename : name, *local_rank == 0};
}

std::string shown(const std::string& name) { return fmt::format("{}={}", name, variable(name)); }

Launch launch_under(const Launcher& launcher) {
  Launch launch{shown(launcher.rank), count_from(launcher.rank).value_or(0) - launcher.first_rank,
                count_from(launcher.ranks), launcher.token(), host_under(launcher)};
  if (launch.ranks) launch.sign += " and " + shown(launcher.ranks);
  return launch;
}

/// Whether a variable's name reads as a process's number in a launch, and nothing beside it says "of 1".
bool may_be_a_rank(std::string_view name) {
  for (const std::string_view word : {"RANK", "RANKID", "RANK_ID", "LRANK", "MYRANK", "LOCALRANKID", "PROCID",
                                      "PROC_ID", "PROCNO", "PROCESS_INDEX"}) {
    if (!name.ends_with(word)) continue;
    const std::string prefix(name.substr(0, name.size() - word.size()));
    if (!prefix.empty() && !prefix.ends_with('_')) continue;
    const auto is_setting = [&](const char* end) { return prefix.ends_with(end); };
    const auto counts_one = [&](const char* end) { return variable(prefix + end) == "1"; };
    return std::ranges::none_of(std::array{"_PER_", "PER_MPI_", "MAX_", "MIN_", "LORA_"}, is_setting) &&
           (variable(std::string(name)) != "0" ||
            std::ranges::none_of(std::array{"SIZE", "WORLD_SIZE", "NRANKS", "NPROCS"}, counts_one));
  }
  return false;
}

/// Whether a launcher that has only one rank accounts for the variable.
bool is_known_launchers(std::string_view name) {
  const auto starts = [&](const char* prefix) { return name.starts_with(prefix); };
  const bool torch = variable("WORLD_SIZE") == "1";
  return std::ranges::any_of(std::array{"OMPI_", "PMI_", "PMIX_", "MV2_", "MVP_", "MPIRUN_", "MPI_LOCAL",
                                        "FLUX_", "JSM_", "PALS_", "_CONDOR_"},
                             starts) ||
         (torch && std::ranges::any_of(std::array{"LOCAL_", "GROUP_", "ROLE_", "NODE_"}, starts));
}

/// A sign of a launcher that is not in the table, or whose rank is missing.
std::optional<std::string> unknown_sign(bool one_of_one) {
  for (char** entry = environ; entry != nullptr && *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    const std::string name(text.substr(0, text.find('=')));
    const std::string value = variable(name);
    // A batch script has SLURM_PROCID, and daemons' settings have names of any kind.
    if (name.starts_with("SLURM_") || name.find("_MCA_") != std::string::npos) continue;
    if (name == "PMIX_RANK" || (one_of_one && is_known_launchers(name))) continue;
    if (!value.empty() && value.find_first_not_of("0123456789") == std::string::npos && may_be_a_rank(name))
      return shown(name);
  }
  if (one_of_one || !pmix_is_a_launcher()) return std::nullopt;
  for (const char* name : {"PMI_FD", "PMI_PORT", "PMI_SIZE", "PMIX_NAMESPACE", "PALS_APID", "ALPS_APP_ID",
                           "OMPI_COMM_WORLD_SIZE"}) {
    if (is_set(name) && variable(name) != "1") return name;
  }
  return std::nullopt;
}

}  // namespace

std::optional<Launch> find_launch() {
  bool one_of_one = false;
  for (const Launcher& launcher : launchers) {
    if (!is_set(launcher.rank) || !launcher.applies()) continue;
    Launch launch = launch_under(launcher);
    if (launch.ranks == 1U && launch.rank == 0U) {
      one_of_one = true;
    } else if (!one_of_one) {
      return launch;
    } else if (launch.surely_several()) {
      // One launcher started the other, and the variables do not show which.
      return Launch{launch.sign};
    }
  }
  if (auto sign = unknown_sign(one_of_one)) return Launch{std::move(*sign)};
  return std::nullopt;
}

Participant with_rank_count(Participant me) {
  if (me.ranks != 0) return me;
  if (const auto launch = find_launch()) {
    fail(Errc::invalid,
         "this process may be one of several, as its environment has {}: pass a participant with its rank "
         "and the number of ranks. If it alone takes part, pass rank 0 of 1",
         launch->sign);
  }
  me.ranks = 1;
  return me;
}

void check_world_of_one() {
  if (const auto launch = find_launch(); launch && launch->surely_several()) {
    fail(Errc::invalid,
         "MPI_COMM_WORLD has one rank, but the environment has {}: start the program with the launcher of "
         "its own MPI library. If each process is a job of its own, pass rank 0 of 1",
         launch->sign);
  }
}

}  // namespace cairn::client
