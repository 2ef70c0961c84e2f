#include "base/units.hpp"
#include "cli/common/json.hpp"
#include "cli/common/output.hpp"
#include "cli/common/region_text.hpp"
#include "cli/common/target.hpp"
#include "cli/common/waiting.hpp"

namespace cairn::cli {
namespace {

void list_runs(const Arguments& arguments) {
  const Store store = connect(arguments);
  const std::vector<std::string> runs = with_progress("listing runs", [&] { return store.runs(); });
  if (arguments.has("--json")) {
    // Only an object can carry the exact bytes of a name that is not UTF-8.
    Json names = Json::array();
    for (const std::string& run : runs) names.push_back(is_utf8(run) ? Json(run) : Json{{"run", run}});
    return print_json(names);
  }
  for (const std::string& run : runs) print_line("{}", printable(run));
}

std::string notes_on(const VersionInfo& info) {
  std::string notes;
  if (info.abandoned) notes += "  abandoned";
  if (info.unfit) notes += "  unfit";
  if (info.pinned) notes += "  pinned";
  if (info.base) notes += fmt::format("  base={}", *info.base);
  if (info.step) notes += fmt::format("  step={}", *info.step);
  if (info.time) notes += fmt::format("  time={}", *info.time);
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
  constexpr std::string_view row = "{:>10}  {:<9}  {:<8}  {:>10}  {:>10}  {:>10}  {:>10}{}";
  print_line(row, "VERSION", "STATE", "BUFFERED", "SIZE", "STORED", "BLOCKS", "PARENT", "");
  for (const VersionInfo& info : versions) {
    print_line(row, info.version, name_of(info.state), info.buffered ? "yes" : "no", format_size(info.bytes),
               format_size(info.stored_bytes), info.blocks, info.parent ? std::to_string(*info.parent) : "-",
               notes_on(info));
  }
}

void list_arrays(const Version& version, const std::string& prefix, bool json) {
  JsonArray list;
  version.arrays(prefix, [&](const ArrayInfo& array) {
    if (json) return list.add(json_of(array));
    print_line("{:>12}  {}  [{}]", fmt::format("{} array", name_of(array.type)), printable(array.name),
               format_region(array.bounds));
  });
  if (json) list.finish();
}

void list_boxes(const Array& array, bool json) {
  JsonArray list;
  array.boxes([&](const Box& box) { json ? list.add(json_of(box)) : print_line("{}", format_region(box)); });
  if (json) list.finish();
}

void list_contents(const Arguments& arguments) {
  const Target target = find_target(arguments);
  const Version version =
      with_progress("opening " + target.label(), [&] { return target.run.open(target.version); });
  const std::string prefix = arguments.text("--prefix").value_or("");
  if (const auto array = arguments.text("--boxes"))
    return list_boxes(version.array(*array), arguments.has("--json"));
  if (arguments.has("--arrays")) return list_arrays(version, prefix, arguments.has("--json"));
  const auto list = [&](const std::function<void(const BlockInfo&)>& visit) {
    (arguments.has("--blocks") ? version.stored() : version).list(prefix, visit);
  };
  if (arguments.has("--json")) {
    JsonArray array;
    list([&](const BlockInfo& block) { array.add(json_of(block)); });
    return array.finish();
  }
  list([](const BlockInfo& block) { print_line("{:>12}  {}", block.size, printable(block.key)); });
  list_arrays(version, prefix, false);
}

void ls(const Arguments& arguments) {
  if (arguments.has("VERSION")) return list_contents(arguments);
  for (const char* flag : {"--prefix", "--arrays", "--boxes"}) {
    if (arguments.has(flag))
      fail(Errc::invalid, "{} selects from a version, so it needs RUN and VERSION", flag);
  }
  if (arguments.has("RUN")) return list_versions(arguments);
  list_runs(arguments);
}

}  // namespace

Command ls_command() {
  return {"ls",
          "List the runs, a run's versions, or a version's keys and arrays",
          {{"[RUN]", run_parameter.help},
           {"[VERSION]", version_parameter.help},
           {"--prefix TEXT", "Only the keys and arrays that start with this"},
           {"--blocks", "For a saved tree, the blocks that hold it instead of its files"},
           {"--arrays", "Only the arrays, which --json otherwise leaves out"},
           {"--boxes ARRAY", "The boxes of that array, as they were put"},
           json_parameter,
           archive_parameter},
          {"cairn ls", "cairn ls supernova --json", "cairn ls supernova newest --prefix level/2/",
           "cairn ls supernova --archive s3://checkpoints/lab"},
          ls};
}

}  // namespace cairn::cli
