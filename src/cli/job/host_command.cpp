#include "cli/job/host_command.hpp"

#include <algorithm>

#include "cli/common/output.hpp"
#include "client/cluster/running_job.hpp"

namespace cairn::cli::job {
namespace {

/// A scheduler's signal reaches this process, and within so long the leader's copy of it.
constexpr Millis echo_lasts = 2s;
constexpr int bad_usage = 2;

}  // namespace

Child::Options command_options(const std::filesystem::path& client_file, const std::string& hosts,
                               std::uint32_t retry) {
  Child::Options options{
      .variables = {{"CAIRN_CONFIG", client_file},
                    {"CAIRN_HOSTS", hosts},
                    {"CAIRN_HOST_COUNT", std::to_string(std::ranges::count(hosts, ',') + 1)},
                    {"CAIRN_RETRY", std::to_string(retry)}},
      .without = {secret_variable},
      .on_our_death = SIGTERM};
  // A step that has lost a host keeps its cores until Slurm gives that host up, minutes later.
  if (retry > 0 && std::getenv("SLURM_JOB_ID") != nullptr) options.variables["SLURM_OVERLAP"] = "1";
  return options;
}

void HostCommand::follow(const CommandOrders& orders, const std::filesystem::path& shared) {
  if (orders.start != state_.start) {
    end();
    state_ = {orders.start};
    signals_followed_ = 0;
    const auto started = attempt([&] {
      const std::filesystem::path file = shared / client::job_client_file;
      if (!exists(file))
        write_file_durably(file, to_toml(load_cluster_config(shared / cluster_file).for_clients()));
      Child::Options options = command_options(file, orders.hosts, orders.start - 1);
      options.variables["CAIRN_HOST_INDEX"] = std::to_string(orders.index);
      if (!orders.end) process_.emplace(words_, options);
    });
    if (!started.ok()) tell(started.failure().message);
    if (!process_) state_.exit_code = started.ok() ? 128 + SIGTERM : bad_usage;
  }
  while (signals_followed_ < orders.signals.size()) signal(orders.signals[signals_followed_++], true);
  if (orders.end) end();
}

void HostCommand::signal(int number, bool ordered) {
  const auto other = sent_.extract({number, !ordered});
  if (!process_ || (other && Clock::now() < other.mapped() + echo_lasts)) return;
  sent_[{number, ordered}] = Clock::now();
  process_->signal(number);
}

CommandState HostCommand::look() {
  if (!process_) return state_;
  for (const int number : signals_ != nullptr ? signals_->take() : std::vector<int>()) signal(number, false);
  state_.exit_code = process_->exit_code();
  return state_;
}

void HostCommand::end() {
  if (!process_) return;
  process_->end(end_grace);
  state_.exit_code = process_->exit_code().value_or(128 + SIGKILL);
  process_.reset();
}

}  // namespace cairn::cli::job
