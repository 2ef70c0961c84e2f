#include "client/launch/launcher.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>
#include <cairn/error.hpp>
#include <iterator>
#include <sstream>
#include <utility>

namespace cairn::client {
namespace {

using Variables = std::vector<std::string>;

template <class Function>
auto call_with(Variables variables, Function function) {
  std::vector<char*> pointers(variables.size() + 1);
  std::ranges::transform(variables, pointers.begin(), [](std::string& text) { return text.data(); });
  const std::unique_ptr<char*, void (*)(char**)> restore(std::exchange(environ, pointers.data()),
                                                         [](char** own) { environ = own; });
  return function();
}

std::optional<Launch> find_with(Variables variables) {
  return call_with(std::move(variables), [] { return find_launch(); });
}

/// The count of ranks is 0 if it is not known.
Participant launched_with(const Variables& variables) {
  const Launch launch = find_with(variables).value_or(Launch{.rank = 0, .ranks = 1});
  return {launch.rank.value(), launch.ranks.value_or(0), launch.job};
}

Variables words(const std::string& line) {
  std::istringstream stream(line);
  return {std::istream_iterator<std::string>(stream), {}};
}

Participant slurm(const std::string& step, const std::string& rank, const std::string& restarts = "") {
  return launched_with({"SLURM_JOB_ID=77", "SLURM_STEP_ID=" + step, "SLURM_PROCID=" + rank, "SLURM_NTASKS=64",
                        "SLURM_STEP_NUM_TASKS=8", "SLURM_RESTART_COUNT=" + restarts});
}

TEST(Launcher, AStepGivesItsOwnRanks) {
  EXPECT_EQ(slurm("0", "3").rank, 3U);
  EXPECT_EQ(slurm("0", "3").ranks, 8U);
  EXPECT_EQ(slurm("0", "3").job, slurm("0", "4").job);
}

TEST(Launcher, StepsAndRequeuesAreOtherJobs) {
  EXPECT_NE(slurm("0", "3").job, slurm("1", "3").job);
  EXPECT_NE(slurm("0", "3").job, slurm("0", "3", "1").job);
}

TEST(Launcher, ABatchScriptOrShellIsOneRank) {
  for (const Participant& me :
       {launched_with({}), slurm("", "0"), slurm("4294967290", "0"), slurm("-5", "0")}) {
    EXPECT_EQ(me.ranks, 1U);
    EXPECT_EQ(me.job, "");
  }
}

TEST(Launcher, OpenMpiComesBeforeTheAllocation) {
  const auto launch = [](const std::string& key, const std::string& daemon_step) {
    return launched_with({"OMPI_COMM_WORLD_RANK=5", "OMPI_COMM_WORLD_SIZE=6", "PMIX_NAMESPACE=123",
                          "OMPI_MCA_orte_precondition_transports=" + key, "SLURM_JOB_ID=77", "SLURM_PROCID=1",
                          "SLURM_NTASKS=2", "SLURM_STEP_ID=" + daemon_step});
  };
  EXPECT_EQ(launch("a", "0").rank, 5U);
  EXPECT_EQ(launch("a", "0").ranks, 6U);
  EXPECT_EQ(launch("a", "0").job, launch("a", "").job);
  EXPECT_NE(launch("a", "0").job, launch("b", "0").job);
}

TEST(Launcher, OpenMpi5TellsBatchJobsApartThoughItsProcessIdRepeats) {
  const auto token = [](const std::string& more) {
    return launched_with(
               words("OMPI_COMM_WORLD_RANK=1 OMPI_COMM_WORLD_SIZE=2 PMIX_NAMESPACE=prterun-a-2@1 " + more))
        .job;
  };
  EXPECT_NE(token("SLURM_JOB_ID=7"), token("SLURM_JOB_ID=8"));
  EXPECT_NE(token("SLURM_JOB_ID=7"), token("SLURM_JOB_ID=7 SLURM_RESTART_COUNT=1"));
  EXPECT_EQ(token("SLURM_JOB_ID=7"), token("SLURM_JOB_ID=7 SLURM_STEP_ID=3"));
}

TEST(Launcher, IntelMpiNamesItsLaunch) {
  const auto token = [](const std::string& more) { return launched_with(words("PMI_SIZE=2 " + more)).job; };
  EXPECT_NE(token("PMI_RANK=0 I_MPI_HYDRA_UUID=a"), token("PMI_RANK=0 I_MPI_HYDRA_UUID=b"));
  EXPECT_EQ(token("PMI_RANK=0 I_MPI_HYDRA_UUID=a"), token("PMI_RANK=1 I_MPI_HYDRA_UUID=a"));
}

TEST(Launcher, NoTokenIsInvented) {
  const Participant me = launched_with({"PMI_RANK=1", "PMI_SIZE=2"});
  EXPECT_EQ(me.rank, 1U);
  EXPECT_EQ(me.job, "");
}

TEST(Launcher, ARankWithoutACountIsNotALoneWriter) {
  const Participant me = launched_with({"PMI_PORT=host:4000", "PMI_ID=2"});
  EXPECT_EQ(me.rank, 2U);
  EXPECT_EQ(me.ranks, 0U);
}

const std::string batch = " SLURM_JOB_ID=7 SLURM_PROCID=0 SLURM_LOCALID=0 SLURM_NODEID=0 SLURM_NTASKS=64";
const std::string step = " SLURM_JOB_ID=7 SLURM_STEP_ID=0 SLURM_PROCID=0 SLURM_STEP_NUM_TASKS=";
const std::string one_of_open_mpi =
    "OMPI_COMM_WORLD_RANK=0 OMPI_COMM_WORLD_SIZE=1 OMPI_COMM_WORLD_NODE_RANK=0 PMIX_RANK=0 PMIX_NAMESPACE=5 "
    "PRTE_LAUNCHED=1 OMPI_MCA_orte_ess_node_rank=0";

TEST(Launcher, EachLauncherGivesWhatItKnows) {
  const std::tuple<std::string, std::uint32_t, std::uint32_t> cases[] = {
      {"PMIX_RANK=0 PMIX_NAMESPACE=prterun-a-1@1 PRTE_LAUNCHED=1" + step + "1", 0, 0},
      {"PMIX_RANK=0 PMIX_NAMESPACE=other" + step + "2", 0, 0},
      {"PMIX_RANK=0 PMIX_NAMESPACE=slurm.pmix.7.0" + step + "3", 0, 3},
      {"PALS_RANKID=0 PALS_APID=7.0" + step + "3", 0, 3},
      {"PMIX_RANK=2", 2, 0},
      {"PMI_RANK=0", 0, 0},
      {"PALS_RANKID=0 PALS_LOCAL_SIZE=1 PMIX_RANK=0 PBS_TASKNUM=1 PBS_NODENUM=0", 0, 0},
      {"ALPS_APP_PE=0", 0, 0},
      {"MV2_COMM_WORLD_RANK=1 MV2_COMM_WORLD_SIZE=3", 1, 3},
      {"MPIRUN_RANK=1 MPIRUN_NPROCS=3", 1, 3},
      {"FLUX_TASK_RANK=1 FLUX_JOB_SIZE=3 PMIX_RANK=1" + batch, 1, 3},
      {"JSM_NAMESPACE_RANK=1 JSM_NAMESPACE_SIZE=3 PMIX_RANK=1", 1, 3},
      {"LSF_PM_TASKID=1 LSB_DJOB_NUMPROC=8", 0, 0},
      {"PBS_TASKNUM=2 PBS_VNODENUM=0 PBS_NODENUM=0", 0, 0},
      {"PBS_TASKNUM=0000000A PBS_NODENUM=3", 3, 0},
      {"MP_CHILD=1 MP_PROCS=3", 1, 3},
      {"_CONDOR_PROCNO=1 _CONDOR_NPROCS=3", 1, 3},
      {"RANK=5 WORLD_SIZE=8 TORCHELASTIC_RUN_ID=none" + step + "2", 5, 8},
      {"RANK=0 WORLD_SIZE=1 OMPI_COMM_WORLD_RANK=0 OMPI_COMM_WORLD_SIZE=4", 0, 4},
      {"SLURM_PROCID=2 SLURM_NTASKS=4", 2, 0}};
  for (const auto& [line, rank, ranks] : cases) {
    const Participant me = launched_with(words(line));
    EXPECT_EQ(std::pair(me.rank, me.ranks), std::pair(rank, ranks)) << line;
  }
}

TEST(Launcher, AnyOtherSignLeavesRankAndCountOpen) {
  for (const std::string& line : std::vector<std::string>{
           "NEWRUN_RANK=0", "RANK=0", "X_RANKID=3", "X_PROC_ID=0" + batch, "HOROVOD_RANK=0 HOROVOD_SIZE=2",
           "LOCAL_RANK=0", "PALS_LOCAL_RANKID=0", "PMI_FD=9", "PMI_SIZE=4", "PMIX_NAMESPACE=a",
           "NEWRUN_RANK=0" + step + "1", one_of_open_mpi + step + "4"}) {
    const auto launch = find_with(words(line));
    ASSERT_TRUE(launch) << line;
    EXPECT_FALSE(launch->rank || launch->ranks) << line;
  }
}

TEST(Launcher, ScriptsShellsAndLoneRanksAreAlone) {
  for (const std::string& line : std::vector<std::string>{
           batch + " SLURM_ARRAY_TASK_ID=3 WORLD_SIZE=64 GPUS_PER_RANK=1 LORA_RANK=8 CRANK=2", "RANK=first",
           "PBS_JOBID=1.a PBS_TASKNUM=1 PBS_NODENUM=0 PBS_VNODENUM=0 PBS_NP=64 PBS_ARRAY_INDEX=2",
           "LSB_JOBID=4 LSB_DJOB_NUMPROC=64 LSB_JOBINDEX=2", "JOB_ID=4 NSLOTS=64 SGE_TASK_ID=2",
           "FLUX_URI=local:///a FLUX_ENCLOSING_ID=f1", "I_MPI_ROOT=/opt PMIX_MCA_gds=hash MP_PROCS=4",
           "OMPI_MCA_ess=singleton PMIX_RANK=0 PMIX_NAMESPACE=5", "X_RANK=0 X_SIZE=1", step + "1",
           one_of_open_mpi, one_of_open_mpi + batch, "PMI_RANK=0 PMI_SIZE=1 PMI_FD=9 MPI_LOCALRANKID=0",
           "RANK=0 WORLD_SIZE=1 LOCAL_RANK=0 GROUP_RANK=0 ROLE_RANK=0 TORCHELASTIC_RUN_ID=none"})
    EXPECT_FALSE(find_with(words(line))) << line;
}

/// What a process is taken for, given the variables that each generation added, the oldest first. The oldest
/// is process 100, and `starter` started it.
std::string verdict(const std::vector<std::string>& generations, const std::string& starter = "",
                    const std::string& oldest_program = "") {
  std::vector<Process> lineage{{.program = starter}};
  for (const std::string& line : generations) {
    Process child{lineage.front().variables, lineage.size() == 1 ? oldest_program : "",
                  static_cast<pid_t>(99 + lineage.size())};
    for (const std::string& word : words(line))
      child.variables[word.substr(0, word.find('='))] = word.substr(word.find('=') + 1);
    lineage.insert(lineage.begin(), child);
  }
  const auto launch = find_launch(lineage);
  if (!launch) return "alone";
  if (!launch->rank) return launch->disputed ? "disputed" : "unknown";
  return std::to_string(*launch->rank) + " of " + std::to_string(launch->ranks.value_or(0));
}

std::string task(int rank, int ranks) {
  return " SLURM_JOB_ID=7 SLURM_STEP_ID=0 SLURM_PROCID=" + std::to_string(rank) +
         " SLURM_STEP_NUM_TASKS=" + std::to_string(ranks);
}

std::string open_mpi(int rank, int ranks) {
  return " OMPI_COMM_WORLD_RANK=" + std::to_string(rank) + " PMIX_RANK=" + std::to_string(rank) +
         " OMPI_COMM_WORLD_SIZE=" + std::to_string(ranks) + " PMIX_NAMESPACE=5";
}

const std::string from_slurm = " SLURM_TASK_PID=100";

TEST(Launcher, TheVariablesThatWereSetLastCount) {
  EXPECT_EQ(verdict({task(1, 4), open_mpi(0, 4)}), "0 of 4");
  EXPECT_EQ(verdict({open_mpi(0, 4) + task(1, 4) + from_slurm, ""}), "1 of 4");
  EXPECT_EQ(verdict({open_mpi(0, 1) + task(1, 4) + from_slurm}), "1 of 4");
  EXPECT_EQ(verdict({task(1, 2) + from_slurm, "RANK=0 WORLD_SIZE=4"}), "0 of 4");
  EXPECT_EQ(verdict({"RANK=0 WORLD_SIZE=2", open_mpi(5, 8)}), "5 of 8");
  EXPECT_EQ(verdict({open_mpi(0, 2), "PMI_RANK=1 PMI_SIZE=2"}), "1 of 2");
  EXPECT_EQ(verdict({task(0, 2), open_mpi(1, 2), "RANK=2 WORLD_SIZE=8"}), "2 of 8");
}

TEST(Launcher, ASignOfMoreProcessesIsNeverIgnored) {
  EXPECT_EQ(verdict({task(0, 4), open_mpi(0, 2)}), "disputed");
  EXPECT_EQ(verdict({open_mpi(5, 8) + task(1, 4) + from_slurm}), "disputed");
  EXPECT_EQ(verdict({"RANK=0 WORLD_SIZE=4" + task(0, 1) + from_slurm}), "disputed");
  EXPECT_EQ(verdict({open_mpi(0, 4) + batch + from_slurm}), "disputed");
  EXPECT_EQ(verdict({"PALS_RANKID=1", open_mpi(0, 1)}), "disputed");
  EXPECT_EQ(verdict({task(0, 2), "LOCAL_RANK=0 WORLD_SIZE=4"}), "disputed");
  EXPECT_EQ(verdict({task(0, 2) + " HOROVOD_RANK=0 HOROVOD_SIZE=4"}), "disputed");
}

TEST(Launcher, AWorldOfOneDoesNotHideALauncherThatGivesNoCount) {
  EXPECT_EQ(verdict({"PALS_RANKID=0", "RANK=0 WORLD_SIZE=1"}), "disputed");
  EXPECT_EQ(verdict({"PALS_RANKID=0", "RANK=0 WORLD_SIZE=1 TORCHELASTIC_RUN_ID=a"}), "disputed");
  EXPECT_EQ(verdict({open_mpi(0, 1), "RANK=0 WORLD_SIZE=1"}), "alone");
  EXPECT_EQ(verdict({open_mpi(0, 1), "RANK=0 WORLD_SIZE=1 TORCHELASTIC_RUN_ID=a"}), "alone");
}

TEST(Launcher, TorchrunsWorkersDoNotTakeTheTokenOfTheirTask) {
  const std::string worker = task(1, 2) + " RANK=1 WORLD_SIZE=2";
  EXPECT_EQ(launched_with(words(worker)).job, "slurm-7.0");
  EXPECT_EQ(launched_with(words(worker + " TORCHELASTIC_RUN_ID=a")).job, "");
}

TEST(Launcher, WithoutAncestorsOnlyTheOrdinaryNestingsPass) {
  EXPECT_EQ(verdict({task(1, 2) + " PMI_RANK=3 PMI_SIZE=4"}), "3 of 4");
  EXPECT_EQ(verdict({task(1, 2) + open_mpi(1, 2) + " RANK=3 WORLD_SIZE=4"}), "3 of 4");
  EXPECT_EQ(verdict({"PBS_TASKNUM=2 PBS_VNODENUM=32 PBS_NODENUM=1" + open_mpi(1, 2)}), "1 of 2");
  for (const std::string& line :
       {task(1, 4) + open_mpi(0, 4), task(1, 4) + open_mpi(2, 4), task(1, 4) + open_mpi(0, 8),
        open_mpi(0, 2) + " PMI_RANK=1 PMI_SIZE=4", task(1, 4) + " PALS_RANKID=2"})
    EXPECT_EQ(verdict({line}), "disputed") << line;
}

TEST(Launcher, AStepOfOpenMpisDaemonsHasNoRanks) {
  EXPECT_EQ(verdict({task(3, 4), open_mpi(1, 2)}, "", "/usr/bin/orted"), "1 of 2");
  EXPECT_EQ(verdict({task(3, 4), open_mpi(0, 1)}, "", "prted"), "alone");
  EXPECT_EQ(verdict({task(3, 4), open_mpi(1, 2)}, "", "/usr/bin/mpirun"), "disputed");
}

TEST(Launcher, ABatchScriptIsNotTheStepThatSubmittedIt) {
  EXPECT_EQ(verdict({task(0, 4), ""}, "slurmstepd: [7.batch]"), "alone");
  EXPECT_EQ(verdict({task(0, 4), ""}, "slurmstepd: [7.0]"), "0 of 4");
  EXPECT_EQ(verdict({task(0, 4), ""}, "slurmstepd: [6.batch]"), "0 of 4");
}

TEST(Launcher, SettingsAndCopiesOfTheRankAreNoOtherLauncher) {
  EXPECT_EQ(verdict({"TENSOR_RANK=16" + task(1, 4) + from_slurm}), "1 of 4");
  EXPECT_EQ(verdict({task(3, 4) + " SLURM_LOCALID=1", "MY_RANK=3 LOCAL_RANK=1 NODE_RANK=2"}), "3 of 4");
  EXPECT_EQ(verdict({task(3, 4), "MY_RANK=2"}), "disputed");
  EXPECT_EQ(verdict({task(3, 4) + " MY_RANK=4"}), "disputed");
}

TEST(Launcher, ASlurmThatBeginsAgainGivesOtherTokens) {
  const auto token = [](const std::string& more) { return launched_with(words(task(0, 2) + more)).job; };
  EXPECT_NE(token(" SLURM_SRUN_COMM_PORT=1"), token(" SLURM_SRUN_COMM_PORT=2"));
  EXPECT_NE(token(" SLURM_JOB_START_TIME=1"), token(" SLURM_JOB_START_TIME=2"));
  EXPECT_EQ(token(" SLURM_HET_SIZE=2 SLURM_SRUN_COMM_PORT=1"),
            token(" SLURM_HET_SIZE=2 SLURM_SRUN_COMM_PORT=2"));
}

TEST(Launcher, AWorldOfOneIsRefusedWhereLaunchersDisagree) {
  EXPECT_THROW(call_with(words(task(1, 4) + open_mpi(0, 4)), check_world_of_one), Invalid);
}

TEST(Launcher, AScriptAndItsStepsShareTheirBatchJob) {
  const auto job = [](const std::string& line) { return call_with(words(line), batch_job); };
  EXPECT_EQ(job(batch), "SLURM_JOB_ID=7");
  EXPECT_EQ(job(step + "4 " + one_of_open_mpi), job(batch));
  EXPECT_NE(job(batch + " SLURM_RESTART_COUNT=1"), job(batch));
  EXPECT_NE(job(batch + " SLURM_JOB_START_TIME=1"), job(batch + " SLURM_JOB_START_TIME=2"));
  const std::string part = batch + " SLURM_HET_SIZE=2 SLURM_JOB_START_TIME=";
  EXPECT_EQ(job(part + "1"), job(part + "2"));
  EXPECT_EQ(job("AWS_BATCH_JOB_ID=a#0"), job("AWS_BATCH_JOB_ID=a#1"));
  EXPECT_EQ(job(one_of_open_mpi + " SLURM_CLUSTER_NAME=lab"), "");
}

TEST(Launcher, NonsenseIsBadInput) { EXPECT_THROW(slurm("0", "many"), Invalid); }

}  // namespace
}  // namespace cairn::client
