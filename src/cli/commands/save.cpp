#include "files/save.hpp"

#include "cli/output.hpp"
#include "cli/writing.hpp"

namespace cairn::cli {
namespace {

std::optional<Version> open_base(const Arguments& arguments, const Run& run) {
  const auto word = arguments.text("--base");
  const auto id = word ? find_version(run, *word, "--base") : std::nullopt;
  return id ? std::optional(run.open(*id)) : std::nullopt;
}

void save(const Arguments& arguments) {
  const VersionId version = *arguments.number("VERSION");
  const files::Member me = member_of(arguments);
  WriteOptions options = options_of(arguments);
  const bool alone = me.participant.ranks == 1 || me.per == files::Per::host;
  const Target target{connect(arguments, alone).run(*arguments.text("RUN")), version};
  const std::string folder = *arguments.text("DIR");
  files::Save share = with_progress("scanning " + printable(folder), [&] {
    const std::optional<Version> base = open_base(arguments, target.run);
    if (base) options.base = base->id();
    return files::Save(folder, arguments.all("--exclude"), me, base);
  });
  options.agreed = share.agreed();
  write_version(arguments, target,
                {me.participant, options, share.bytes(), [&](Transaction& transaction, Progress& progress) {
                   share.write(transaction, version, [&](std::uint64_t bytes) { progress.add(bytes); });
                 }});
}

}  // namespace

Command save_command() {
  return {
      "save",
      "Write a tree of files as a version, and wait for its commit",
      with_write_flags({run_parameter,
                        new_version_parameter,
                        {"DIR", "The folder to save. The ranks of mpirun or srun divide it among themselves"},
                        {"--base VERSION", "Send only what differs from this ID, newest or restart"},
                        {"--exclude PATTERN...", "Leave out the names or paths that match; may be repeated"},
                        per_parameter}),
      {"cairn save supernova 7 checkpoint/ --step 7000",
       "cairn save supernova 8 checkpoint/ --base newest --exclude '*.log'",
       "srun cairn save supernova 9 /lustre/me/checkpoint",
       "srun cairn save supernova 10 /local/scratch/checkpoint --per host"},
      save};
}

}  // namespace cairn::cli
