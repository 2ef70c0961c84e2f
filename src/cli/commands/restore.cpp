#include "files/restore.hpp"

#include "cli/common/json.hpp"
#include "cli/common/output.hpp"
#include "cli/write/writing.hpp"
#include "client/api/meeting.hpp"
#include "client/api/run_handle.hpp"
#include "client/launch/launcher.hpp"

namespace cairn::cli {
namespace {

/// A restore that cannot begin must fence nobody.
void check_before_take_over(const Arguments& arguments, const Run& run, const files::Member& me,
                            const files::RestoreOptions& options,
                            std::optional<files::Neighbours>& neighbours) {
  client::RunHandle::of(run).context->session.require_cluster("taking a run over");
  const std::string word = *arguments.text("VERSION");
  // A job that finds no restart point starts afresh, and so takes the run.
  const auto id = word == "restart" ? run.newest_fit() : existing_version(run, word, "VERSION");
  if (!id) return;
  if (word == "restart") note_chosen(run, *id);
  constexpr VersionId any_version = 0;  // The live job may commit between two ranks' starts.
  files::check_restore(run, word == "newest" ? Target{run, *id, false}.open() : run.open(*id),
                       *arguments.text("DIR"), me, options, neighbours.emplace(me, run.name(), any_version));
}

Version pick(const Arguments& arguments, const Run& run, const files::Member& me,
             const files::RestoreOptions& options, std::optional<files::Neighbours>& neighbours) {
  const std::string word = *arguments.text("VERSION");
  const bool several = me.participant.ranks > 1;
  if (word == "newest" && several && me.per != files::Per::job)
    fail(Errc::invalid, "ranks with folders of their own could differ on the newest; name an ID, or restart");
  client::RunHandle& handle = client::RunHandle::of(run);
  if (me.participant.take_over) check_before_take_over(arguments, run, me, options, neighbours);
  if (several && !handle.context->session.archive)
    client::meet(run, me.participant, {.goes_back = true, .subject = word}, options.deadline);
  if (word != "restart") {
    if (me.participant.take_over) handle.take_run(handle.report_of(me.participant));
    const Target target{run, existing_version(run, word, "VERSION"), word != "newest"};
    return me.participant.rank == 0 || !target.named ? target.open() : run.open(target.version);
  }
  // An archive alone cannot hold ranks to one version, but those with one folder agree on it there.
  if (arguments.has("--archive") && me.per == files::Per::job) return run.open(find_newest(run, true));
  // One who only looks at the files must not take the run from its job, so that is left to the first save.
  const auto version = me.participant.take_over ? run.restart(me.participant) : run.peek(me.participant);
  if (!version) fail_no_version(run);
  note_chosen(run, version->id());
  return *version;
}

files::RestoreOptions restore_options(const Arguments& arguments, const files::Member& me) {
  const std::string word = *arguments.text("VERSION");
  const std::map<std::string, files::Extra> choices{
      {"refuse", files::Extra::refuse}, {"move", files::Extra::move}, {"keep", files::Extra::keep}};
  const std::string extra = arguments.text("--extra").value_or("refuse");
  if (!choices.contains(extra)) fail(Errc::invalid, "--extra must be refuse, move or keep, not '{}'", extra);
  return {arguments.duration("--deadline", 1ms).value_or(WriteOptions().deadline), choices.at(extra),
          arguments.all("--keep"), arguments.has("--skip-arrays"),
          word == "newest" || (word == "restart" && arguments.has("--archive") && me.per == files::Per::job)};
}

void restore_from(const Run& run, const Arguments& arguments, const files::Member& me,
                  const files::RestoreOptions& options) {
  const std::string folder = *arguments.text("DIR");
  std::optional<Progress> progress(std::in_place, "restoring " + printable(folder));
  // It lasts to the end, since the host's first rank may make its check after this one has gone on.
  std::optional<files::Neighbours> neighbours;
  const Version picked = pick(arguments, run, me, options, neighbours);
  const Version version = files::restore(
      run, picked, folder, me, options, [&](std::uint64_t bytes) { progress->add(bytes); }, tell);
  const bool lasting_token = arguments.has("--job") || me.participant.ranks > 1;
  note_start(run, version.id(), true, lasting_token ? me.participant.job : "");
  progress.reset();
  if (me.participant.rank != 0) return;
  if (!arguments.has("--json")) return print_line("{}", version.id());
  Json json = json_of(version.info());
  json.erase("buffered");
  print_json(json);
}

// Ranks do not meet in a restore, so nothing would show that several have taken one rank's folder.
void check_rank_is_sure(const Arguments& arguments, const files::Member& me) {
  if (me.per == files::Per::job || me.participant.ranks == 1 || arguments.has("--rank")) return;
  const auto launch = client::find_launch();
  if (!launch || launch->rival.empty()) return;
  fail(Errc::invalid,
       "nothing shows whose folder this process is to get, as its environment has {}, but also {}: unset "
       "those that do not describe it, or give --rank R --ranks N",
       launch->sign, launch->rival);
}

void restore(const Arguments& arguments) {
  const files::Member me = member_of(arguments);
  check_rank_is_sure(arguments, me);
  const files::RestoreOptions options = restore_options(arguments, me);
  const bool alone = me.participant.ranks == 1 || me.per == files::Per::host;
  const Run run = connect(arguments, alone).run(*arguments.text("RUN"));
  restore_from(run, arguments, me, options);
}

}  // namespace

Command restore_command() {
  return {"restore",
          "Write a version's files into a folder, and print its ID",
          with_rank_flags(
              {run_parameter,
               version_parameter,
               {"DIR", "Created if need be"},
               {"--extra refuse|move|keep", "What to do if DIR has names that the version lacks [refuse]"},
               {"--keep PATTERN...", "Such names stay if they match; may be repeated"},
               {"--skip-arrays", "Restore the files of a version that has arrays too"},
               per_parameter,
               {"--json", "Print the version's step, time and attributes too"},
               archive_parameter}),
          {"cairn restore supernova 7 checkpoint/",
           "id=$(srun cairn restore supernova restart /lustre/me/checkpoint --extra move)",
           "srun cairn restore supernova restart /local/scratch/checkpoint --per host",
           "cairn restore supernova newest copy/ --archive s3://checkpoints/lab"},
          restore};
}

}  // namespace cairn::cli
