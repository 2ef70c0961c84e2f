#include "cli/common/scheduler.hpp"

#include <unistd.h>

#include <cstdio>
#include <set>
#include <sstream>

#include "base/result.hpp"
#include "base/text.hpp"
#include "client/launch/launcher.hpp"
#include "client/launch/self.hpp"
#include "commit/protocol/origin.hpp"

namespace cairn::cli {
namespace {

/// From a text of client::batch_job. Empty if it has no such variable.
std::string value_in(const std::string& batch_job, const std::string& name) {
  std::istringstream words(batch_job);
  for (std::string word; words >> word;) {
    if (word.starts_with(name + "=")) return word.substr(name.size() + 1);
  }
  return "";
}

/// What all starts of a job have in common, under the schedulers that cannot be asked.
std::string_view in_any_start(std::string_view batch_job) {
  for (const char* start : {" LSB_RESTART=", " AWS_BATCH_JOB_ATTEMPT="})
    batch_job = batch_job.substr(0, batch_job.find(start));
  return commit::without_script(batch_job);
}

/// Slurm also lists nothing of another cluster's job, or of one that it hides.
void check_would_be_listed(const commit::Actor& job, const std::string& cluster) {
  static const std::string config = ask_scheduler("scontrol show config");
  std::map<std::string, std::string> settings;
  std::istringstream lines(config);
  for (std::string line; std::getline(lines, line);) {
    if (std::string name, equals, value; std::istringstream(line) >> name >> equals >> value)
      settings[name] = value;
  }
  if (settings["ClusterName"] != cluster)
    fail(Errc::refused, "this host's Slurm is that of cluster {}", quote(settings["ClusterName"]));
  if (settings["PrivateData"].find("jobs") != std::string::npos && job.user != client::own_user() &&
      ::geteuid() != 0)
    fail(Errc::refused, "Slurm hides other users' jobs");
}

}  // namespace

std::string ask_scheduler(const std::string& command) {
  const std::string line =
      R"(exec 2>&1; unset $(env | sed -n 's/^\(SQUEUE_[A-Z_0-9]*\)=.*/\1/p'); timeout 10 )" + command;
  FILE* pipe = ::popen(line.c_str(), "re");
  if (pipe == nullptr) fail_errno("cannot ask the scheduler");
  std::string said;
  for (int byte = std::fgetc(pipe); byte != EOF; byte = std::fgetc(pipe)) said += static_cast<char>(byte);
  if (::pclose(pipe) == 0) return said;
  // Slurm forgets a job some minutes after its end.
  if (said.find("Invalid job id specified") != std::string::npos) return "";
  fail(Errc::unavailable, "{} gives no answer{}", command.substr(0, command.find(' ')),
       said.empty() ? "" : fmt::format(" ({})", printable(said.substr(0, said.find('\n')))));
}

bool is_queued(const commit::Actor& job) {
  if (in_any_start(job.batch_job) == in_any_start(client::batch_job())) return false;
  const auto name_of = [](const std::string& batch_job) {
    return std::pair(value_in(batch_job, "SLURM_JOB_ID"), value_in(batch_job, "SLURM_CLUSTER_NAME"));
  };
  const auto [id, cluster] = name_of(job.batch_job);
  if (id.empty() || id.find_first_not_of("0123456789") != std::string::npos)
    fail(Errc::refused, "no scheduler but Slurm can be asked");
  if (name_of(client::batch_job()) == std::pair(id, cluster)) return false;
  const std::set<std::string> ends{"BOOT_FAIL", "CANCELLED",     "COMPLETED", "DEADLINE", "FAILED",
                                   "NODE_FAIL", "OUT_OF_MEMORY", "PREEMPTED", "TIMEOUT"};
  std::istringstream lines(
      ask_scheduler("squeue --noheader --all --states=all --format='%T %u' --jobs=" + id));
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("squeue: ") || ends.contains(line.substr(0, line.find(' ')))) continue;
    // IDs come again, but a container may also give its user another name.
    if (!job.user.empty() && !line.ends_with(" " + job.user))
      fail(Errc::refused, "squeue says {} of that ID", quote(line));
    return true;
  }
  if (!cluster.empty()) check_would_be_listed(job, cluster);
  return false;
}

}  // namespace cairn::cli
