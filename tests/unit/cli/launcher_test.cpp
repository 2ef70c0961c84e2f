#include "cli/launcher.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>
#include <cairn/error.hpp>
#include <utility>

namespace cairn::cli {
namespace {

using Variables = std::vector<std::string>;

Participant launched_with(Variables variables) {
  std::vector<char*> pointers(variables.size() + 1);
  std::ranges::transform(variables, pointers.begin(), [](std::string& text) { return text.data(); });
  const std::unique_ptr<char*, void (*)(char**)> restore(std::exchange(environ, pointers.data()),
                                                         [](char** own) { environ = own; });
  return launched_participant();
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

TEST(Launcher, NonsenseIsBadInput) { EXPECT_THROW(slurm("0", "many"), Invalid); }

}  // namespace
}  // namespace cairn::cli
