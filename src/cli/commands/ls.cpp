#include "base/units.hpp"
#include "cli/json.hpp"
#include "cli/output.hpp"
#include "cli/target.hpp"
#include "cli/waiting.hpp"

namespace cairn::cli {
namespace {

void list_runs(const Arguments& arguments) {
  const Store store = connect(arguments);
  const std::vector<std::string> runs = with_progress("listing runs", [&] { return store.runs(); });
  if (arguments.has("--json")) return print_json(runs);
  for (const std::string& run : runs) print_line("{}", printable(run));
}

std::string notes_on(const VersionInfo& info) {
  std::string notes;
  if (info.unfit) notes += "  unfit";
  if (info.pinned) notes += "  pinned";
  for (const auto& [name, value] : info.attributes) notes += fmt::format("  {}={}", name, value);
  if (!info.reason.empty()) notes += "  " + info.reason;
  return printable(notes);
}

void list_versions(const Arguments& arguments) {
  const Run run = connect(arguments).run(*arguments.text("RUN"));
  const std::vector<VersionInfo> versions = with_progress("listing versions", [&] { return run.versions(); });
  if (arguments.has("--json")) {
    JsonArray array;
    for (const VersionInfo& info : versions) array.add(json_of(info));
    return array.finish();
  }
  constexpr std::string_view row = "{:>10}  {:<9}  {:<8}  {:>10}  {:>10}  {:>10}{}";
  print_line(row, "VERSION", "STATE", "BUFFERED", "SIZE", "STORED", "BLOCKS", "");
  for (const VersionInfo& info : versions) {
    print_line(row, info.version, name_of(info.state), info.buffered ? "yes" : "no", format_size(info.bytes),
               format_size(info.stored_bytes), info.blocks, notes_on(info));
  }
}

void list_keys(const Arguments& arguments) {
  const Target target = find_target(arguments);
  const Version version =
      with_progress("opening " + target.label(), [&] { return target.run.open(target.version); });
  const std::string prefix = arguments.text("--prefix").value_or("");
  if (arguments.has("--json")) {
    JsonArray array;
    version.list(prefix, [&](const BlockInfo& block) { array.add(json_of(block)); });
    return array.finish();
  }
  version.list(prefix,
               [](const BlockInfo& block) { print_line("{:>12}  {}", block.size, printable(block.key)); });
}

void ls(const Arguments& arguments) {
  if (arguments.has("VERSION")) return list_keys(arguments);
  if (arguments.has("--prefix")) fail(Errc::invalid, "--prefix selects keys, so it needs RUN and VERSION");
  if (arguments.has("RUN")) return list_versions(arguments);
  list_runs(arguments);
}

}  // namespace

Command ls_command() {
  return {"ls",
          "List the runs, a run's versions, or a version's keys",
          {{"[RUN]", run_parameter.help},
           {"[VERSION]", version_parameter.help},
           {"--prefix TEXT", "Only the keys that start with this"},
           json_parameter,
           archive_parameter},
          {"cairn ls", "cairn ls supernova --json", "cairn ls supernova newest --prefix level/2/",
           "cairn ls supernova --archive s3://checkpoints/lab"},
          ls};
}

}  // namespace cairn::cli
