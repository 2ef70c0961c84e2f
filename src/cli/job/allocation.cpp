#include "cli/job/allocation.hpp"

#include <unistd.h>

#include <array>
#include <regex>

#include "base/file.hpp"
#include "base/result.hpp"
#include "base/text.hpp"
#include "cli/common/output.hpp"
#include "cli/common/scheduler.hpp"
#include "client/launch/self.hpp"

namespace cairn::cli::job {
namespace {

std::string variable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

Millis clock_time(const std::ssub_match& hours, const std::ssub_match& minutes,
                  const std::ssub_match& seconds) {
  const auto number = [](const std::ssub_match& digits) { return digits.matched ? std::stoll(digits) : 0; };
  return number(hours) * 1h + number(minutes) * 1min + number(seconds) * 1s;
}

}  // namespace

std::string listed_name() {
  const std::string name = variable("SLURMD_NODENAME");
  return name.empty() ? client::own_host() : name;
}

Allocation::Allocation() : hosts_{client::own_host()} {}

Allocation::Allocation(const std::optional<HostList>& chosen) : Allocation() {
  // Flux runs inside the others' jobs. One of its own tasks has no claim on the instance's hosts.
  if (!variable("FLUX_URI").empty()) {
    if (variable("FLUX_JOB_ID").empty()) {
      scheduler_ = Scheduler::flux;
      listed_ = expand_hosts(ask_scheduler("flux getattr hostlist"));
    }
  } else if (id_ = variable("SLURM_JOB_ID"); !id_.empty()) {
    scheduler_ = Scheduler::slurm;
    listed_ = expand_hosts(variable("SLURM_JOB_NODELIST"));
  } else if (id_ = variable("PBS_JOBID"); !id_.empty() && !variable("PBS_NODEFILE").empty()) {
    scheduler_ = Scheduler::pbs;
    listed_ = expand_hosts(read_file(variable("PBS_NODEFILE")));
  } else if (id_ = variable("LSB_JOBID"); !id_.empty()) {
    scheduler_ = Scheduler::lsf;
    // Each name has its number of slots after it.
    const HostList words = expand_hosts(variable("LSB_MCPU_HOSTS"));
    for (std::size_t place = 0; place < words.size(); place += 2) listed_.push_back(words[place]);
  }
  if (!listed_.empty()) hosts_ = distinct(listed_);
  chosen_ = chosen.has_value();
  if (!chosen) return;
  if (chosen->empty()) fail(Errc::invalid, "--hosts names no host");
  hosts_ = distinct(*chosen);
  if (scheduler_ == Scheduler::none) return;
  for (std::string& host : hosts_) host = listed_.at(std::stoul(place_of(host)));
}

std::string Allocation::place_of(const std::string& host) const {
  const auto found = std::ranges::find_if(listed_, std::bind_front(same_host, host));
  if (found == listed_.end()) fail(Errc::invalid, "host {} is not in this job's allocation", host);
  return std::to_string(found - listed_.begin());
}

bool Allocation::is_local() const { return hosts_.size() == 1 && same_host(hosts_.front(), listed_name()); }

std::string Allocation::name() const {
  const std::array kinds{"process", "Slurm job", "PBS job", "LSF job", "Flux job with process"};
  const bool has_id = scheduler_ != Scheduler::none && scheduler_ != Scheduler::flux;
  return fmt::format("{} {} of {} on {}", kinds.at(static_cast<std::size_t>(scheduler_)),
                     has_id ? id_ : std::to_string(getpid()), client::own_user(), listed_name());
}

// One mpirun ends all its processes when it loses a host, and pbsdsh takes one place or all.
bool Allocation::launches_groups() const {
  return scheduler_ != Scheduler::none && scheduler_ != Scheduler::pbs;
}

Words Allocation::launcher(const HostList& hosts, const Words& program) const {
  // Only a step of their own lets the nodes outlast the batch script when Slurm ends the job.
  if (is_local() && (scheduler_ != Scheduler::slurm || chosen_)) return program;
  const std::string count = std::to_string(hosts.size());
  Words words;
  switch (scheduler_) {
    case Scheduler::slurm:
      // The job's own options reach srun as variables, and none of them suits this step.
      words = {"srun",
               "--job-name=cairn",
               "--overlap",
               "--whole",
               "--no-kill",
               "--kill-on-bad-exit=0",
               "--wait=0",
               "--mpi=none",
               "--cpu-bind=none",
               "--input=none",
               "--export=ALL",
               "--nodes=" + count,
               "--ntasks=" + count,
               "--ntasks-per-node=1",
               fmt::format("--nodelist={}", fmt::join(hosts, ","))};
      break;
    case Scheduler::pbs:
      words = {"pbsdsh", "-n", place_of(hosts.front()), "--"};
      break;
    case Scheduler::lsf:
      words = {"blaunch", "-z", fmt::format("{}", fmt::join(hosts, " "))};
      break;
    case Scheduler::flux: {
      // Unlike a job, this takes no cores from the command.
      std::vector<std::size_t> ranks;
      for (const std::string& host : hosts) ranks.push_back(std::stoul(place_of(host)));
      std::ranges::sort(ranks);
      words = {"flux", "exec", "--noinput", fmt::format("--rank={}", fmt::join(ranks, ","))};
      break;
    }
    case Scheduler::none:
      words = {"mpirun", "-n", "1", "-host", hosts.front(), "--bind-to", "none"};
  }
  words.insert(words.end(), program.begin(), program.end());
  return words;
}

std::optional<Millis> Allocation::time_left() const {
  if (scheduler_ == Scheduler::none) return std::nullopt;
  const std::string id = shell_word(id_);
  const std::string place = variable("LSB_JOBINDEX");
  const std::array<std::string, 5> commands{
      "", "squeue --noheader --format=%L --jobs=" + id, "qstat -f " + id,
      "bjobs -noheader -o time_left " +
          (place.empty() || place == "0" ? id : shell_word(id_ + "[" + place + "]")),
      "flux job timeleft"};
  return parse_time_left(scheduler_, ask_scheduler(commands.at(static_cast<std::size_t>(scheduler_))));
}

std::optional<Millis> parse_time_left(Scheduler scheduler, const std::string& said) {
  std::smatch parts;
  const auto has = [&](const char* pattern) {
    return std::regex_search(said, parts,
                             std::regex(pattern, std::regex::ECMAScript | std::regex::multiline));
  };
  if (scheduler == Scheduler::slurm && has(R"(^(?:(\d{1,5})-)?(?:(\d\d?):)?(\d\d?):(\d\d)$)"))
    return 24 * clock_time(parts[1], {}, {}) + clock_time(parts[2], parts[3], parts[4]);
  if (scheduler == Scheduler::pbs && has(R"(Resource_List\.walltime = (\d{1,6}):(\d\d):(\d\d))")) {
    const Millis limit = clock_time(parts[1], parts[2], parts[3]);
    if (!has(R"(resources_used\.walltime = (\d{1,6}):(\d\d):(\d\d))")) return limit;
    return limit - std::min(limit, clock_time(parts[1], parts[2], parts[3]));
  }
  // Only an L says that the time is a limit, and not an estimate.
  if (scheduler == Scheduler::lsf && has(R"(^\s*(\d{1,6}):(\d\d?) L)"))
    return clock_time(parts[1], parts[2], {});
  // It gives the largest 32-bit number for no limit.
  if (scheduler == Scheduler::flux && has(R"(^(\d{1,9})$)")) return clock_time({}, {}, parts[1]);
  return std::nullopt;
}

}  // namespace cairn::cli::job
