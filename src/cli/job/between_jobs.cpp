#include "cli/job/between_jobs.hpp"

#include "archive/log.hpp"
#include "cli/common/target.hpp"
#include "cli/job/buffer.hpp"
#include "client/cluster/running_job.hpp"
#include "client/launch/self.hpp"
#include "node/identity/cluster_line.hpp"

namespace cairn::cli::job {
namespace {

void run_on_archive(const Command& command, const Arguments& arguments) {
  const std::string name = *arguments.text("--archive");
  if (name.empty()) fail(Errc::invalid, "--archive is empty");
  const ArchiveConfig place = find_archive(name);
  const auto run_with = [&](const std::string& config) {
    command.run(arguments.with("--config", {config}).with("--archive", {}));
  };
  const Millis timeout = arguments.timeout().value_or(60s);
  if (const auto file = client::find_running_job(place, timeout)) return run_with(*file);

  if (!archive::has_log(*archive::open(place), {timeout}))
    fail(Errc::refused, "{} is not an archive, as it has no log", place.url);
  Request request{
      .fresh = {.secret = random_token(32), .archive = place, .name = node::draw_cluster_line()},
      .terms = {fmt::format("`cairn {}` of {} on {}", command.name, client::own_user(), client::own_host()),
                true}};
  request.terms.timeout = timeout;
  const Signals uncaught;
  JobBuffer buffer(std::move(request), uncaught);
  auto done = attempt([&] { run_minding_prunes([&] { run_with(buffer.client_file()); }); });
  buffer.close([] { return false; });
  done.value();
}

}  // namespace

Command with_job_archive(Command command) {
  command.parameters.push_back(
      {"--archive URL", "In place of a cluster, the archive of `cairn job`, with or without a job running"});
  command.run = [plain = command](const Arguments& arguments) {
    arguments.has("--archive") ? run_on_archive(plain, arguments) : plain.run(arguments);
  };
  return command;
}

}  // namespace cairn::cli::job
