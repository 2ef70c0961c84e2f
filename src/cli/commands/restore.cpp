#include "files/restore.hpp"

#include "cli/json.hpp"
#include "cli/output.hpp"
#include "cli/writing.hpp"

namespace cairn::cli {
namespace {

Version pick(const Arguments& arguments, const Run& run, const files::Member& me) {
  const std::string word = *arguments.text("VERSION");
  const bool several = me.participant.ranks > 1;
  if (word == "newest" && several && me.per != files::Per::job)
    fail(Errc::invalid, "ranks with folders of their own could differ on the newest; name an ID, or restart");
  // One who only looks at the files must not take the run from its job.
  const bool claims = word == "restart" && (several || arguments.has("--job") || me.participant.take_over);
  // An archive alone has no run to claim. Ranks with one folder agree on the version there.
  const bool agree_in_folder = arguments.has("--archive") && me.per == files::Per::job;
  if (!claims || agree_in_folder) return run.open(existing_version(run, word, "VERSION"));
  const std::optional<Version> version = run.restart(me.participant);
  if (!version) fail(Errc::not_found, "run '{}' has no fit version", run.name());
  return *version;
}

void restore(const Arguments& arguments) {
  const files::Member me = member_of(arguments);
  const Millis deadline = arguments.duration("--deadline", 1ms).value_or(WriteOptions().deadline);
  const bool alone = me.participant.ranks == 1 || me.per == files::Per::host;
  const Run run = connect(arguments, alone).run(*arguments.text("RUN"));
  const std::string folder = *arguments.text("DIR");
  std::optional<Progress> progress(std::in_place, "restoring " + printable(folder));
  const Version version = files::restore(run, pick(arguments, run, me), folder, me, deadline,
                                         [&](std::uint64_t bytes) { progress->add(bytes); });
  progress.reset();
  if (me.participant.rank != 0) return;
  std::size_t arrays = 0;
  version.arrays("", [&](const ArrayInfo&) { ++arrays; });
  if (arrays > 0) tell(fmt::format("the version's {} arrays are not files, and were left out", arrays));
  if (!arguments.has("--json")) return print_line("{}", version.id());
  Json json = json_of(version.info());
  json.erase("buffered");
  print_json(json);
}

}  // namespace

Command restore_command() {
  return {"restore",
          "Write a version's files into a folder, and print its ID",
          with_rank_flags({run_parameter,
                           version_parameter,
                           {"DIR", "Created if need be. What it has under other names stays"},
                           per_parameter,
                           {"--json", "Print the version's step, time and attributes too"},
                           archive_parameter}),
          {"cairn restore supernova 7 checkpoint/",
           "id=$(srun cairn restore supernova restart /lustre/me/checkpoint)",
           "srun cairn restore supernova restart /local/scratch/checkpoint --per host",
           "cairn restore supernova newest copy/ --archive s3://checkpoints/lab"},
          restore};
}

}  // namespace cairn::cli
