#include <unistd.h>

#include <cstdio>
#include <iostream>

#include "base/text.hpp"
#include "base/units.hpp"
#include "cli/common/output.hpp"
#include "cli/common/target.hpp"
#include "cli/common/waiting.hpp"
#include "client/api/removal.hpp"
#include "client/api/run_handle.hpp"
#include "client/launch/launcher.hpp"

namespace cairn::cli {
namespace {

commit::Deed last_save(const Run& run) {
  const auto deeds = client::RunHandle::of(run).context->ask(commit::query::Deeds{run.name()}).deeds;
  const auto last = std::ranges::find(deeds.rbegin(), deeds.rend(), "saved", &commit::Deed::action);
  return last == deeds.rend() ? commit::Deed{} : *last;
}

/// The store cannot tell a script that is between two commands from one that has ended, but its scheduler
/// can. A job may delete its own run.
bool still_in_slurm(const commit::Actor& saver) {
  constexpr std::string_view label = "SLURM_JOB_ID=";
  if (!saver.batch_job.starts_with(label) || saver.batch_job == client::batch_job()) return false;
  const std::string question = fmt::format(
      "timeout 10 squeue --noheader --all --states=pending,running,suspended --format=%u --jobs={} "
      "2>/dev/null",
      std::strtoull(&saver.batch_job[label.size()], nullptr, 10));
  FILE* answer = ::popen(question.c_str(), "re");
  if (answer == nullptr) fail_errno("cannot ask Slurm about the run's job");
  std::array<char, commit::Actor::most_name_bytes + 2> user{};
  const bool listed = std::fgets(user.data(), user.size(), answer) != nullptr;
  ::pclose(answer);
  // Another cluster's job may have the same ID.
  return listed && user.data() == saver.user + "\n";
}

std::string last_saving(const Run& run) {
  const commit::Deed last = last_save(run);
  if (last.time == 0ms) return "";
  return fmt::format("; last saved {} ago, by {}",
                     format_roughly(std::max<Millis>(commit::wall_time() - last.time, 1s)),
                     name_job(last.by.job, last.by));
}

std::string what_goes(const Run& run, std::optional<VersionId> version) {
  if (version) {
    const auto step = run.open(*version).info().step;
    return Target{run, *version}.label() + (step ? fmt::format(" (step {})", *step) : "");
  }
  std::vector<VersionInfo> versions = run.versions();
  std::erase_if(versions, [](const VersionInfo& info) { return info.state == State::aborted; });
  std::uint64_t bytes = 0;
  for (const VersionInfo& info : versions) bytes += info.stored_bytes;
  return fmt::format("run {} ({} versions, {} pinned, {}{})", printable(run.name()), versions.size(),
                     std::ranges::count_if(versions, &VersionInfo::pinned), format_size(bytes),
                     last_saving(run));
}

void confirm_deleting(const std::string& what) {
  if (::isatty(STDIN_FILENO) == 0)
    fail(Errc::invalid, "this would delete {} for good; give --yes if that is meant", what);
  std::cerr << "Delete " << what << " for good? [y/N] ";
  std::string answer;
  std::getline(std::cin, answer);
  if (answer != "y" && answer != "yes") fail(Errc::refused, "nothing is deleted");
}

void rm(const Arguments& arguments) {
  const Run run = connect(arguments).run(*arguments.text("RUN"));
  std::optional<VersionId> version;
  if (const auto word = arguments.text("VERSION")) version = existing_version(run, *word, "VERSION");
  const auto order =
      with_progress("waiting until it may be deleted", [&] { return client::plan_removal(run, version); });
  if (const commit::Actor saver = version ? commit::Actor{} : last_save(run).by; still_in_slurm(saver)) {
    fail(Errc::refused, "run {} cannot be deleted: it belongs to {}, which is still in Slurm's queue",
         quote(run.name()), name_job(saver.job, saver));
  }
  if (!arguments.has("--yes")) confirm_deleting(what_goes(run, version));
  const Progress progress("deleting");
  client::remove_planned(run, order);
}

}  // namespace

Command rm_command() {
  return {"rm",
          "Delete a finished run, or one version",
          {run_parameter, {"[VERSION]", "An ID or step:N [the whole run]"}, {"--yes", "Do not ask first"}},
          {"cairn rm supernova step:500", "cairn rm supernova --yes"},
          rm};
}

}  // namespace cairn::cli
