#include <ranges>

#include "base/text.hpp"
#include "base/threads.hpp"
#include "cli/admin/setup.hpp"
#include "cli/common/output.hpp"
#include "cli/job/agent.hpp"
#include "cli/job/supervisor.hpp"

namespace cairn::cli {
namespace {

using namespace job;

constexpr std::uint32_t most_hosts = 16'384;
constexpr std::size_t least_secret_bytes = 16;

int signal_named(std::string_view name) {
  const std::map<std::string_view, int> signals{{"USR1", SIGUSR1}, {"USR2", SIGUSR2}, {"TERM", SIGTERM},
                                                {"INT", SIGINT},   {"HUP", SIGHUP},   {"URG", SIGURG},
                                                {"ALRM", SIGALRM}, {"XCPU", SIGXCPU}};
  const auto found = signals.find(name.substr(name.starts_with("SIG") ? 3 : 0));
  if (found == signals.end())
    fail(Errc::invalid, "--signal takes one of {}, not {}", fmt::join(signals | std::views::keys, ", "),
         quote(name));
  return found->second;
}

Request request_of(const Arguments& arguments) {
  if (!arguments.has("--archive")) fail(Errc::invalid, "--archive is required; see cairn job --help");
  std::optional<HostList> hosts;
  if (arguments.has("--hosts"))
    hosts = expand_hosts(fmt::format("{}", fmt::join(arguments.all("--hosts"), ",")));
  Request request{.fresh = new_cluster(arguments),
                  .allocation = Allocation(hosts),
                  .wishes = {arguments.small_number("--buffer-hosts"), arguments.size("--capacity")},
                  .interface = arguments.text("--interface").value_or("")};
  request.fresh.dscp = dscp_of(arguments);
  request.terms = {.holder = request.allocation.name(),
                   .accepts_loss = arguments.has("--accept-loss"),
                   .even_if_paused = arguments.has("--even-if-paused"),
                   .wait = arguments.duration("--wait").value_or(0ms),
                   .timeout = arguments.duration("--timeout", 1s).value_or(60s)};
  if (request.wishes.buffer_hosts == 0U) fail(Errc::invalid, "--buffer-hosts must be at least 1");
  if (const auto folder = arguments.text("--folder")) {
    if (folder->empty()) fail(Errc::invalid, "--folder is empty");
    check_expanded(*folder);
    request.folder = std::filesystem::absolute(*folder);
  }
  return request;
}

/// For a job that was started on every host.
std::optional<Invitation> meeting_of(const Arguments& arguments, const Request& request) {
  if (arguments.has("--leader") != arguments.has("--host-count"))
    fail(Errc::invalid, "--leader and --host-count go together");
  if (!arguments.has("--leader")) return std::nullopt;
  if (arguments.has("--hosts"))
    fail(Errc::invalid, "with --leader, the hosts are those that join; leave out --hosts");
  if (const std::uint32_t count = *arguments.small_number("--host-count"); count == 0 || count > most_hosts)
    fail(Errc::invalid, "--host-count must be 1 to {}", most_hosts);
  const char* secret = std::getenv(secret_variable);
  if (secret == nullptr || std::string_view(secret).size() < least_secret_bytes) {
    fail(Errc::invalid, "--leader needs the same random text of at least {} bytes in ${} on every host",
         least_secret_bytes, secret_variable);
  }
  return Invitation{.secret = secret,
                    .leader = parse_address(*arguments.text("--leader")),
                    .tls = request.fresh.tls,
                    .folder = request.folder,
                    .interface = request.interface,
                    .archive = request.fresh.archive.url};
}

int run_job(const Arguments& arguments) {
  if (!arguments.has("COMMAND")) fail(Errc::invalid, "give the command after --; see cairn job --help");
  Task task{arguments.all("COMMAND"), arguments.small_number("--retries").value_or(0)};
  if (const auto name = arguments.text("--signal")) task.warning = signal_named(*name);
  if (arguments.has("--notice") && !task.warning) fail(Errc::invalid, "--notice needs --signal");
  const Millis notice = arguments.duration("--notice").value_or(1min);
  std::optional<Instant> end;
  if (const auto limit = arguments.duration("--time-limit", 1s)) end = after(*limit);
  const Request request = request_of(arguments);
  const auto meeting = meeting_of(arguments, request);

  Signals signals;
  signals.listen();
  std::jthread own_agent;  // It leaves with the rest of the crew.
  std::unique_ptr<Crew> crew;
  if (meeting) {
    const auto join = [&](Signals* own, const std::stop_token& stop) {
      HostCommand command(task.command, own);
      return join_job(*meeting, command, request.terms.timeout, stop);
    };
    if (!attempt([&] {
           crew = std::make_unique<Crew>(*meeting, *arguments.small_number("--host-count"));
         }).ok())
      return join(&signals, signals.stop());
    own_agent = start_thread([join](const std::stop_token& stop) {
      const auto joined = attempt([&] { return join(nullptr, stop); });
      if (!joined.ok() && joined.code() != Errc::unavailable) tell(joined.failure().message);
    });
  }
  if (!request.fresh.archive.url.starts_with("s3://")) make_folder(request.fresh.archive.url);
  std::optional<JobBuffer> buffer;
  if (auto started = attempt([&] { buffer.emplace(request, signals, std::move(crew)); }); !started.ok()) {
    if (!signals.stop().stop_requested()) raise(started.failure());
    return signals.exit_code();
  }
  const Countdown countdown(buffer->session(), request.allocation, end, notice, signals.stop());
  auto code = attempt([&] { return supervise(task, *buffer, countdown, signals); });
  buffer->close([&] { return countdown.hurries(); });
  buffer->crew().set_exit_code(code.value());
  return code.value();
}

void job_or_agent(const Arguments& arguments) {
  if (const auto shared = arguments.text("--join"))
    return run_agent(*shared, arguments.small_number("--launch").value_or(0));
  if (const int code = run_job(arguments); code != 0) throw Exit{code};
}

}  // namespace

Command job_command() {
  return {"job",
          "Run a command with a buffer of its own, on this host or on a batch job's hosts",
          with_setup_parameters(
              {{"[COMMAND]...", "After --, the command and its arguments"},
               {"--archive URL", "A directory that all hosts share, or s3://BUCKET/PREFIX"},
               {"--folder DIR", "On each host's fast disk, or /dev/shm [$TMPDIR, or /tmp]"},
               {"--capacity SIZE", "The whole buffer's bytes, parity included [half of what is free]"},
               {"--hosts LIST...", "Such as c1,c2 or c[1-8] [the scheduler's, or this one]"},
               {"--buffer-hosts N", "Run nodes on only so many of them [all]"},
               {"--interface NAMES", "The networks to use, such as ib0,ib1 [each host's fastest cards]"},
               dscp_parameter(),
               {"--accept-loss", "Go on even if the last job did not end cleanly"},
               {"--even-if-paused", "With --accept-loss, also replace a job that looks suspended"},
               {"--wait TIME", "For another job on the archive to end [0s]"},
               {"--retries N", "Start the command again after a host's death, so many times [0]"},
               {"--signal NAME", "Send it, such as USR1, in time for one more checkpoint"},
               {"--notice TIME", "How long the command may take from that signal to begin saving [1m]"},
               {"--time-limit TIME", "From now [the scheduler's]"},
               {"--timeout TIME", "How long to wait for the archive and the hosts at the start [60s]"},
               {"--leader HOST:PORT",
                "Start this command on every host, and they meet there; needs $CAIRN_JOB_SECRET"},
               {"--host-count N", "With --leader, on how many it is started"},
               {"--join DIR", "Only for the processes that this command launches"},
               {"--launch N", "Likewise"}}),
          {"cairn job --archive ~/melt -- ./solver",
           "cairn job --archive /lustre/ada/melt --folder /nvme --accept-loss -- srun ./solver"},
          job_or_agent};
}

}  // namespace cairn::cli
