#include "client/launch/variables.hpp"

#include <sys/utsname.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <sstream>

#include "base/ids.hpp"
#include "base/limits.hpp"
#include "base/result.hpp"
#include "base/units.hpp"

namespace cairn::client {
namespace {

/// The variable as a number, or 0.
std::uint64_t number(const Process& process, const std::string& name, int base = 10) {
  return std::strtoull(process.get(name).c_str(), nullptr, base);
}

std::optional<std::uint32_t> count_from(const Process& process, const char* name) {
  if (!process.has(name)) return std::nullopt;
  const std::uint64_t value = parse_unsigned(process.get(name), name);
  if (value > limits::ranks) fail(Errc::invalid, "{} is over the limit of {} ranks", name, limits::ranks);
  return static_cast<std::uint32_t>(value);
}

std::string no_token(const Process&) { return ""; }

/// Open MPI's job IDs have few random bits, so its key for the launch is added, hashed because it is private.
/// Release 5 has no key, and takes Slurm's job instead. Other schedulers' variables may not reach all hosts.
std::string open_mpi_token(const Process& process) {
  std::string id = process.get("PMIX_NAMESPACE");
  if (id.empty()) id = process.get("OMPI_MCA_ess_base_jobid");
  if (id.empty()) return "";
  std::string key = process.get("OMPI_MCA_orte_precondition_transports");
  if (key.empty()) {
    for (const char* name : {"SLURM_JOB_ID", "SLURM_RESTART_COUNT", "SLURM_JOB_START_TIME"})
      key += process.get(name) + " ";
  }
  std::uint64_t hash = 0;
  for (const unsigned char byte : key) hash = mix(hash + byte);
  return fmt::format("ompi-{}-{:016x}", id, hash);
}

/// "JOB.STEP". Empty outside a step that srun launched.
std::string slurm_step(const Process& process) {
  constexpr std::uint64_t first_special_step = 0xfffffff0;  // The batch script, and salloc's shell.
  const char* step = process.has("SLURM_STEP_ID") ? "SLURM_STEP_ID" : "SLURM_STEPID";
  if (!process.has("SLURM_JOB_ID") || !process.has(step) || number(process, step) >= first_special_step)
    return "";
  return process.get("SLURM_JOB_ID") + "." + process.get(step);
}

bool in_slurm_step(const Process& process) { return !slurm_step(process).empty(); }

/// A requeued job keeps its ID and numbers its steps afresh, and a Slurm that is set up again numbers its
/// jobs afresh. Before release 23.02 it gave no time of the start, and srun's port stands in for that. The
/// parts of a heterogeneous step do not share the port, nor those of such a job their start.
std::string slurm_token(const Process& process) {
  if (!in_slurm_step(process)) return "";
  std::string token = "slurm-" + slurm_step(process);
  const auto add = [&](const char* word, const char* name) {
    if (process.has(name)) token += fmt::format("-{}-{}", word, process.get(name));
  };
  add("restart", "SLURM_RESTART_COUNT");
  if (!process.has("SLURM_HET_SIZE")) {
    add("start", "SLURM_JOB_START_TIME");
    if (!process.has("SLURM_JOB_START_TIME")) add("port", "SLURM_SRUN_COMM_PORT");
  }
  return token;
}

/// A Flux job's ID is unique only within its instance.
std::string flux_token(const Process& process) {
  if (!process.has("FLUX_JOB_ID") || !process.has("FLUX_ENCLOSING_ID")) return "";
  return fmt::format("flux-{}-{}", process.get("FLUX_ENCLOSING_ID"), process.get("FLUX_JOB_ID"));
}

std::string cray_token(const Process& process) {
  const std::string id = process.get("PALS_APID") + process.get("ALPS_APP_ID");
  return id.empty() ? "" : "cray-" + id;
}

/// Inside an allocation, a PMI launcher starts its ranks through a step of their own.
std::string pmi_token(const Process& process) {
  const std::string id =
      process.get("PMI_JOBID") + process.get("PMI_KVSNAME") + process.get("I_MPI_HYDRA_UUID");
  std::string step = flux_token(process);
  if (step.empty()) step = slurm_token(process);
  if (step.empty()) step = cray_token(process);
  return id.empty() ? step : "pmi-" + id + (step.empty() ? "" : "-" + step);
}

/// Open MPI 4 sets the variables of PMIx in a program that was started without mpirun.
bool is_singleton(const Process& process) { return process.get("OMPI_MCA_ess") == "singleton"; }

/// srun sets the variables of PMIx too, if it is asked to.
bool pmix_is_a_launcher(const Process& process) {
  const std::string name = process.get("PMIX_NAMESPACE");
  const bool from_srun = in_slurm_step(process) && process.get("PMIX_RANK") == process.get("SLURM_PROCID") &&
                         (name.starts_with("slurm") || (name.empty() && !process.has("PRTE_LAUNCHED")));
  return !is_singleton(process) && !from_srun;
}

std::string pmix_token(const Process& process) {
  return process.has("PRTE_LAUNCHED") ? open_mpi_token(process) : "";
}

/// A PBS job's script is its task 1.
bool in_pbs_task(const Process& process) {
  return process.has("PBS_TASKNUM") && number(process, "PBS_TASKNUM", 16) != 1;
}

/// Programs that need no launcher are often given a world of one.
bool is_default_world(const Process& process) {
  return process.get("WORLD_SIZE") == "1" && !process.has("TORCHELASTIC_RUN_ID");
}

/// A launcher's variables. It is present if `rank` is set and `applies` holds.
struct Launcher {
  Level level;
  const char* rank;
  const char* ranks = "";
  const char* local_rank = "";
  std::string (*token)(const Process&) = no_token;
  bool (*applies)(const Process&) = [](const Process&) { return true; };
  std::uint32_t first_rank = 0;

  bool is_slurm() const { return rank == std::string_view("SLURM_PROCID"); }
  bool present(const Process& process) const { return process.has(rank) && applies(process); }
  std::string shown(const Process& process) const {
    return process.show(rank) + (process.has(ranks) ? " and " + process.show(ranks) : "");
  }
};

using enum Level;

// The order decides nothing but whose token is taken where launchers agree.
constexpr std::array launchers = std::to_array<Launcher>({
    {workers, "RANK", "WORLD_SIZE", "LOCAL_RANK", no_token,
     [](const Process& p) {
       return (p.has("WORLD_SIZE") || p.has("TORCHELASTIC_RUN_ID")) && !is_default_world(p);
     }},
    {mpi, "OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE", "OMPI_COMM_WORLD_LOCAL_RANK", open_mpi_token},
    {mpi, "MV2_COMM_WORLD_RANK", "MV2_COMM_WORLD_SIZE", "MV2_COMM_WORLD_LOCAL_RANK", pmi_token},
    {mpi, "MVP_COMM_WORLD_RANK", "MVP_COMM_WORLD_SIZE", "MVP_COMM_WORLD_LOCAL_RANK", pmi_token},
    {mpi, "PMI_RANK", "PMI_SIZE", "MPI_LOCALRANKID", pmi_token,
     [](const Process& p) { return p.has("PMI_SIZE"); }},
    {mpi, "PMI_ID", "", "MPI_LOCALRANKID", pmi_token, [](const Process& p) { return p.has("PMI_PORT"); }},
    {mpi, "FLUX_TASK_RANK", "FLUX_JOB_SIZE", "FLUX_TASK_LOCAL_ID", flux_token},
    {mpi, "JSM_NAMESPACE_RANK", "JSM_NAMESPACE_SIZE", "JSM_NAMESPACE_LOCAL_RANK"},
    {mpi, "MPIRUN_RANK", "MPIRUN_NPROCS"},
    {mpi, "MP_CHILD", "MP_PROCS"},
    {mpi, "PMIX_RANK", "", "", pmix_token, pmix_is_a_launcher},
    {scheduler, "SLURM_PROCID", "SLURM_STEP_NUM_TASKS", "SLURM_LOCALID", slurm_token,
     [](const Process& p) { return in_slurm_step(p) && p.has("SLURM_STEP_NUM_TASKS"); }},
    {scheduler, "SLURM_PROCID", "SLURM_NTASKS", "SLURM_LOCALID", slurm_token,
     [](const Process& p) { return in_slurm_step(p) && !p.has("SLURM_STEP_NUM_TASKS"); }},
    {scheduler, "SLURM_PROCID", "", "SLURM_LOCALID", no_token,
     [](const Process& p) { return !in_slurm_step(p) && p.get("SLURM_PROCID") != "0"; }},
    {scheduler, "PALS_RANKID", "", "PALS_LOCAL_RANKID", cray_token},
    {scheduler, "PMI_RANK", "", "", pmi_token, [](const Process& p) { return !p.has("PMI_SIZE"); }},
    {scheduler, "ALPS_APP_PE", "", "", cray_token},
    {scheduler, "LSF_PM_TASKID", "", "", no_token,
     [](const Process& p) { return p.get("LSF_PM_TASKID") != "0"; }, 1},
    {scheduler, "PBS_VNODENUM", "", "", no_token,
     [](const Process& p) { return in_pbs_task(p) || p.get("PBS_VNODENUM") != "0"; }},
    {scheduler, "PBS_NODENUM", "", "", no_token,
     [](const Process& p) {
       return !p.has("PBS_VNODENUM") && (in_pbs_task(p) || p.get("PBS_NODENUM") != "0");
     }},
    {scheduler, "_CONDOR_PROCNO", "_CONDOR_NPROCS"},
    {scheduler, "AWS_BATCH_JOB_NODE_INDEX", "AWS_BATCH_JOB_NUM_NODES"},
    {script, "SLURM_PROCID", "", "", no_token,
     [](const Process& p) { return !in_slurm_step(p) && p.get("SLURM_PROCID") == "0"; }},
    {script, "RANK", "WORLD_SIZE", "", no_token, is_default_world},
});

/// How many processes of the lineage, from the first, pass the test.
template <class Test>
std::size_t generations(const Lineage& lineage, Test test) {
  return std::ranges::find_if_not(lineage, test) - lineage.begin();
}

/// Two for each generation, which leaves room to put Slurm's variables after those that it only passed on.
std::size_t age_of(std::size_t generations) { return 2 * generations; }

/// Whether the first is the slurmstepd that started the script of the second's job.
bool runs_batch_script(const Process& daemon, const Process& of_job) {
  return daemon.program.starts_with(fmt::format("slurmstepd: [{}.batch]", of_job.get("SLURM_JOB_ID")));
}

/// The title of the slurmstepd above a step says what no variable does.
void drop_misleading_slurm_variables(Lineage& lineage) {
  const std::string step = slurm_step(lineage.front());
  const std::size_t inside = generations(lineage, [&](const Process& p) { return slurm_step(p) == step; });
  if (step.empty() || inside == lineage.size()) return;
  const std::string title = lineage[inside].program;
  const auto drop = [&](const char* name) {
    for (Process& process : lineage) process.variables.erase(name);
  };
  // sbatch passes on the step from which it was called.
  if (runs_batch_script(lineage[inside], lineage.front())) {
    drop("SLURM_STEP_ID");
    drop("SLURM_STEPID");
  }
  // Each part of a heterogeneous step has a port of its own.
  if (title.starts_with(fmt::format("slurmstepd: [{}+", step))) drop("SLURM_SRUN_COMM_PORT");
}

/// Whether the process is the only task on its node, though its step has several there.
bool contradicts_its_step(const Process& process) {
  const char* on_first_node =
      process.get("SLURM_STEP_NUM_NODES") == "1" ? "SLURM_STEP_NUM_TASKS" : "SLURM_STEP_TASKS_PER_NODE";
  return in_slurm_step(process) && process.get("SLURM_GTIDS") == "0" && process.get("SLURM_PROCID") == "0" &&
         number(process, "SLURM_NODEID") == 0 && number(process, on_first_node) > 1;
}

/// Open MPI has srun start one on each node of the allocation, however few ranks there are.
bool is_open_mpi_daemon(const Process& process) {
  const std::string name = process.program.substr(process.program.rfind('/') + 1);
  return name == "orted" || name == "prted";
}

std::string host_name(const Launcher& launcher, const Process& process) {
  const std::string name = launcher.is_slurm() ? process.get("SLURMD_NODENAME") : "";
  utsname system{};
  uname(&system);
  return name.empty() ? system.nodename : name;
}

std::vector<std::uint32_t> which_on_host(const Launcher& launcher, const Process& process) {
  std::vector<std::uint32_t> ranks;
  std::istringstream list(launcher.is_slurm() ? process.get("SLURM_GTIDS") : "");
  for (std::uint32_t rank = 0; list >> rank; list.ignore()) ranks.push_back(rank);
  return ranks;
}

std::optional<std::uint32_t> ranks_on_host(const Launcher& launcher, const Process& process) {
  if (const auto which = which_on_host(launcher, process); !which.empty()) return which.size();
  constexpr auto counts = std::to_array<std::pair<std::string_view, const char*>>({
      {"LOCAL_RANK", "LOCAL_WORLD_SIZE"},
      {"OMPI_COMM_WORLD_LOCAL_RANK", "OMPI_COMM_WORLD_LOCAL_SIZE"},
      {"MV2_COMM_WORLD_LOCAL_RANK", "MV2_COMM_WORLD_LOCAL_SIZE"},
      {"MVP_COMM_WORLD_LOCAL_RANK", "MVP_COMM_WORLD_LOCAL_SIZE"},
      {"MPI_LOCALRANKID", "MPI_LOCALNRANKS"},
      {"JSM_NAMESPACE_LOCAL_RANK", "JSM_NAMESPACE_LOCAL_SIZE"},
      {"PALS_LOCAL_RANKID", "PALS_LOCAL_SIZE"},
  });
  for (const auto& [local_rank, count] : counts) {
    if (local_rank == launcher.local_rank && number(process, count) > 0) return number(process, count);
  }
  return std::nullopt;
}

std::optional<Sign> sign_of(const Launcher& launcher, const Lineage& lineage) {
  const Process& self = lineage.front();
  if (!launcher.present(self)) return std::nullopt;
  Sign sign{{launcher.shown(self), count_from(self, launcher.rank).value_or(0) - launcher.first_rank,
             launcher.level == script ? 1 : count_from(self, launcher.ranks), launcher.token(self)},
            launcher.level};
  sign.local_rank = count_from(self, launcher.local_rank);
  if (sign.local_rank) {
    sign.host = Host{host_name(launcher, self), *sign.local_rank, ranks_on_host(launcher, self),
                     which_on_host(launcher, self)};
  }
  const std::size_t holders = generations(lineage, [&](const Process& p) {
    return launcher.present(p) && launcher.shown(p) == sign.sign && launcher.token(p) == sign.job;
  });
  sign.age = age_of(holders);
  if (!launcher.is_slurm()) return sign;

  const Process& task = lineage[holders - 1];
  if (is_open_mpi_daemon(task)) return std::nullopt;
  if (std::to_string(task.id) == self.get("SLURM_TASK_PID")) --sign.age;
  if (launcher.level == script) sign.sign += " outside any step";
  return sign;
}

/// What comes before the last word of a name such as NEWRUN_RANK.
std::optional<std::string> prefix_of_rank(std::string_view name) {
  for (const std::string_view word : {"RANK", "RANKID", "RANK_ID", "LRANK", "MYRANK", "LOCALRANKID", "PROCID",
                                      "PROC_ID", "PROCNO", "PROCESS_INDEX"}) {
    if (!name.ends_with(word)) continue;
    std::string prefix(name.substr(0, name.size() - word.size()));
    if (!prefix.empty() && !prefix.ends_with('_')) continue;
    const auto is_setting = [&](const char* end) { return prefix.ends_with(end); };
    if (std::ranges::none_of(std::array{"_PER_", "PER_MPI_", "MAX_", "MIN_", "LORA_"}, is_setting))
      return prefix;
    break;
  }
  return std::nullopt;
}

bool is_accounted_for(const Process& process, const std::string& name, bool launched) {
  const auto starts = [&](const char* prefix) { return name.starts_with(prefix); };
  // Daemons' settings have names of any kind.
  if (starts("SLURM_") || name == "PMIX_RANK" || name.find("_MCA_") != std::string::npos) return true;
  if (process.has("RANK") && process.has("WORLD_SIZE") &&
      std::ranges::any_of(std::array{"RANK", "LOCAL_", "GROUP_", "ROLE_", "NODE_"}, starts))
    return true;
  return launched && std::ranges::any_of(std::array{"OMPI_", "PMI_", "PMIX_", "MV2_", "MVP_", "MPIRUN_",
                                                    "MPI_LOCAL", "FLUX_", "JSM_", "PALS_", "_CONDOR_"},
                                         starts);
}

/// The name of the variable that counts the ranks for one with this prefix.
std::optional<std::string> count_beside(const Process& process, const std::string& prefix) {
  if ((prefix == "LOCAL_" || prefix == "NODE_") && process.has("WORLD_SIZE")) return "WORLD_SIZE";
  for (const char* word : {"WORLD_SIZE", "NRANKS", "NPROCS", "SIZE"}) {
    if (number(process, prefix + word) > 0) return prefix + word;
  }
  return std::nullopt;
}

}  // namespace

Lineage own_lineage() {
  Lineage lineage{Process::self()};
  const auto started_last = [&](const Launcher& launcher) { return launcher.present(lineage.back()); };
  while (lineage.back().parent > 0 && std::ranges::any_of(launchers, started_last))
    lineage.push_back(Process::with_id(lineage.back().parent));
  return lineage;
}

std::vector<Sign> known_signs(Lineage lineage) {
  drop_misleading_slurm_variables(lineage);
  std::vector<Sign> signs;
  for (const Launcher& launcher : launchers) {
    auto sign = sign_of(launcher, lineage);
    if (!sign) continue;
    signs.push_back(*sign);
    if (launcher.is_slurm() && contradicts_its_step(lineage.front()))
      signs.push_back({{"SLURM_GTIDS=0, as in a batch script", 0, 1}, sign->level, sign->age});
  }
  return signs;
}

std::vector<UnknownSign> unknown_signs(const Lineage& lineage, bool launched) {
  const Process& self = lineage.front();
  std::vector<UnknownSign> signs;
  for (const auto& variable : self.variables) {
    const std::string& name = variable.first;
    const std::string& value = variable.second;
    const auto prefix = prefix_of_rank(name);
    if (!prefix || value.empty() || value.find_first_not_of("0123456789") != std::string::npos ||
        is_accounted_for(self, name, launched))
      continue;
    UnknownSign sign{self.show(name), number(self, name)};
    if (const auto count = count_beside(self, *prefix)) {
      sign.sign += " and " + self.show(*count);
      sign.count = number(self, *count);
    }
    const auto ends = [&](const char* word) { return prefix->ends_with(word); };
    sign.of_host = std::ranges::any_of(std::array{"NODE_", "GROUP_", "CROSS_", "MACHINE_", "HOST_"}, ends);
    sign.age = age_of(generations(lineage, [&](const Process& p) { return p.get(name) == value; }));
    if (sign.number != 0 || sign.count != 1) signs.push_back(std::move(sign));
  }
  return signs;
}

std::optional<std::string> launcher_without_rank(const Process& process) {
  if (is_singleton(process)) return std::nullopt;
  for (const char* name : {"PMI_FD", "PMI_PORT", "PMI_SIZE", "PMIX_NAMESPACE", "PALS_APID", "ALPS_APP_ID",
                           "OMPI_COMM_WORLD_SIZE"}) {
    if (process.has(name) && process.get(name) != "1") return name;
  }
  return std::nullopt;
}

}  // namespace cairn::client
