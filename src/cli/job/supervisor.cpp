#include "cli/job/supervisor.hpp"

#include "cli/common/output.hpp"
#include "cli/job/host_command.hpp"

namespace cairn::cli::job {
namespace {

constexpr Millis glance = 10ms;
constexpr Millis roll_period = 200ms;

/// One start of the command on all live hosts, which is used like a Child.
class Commands {
 public:
  Commands(JobBuffer& buffer, std::uint32_t retry) : buffer_(buffer), orders_{retry + 1} { send(); }

  std::optional<int> exit_code() { return buffer_.crew().commands_exit_code(); }
  void signal(int number) { orders_.signals.push_back(number), send(); }
  /// Each host gives its own the grace.
  void end(Millis) {
    orders_.end = true;
    for (send(); !exit_code(); std::this_thread::sleep_for(glance)) buffer_.call_roll();
  }

 private:
  void send() { buffer_.crew().order_commands(orders_); }

  JobBuffer& buffer_;
  CommandOrders orders_;
};

bool lacks_any(const Crew::Roll& roll, const HostList& hosts) {
  return std::ranges::find_first_of(roll.dead, hosts) != roll.dead.end();
}

/// A launcher may know of a host's death before the crew does.
Crew::Roll fresh_roll(JobBuffer& buffer, const Signals& signals) {
  const Instant asked = Clock::now();
  buffer.crew().nudge();
  for (;; std::this_thread::sleep_for(glance)) {
    Crew::Roll roll = buffer.call_roll();
    if (roll.all_heard >= asked || signals.stop().stop_requested()) return roll;
  }
}

/// If a retry is left, it is `cut_short` when one of its hosts dies, since its ranks would wait for that
/// one's.
int watch(auto& command, const Task& task, const HostList& hosts, std::uint32_t retry, JobBuffer& buffer,
          const Countdown& countdown, Signals& signals, bool& cut_short) {
  // One that is warned before it has set its handler would die of it.
  const Instant may_warn = after(2s);
  bool warned = false;
  for (Instant next_roll; !command.exit_code(); std::this_thread::sleep_for(glance)) {
    for (const int number : signals.take()) command.signal(number);
    if (task.warning && countdown.warns() && Clock::now() >= may_warn && !std::exchange(warned, true)) {
      tell("the time limit is near, so the command is asked for its last checkpoint");
      command.signal(*task.warning);
    }
    if (countdown.stops()) {
      tell("the time limit is near, so the command is ended while there is time to persist its versions");
      command.end(end_grace);
      break;
    }
    if (Clock::now() < next_roll) continue;
    next_roll = after(roll_period);
    if (lacks_any(buffer.call_roll(), hosts) && retry < task.retries) {
      command.end(end_grace);
      cut_short = true;
      // It has not finished its work, whatever it says.
      return std::max(command.exit_code().value_or(0), 1);
    }
  }
  return command.exit_code().value_or(128 + SIGKILL);
}

}  // namespace

int supervise(const Task& task, JobBuffer& buffer, const Countdown& countdown, Signals& signals) {
  HostList hosts = buffer.call_roll().live;
  for (std::uint32_t retry = 0;; ++retry) {
    if (signals.stop().stop_requested()) return signals.exit_code();
    bool cut_short = false;
    const auto run = [&](auto&& command) {
      return watch(command, task, hosts, retry, buffer, countdown, signals, cut_short);
    };
    const std::string names = fmt::format("{}", fmt::join(hosts, ","));
    const int code = buffer.crew().run_commands()
                         ? run(Commands(buffer, retry))
                         : run(Child(task.command, command_options(buffer.client_file(), names, retry)));
    if (code == 0 || retry == task.retries) return code;
    const Crew::Roll roll = fresh_roll(buffer, signals);
    if (!(cut_short || lacks_any(roll, hosts)) || roll.live.empty() || countdown.stops() ||
        signals.stop().stop_requested())
      return code;
    hosts = roll.live;
    tell(fmt::format("starting the command again, on {}", name_hosts(hosts)));
  }
}

}  // namespace cairn::cli::job
