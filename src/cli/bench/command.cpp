#include "cli/common/command.hpp"
#include "base/ids.hpp"
#include "base/units.hpp"
#include "cli/bench/report.hpp"
#include "cli/bench/worker.hpp"

namespace cairn::cli {
namespace bench {
namespace {

std::vector<Parameter> parameters() {
  return {
      {"--ranks N", "Writer processes [8]"},
      {"--bytes SIZE", "The size of one version [256MiB]"},
      {"--versions N", "Versions to write [5]"},
      {"--block-size SIZE", "One size for all blocks [mixed sizes]"},
      {"--period TIME", "From one version's start to the next [as soon as its data is ready]"},
      {"--compute TIME", "Start as a simulation does: meet for a restart, then compute for this long"},
      {"--data KIND", "random, field, or a folder of .npy files [random]"},
      {"--run NAME", "The run to write [a new one]"},
      {"--seed N", "Fixes the data [random]"},
      {"--empty-ranks N", "Ranks with no blocks [one in 16]"},
      {"--uneven PERCENT", "How far a rank's share may be from the mean [10]"},
      {"--heavy-rank N", "Rank 0 holds N times as much as another [1]"},
      {"--async", "Use commit_async, and report how long the application is blocked"},
      {"--spool DIR", "With --async: spool to this folder, or off [as the site has set]"},
      {"--borrow", "Use put_borrowed"},
      {"--effort LEVEL", "How hard to compress: auto, fast or best [auto]"},
      {"--no-compress", "Turn compression off"},
      {"--client-memory SIZE", "Each client's memory budget [64MiB]"},
      {"--deadline TIME", "How long a rank may go without progress [60s]"},
      {"--wait-limit TIME", "How long to wait for room, and for the drain [1h]"},
      {"--faults N", "Go on after up to N aborted attempts or writers killed while writing [0]"},
      {"--readers N", "Analysis processes that read cells [2]"},
      {"--read-rate N", "Cells a second for each reader, at most [200]"},
      {"--read-time TIME", "How long to read cells of an evicted version [2s]"},
      {"--restart-ranks N", "Ranks of the restarts [three quarters of --ranks]"},
      {"--common SIZE", "Every rank of a restart first reads the same blocks, of this size in all [none]"},
      {"--no-readers", "The same as --readers 0"},
      {"--no-restart", "Skip both restarts"},
      {"--no-archive", "Skip the wait for the drain, and all that needs an evicted version"},
      {"--no-read-back", "Check only what the restarts and readers read, not every version"},
      {"--hosts N", "Spread the processes over N hosts, this one included [1]"},
      {"--listen HOST:PORT", "Where the other hosts join"},
      {"--join HOST:PORT", "Run this host's part of the benchmark that listens there"},
      {"--json", "Print the figures as one line of JSON"},
      {"--worker NAME", "For the benchmark's own processes"},
  };
}

template <class Number>
void read_number(const Arguments& args, const char* name, Number& value, std::uint64_t least,
                 std::uint64_t most) {
  const std::uint64_t number = args.number(name).value_or(value);
  if (number < least || number > most) fail(Errc::invalid, "{} must be from {} to {}", name, least, most);
  value = static_cast<Number>(number);
}

void read_size(const Arguments& args, const char* name, std::uint64_t& value, std::uint64_t least) {
  constexpr std::uint64_t most = std::uint64_t{1} << 50;
  if (!args.has(name)) return;
  value = *args.size(name);
  if (value < least || value > most) {
    fail(Errc::invalid, "{} must be from {} to {}", name, format_size(least), format_size(most));
  }
}

void read_data(const Arguments& args, Plan& plan) {
  plan.seed = args.number("--seed").value_or(random_u64() >> 32);
  read_size(args, "--bytes", plan.bytes, 8);
  read_size(args, "--block-size", plan.block_size, 8);
  read_size(args, "--common", plan.common_bytes, 1);
  if (plan.common_bytes > plan.bytes) fail(Errc::invalid, "--common must not be more than --bytes");
  plan.data = args.text("--data").value_or(plan.data);
  if (plan.data.empty()) fail(Errc::invalid, "--data takes random, field or a folder");
  if (plan.data != "random" && plan.data != "field") plan.data = std::filesystem::absolute(plan.data);
  if (plan.data == "field" && plan.block_size % 8 != 0) {
    fail(Errc::invalid, "a field holds doubles, so --block-size must be a multiple of 8");
  }
}

void read_processes(const Arguments& args, Plan& plan) {
  read_number(args, "--ranks", plan.ranks, 1, limits::ranks);
  plan.empty_ranks = (plan.ranks + 8) / 16;
  read_number(args, "--empty-ranks", plan.empty_ranks, 0, plan.ranks - 1);
  read_number(args, "--uneven", plan.uneven_percent, 0, 100);
  read_number(args, "--heavy-rank", plan.heavy_rank, 1, 1'000'000);
  plan.restart_ranks = plan.ranks == 1 ? 2 : plan.ranks * 3 / 4;
  read_number(args, "--restart-ranks", plan.restart_ranks, 1, limits::ranks);
  read_number(args, "--readers", plan.readers, 0, limits::ranks);
  if (args.has("--no-readers")) plan.readers = 0;
  read_number(args, "--hosts", plan.hosts, 1, plan.ranks);
  if (args.has("--listen") != (plan.hosts > 1)) {
    fail(Errc::invalid, "--listen and a --hosts of 2 or more go together");
  }
}

StoreOptions::Effort read_effort(const Arguments& args) {
  const std::string name = args.text("--effort").value_or("auto");
  if (name == "auto") return StoreOptions::Effort::automatic;
  if (name != "fast" && name != "best") fail(Errc::invalid, "--effort takes auto, fast or best");
  if (args.has("--no-compress")) fail(Errc::invalid, "--effort and --no-compress exclude each other");
  return name == "fast" ? StoreOptions::Effort::fast : StoreOptions::Effort::best;
}

Plan read_plan(const Arguments& args) {
  Plan plan;
  read_data(args, plan);
  read_processes(args, plan);
  plan.run = args.text("--run").value_or("bench-" + random_token(4));
  read_number(args, "--versions", plan.versions, 1, 1'000'000);
  plan.compute = args.duration("--compute");
  plan.period = args.duration("--period").value_or(plan.period);
  read_number(args, "--faults", plan.faults, 0, 1'000'000);
  plan.async = args.has("--async");
  plan.spool = args.text("--spool").value_or("");
  if (args.has("--spool") && (plan.spool.empty() || !plan.async))
    fail(Errc::invalid, "--spool takes a folder, and goes with --async");
  plan.borrow = args.has("--borrow");
  plan.compress = !args.has("--no-compress");
  plan.effort = read_effort(args);
  read_size(args, "--client-memory", plan.client_memory_bytes, limits::min_client_memory_bytes);
  plan.timeout = args.timeout().value_or(plan.timeout);
  plan.deadline = args.duration("--deadline", 1ms).value_or(plan.deadline);
  plan.wait_limit = args.duration("--wait-limit", 1ms).value_or(plan.wait_limit);
  read_number(args, "--read-rate", plan.reads_per_s, 1, 1'000'000'000);
  plan.evicted_read_time = args.duration("--read-time").value_or(plan.evicted_read_time);
  plan.restart = !args.has("--no-restart");
  plan.archive = !args.has("--no-archive");
  plan.check_all = !args.has("--no-read-back");
  return plan;
}

void follow_leader(const Arguments& args) {
  for (const Parameter& parameter : parameters()) {
    const std::string name = parameter.usage.substr(0, parameter.usage.find(' '));
    if (name != "--join" && args.has(name))
      fail(Errc::invalid, "give {} to the leading host, not with --join", name);
  }
  const Address leader = parse_address(*args.text("--join"));
  join(leader, args.config_file(), args.timeout().value_or(Plan().timeout));
}

void lead(const Arguments& args) {
  const Plan plan = read_plan(args);
  const auto listen =
      args.has("--listen") ? std::optional(parse_address(*args.text("--listen"))) : std::nullopt;
  const std::string config = args.config_file();
  Fleet fleet(plan, config, listen);
  const Measurements seen = run_job(plan, config, fleet);
  print_report(plan, seen, args.has("--json"));
  if (seen.checks.wrong_bytes > 0) {
    fail(Errc::corrupt, "{} bytes were wrong, among them {}", seen.checks.wrong_bytes,
         seen.checks.first_wrong);
  }
  fleet.finish();
}

void run(const Arguments& args) {
  if (args.has("--worker")) return run_worker();
  if (args.has("--join")) return follow_leader(args);
  auto led = attempt([&] { return lead(args), Done{}; });
  if (led.code() == Errc::refused && !args.has("--run") &&
      led.failure().message.find("run \"bench-") != std::string::npos)
    fail(Errc::refused, "{}; name a run that the credential covers with --run", led.failure().message);
  led.value();
}

}  // namespace
}  // namespace bench

Command bench_command() {
  return {"bench",
          "Time the main job on a running cluster, and check every byte",
          bench::parameters(),
          {"cairn bench --ranks 32 --bytes 4GiB --data field",
           "cairn bench --ranks 512 --hosts 4 --listen head:7100", "cairn bench --join head:7100"},
          bench::run};
}

}  // namespace cairn::cli
