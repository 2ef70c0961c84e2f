#include "cli/target.hpp"

#include <thread>

#include "base/units.hpp"
#include "cli/output.hpp"
#include "cli/waiting.hpp"

namespace cairn::cli {

Store connect(const Arguments& arguments, bool alone) {
  StoreOptions options;
  if (arguments.declares("--archive") && arguments.has("--archive")) {
    options.archive = *arguments.text("--archive");
    if (options.archive.empty()) fail(Errc::invalid, "--archive is empty");
  } else {
    options.config = arguments.config_file();
  }
  if (alone) options.threads = std::thread::hardware_concurrency();
  options.timeout = arguments.timeout().value_or(options.timeout);
  return Store::connect(options);
}

std::string Target::label() const { return fmt::format("version {} of {}", version, printable(run.name())); }

Target find_target(const Arguments& arguments) {
  const std::string word = *arguments.text("VERSION");
  std::optional<VersionId> id;
  if (word != "newest" && word != "restart")
    id = parse_unsigned(word, "VERSION, unless it is newest or restart,");
  const Run run = connect(arguments).run(*arguments.text("RUN"));
  return {run, id ? *id : find_newest(run, word == "restart")};
}

VersionId find_newest(const Run& run, bool fit) {
  const Progress progress("finding the newest version");
  const auto found = fit ? run.newest_fit() : run.newest();
  if (!found) fail(Errc::not_found, "run '{}' has no {} version", run.name(), fit ? "fit" : "committed");
  return *found;
}

}  // namespace cairn::cli
