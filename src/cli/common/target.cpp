#include "cli/common/target.hpp"

#include <thread>

#include "base/units.hpp"
#include "cli/common/output.hpp"
#include "cli/common/waiting.hpp"
#include "client/api/run_handle.hpp"
#include "client/launch/launcher.hpp"

namespace cairn::cli {
namespace {

/// Empty for newest and restart.
std::optional<VersionId> id_in(const std::string& word, std::string_view what) {
  if (word == "newest" || word == "restart") return std::nullopt;
  return parse_unsigned(word, fmt::format("{}, unless it is newest or restart,", what));
}

/// Set while a command runs.
std::vector<Target>* chosen = nullptr;

std::optional<VersionId> choose_newest(const Run& run, bool fit) {
  const auto found = fit ? run.newest_fit() : run.newest();
  if (found) note_chosen(run, *found);
  return found;
}

}  // namespace

void run_minding_prunes(const std::function<void()>& command) {
  std::vector<Target> targets;
  const std::unique_ptr<decltype(targets), void (*)(void*)> while_running(chosen = &targets,
                                                                          [](void*) { chosen = nullptr; });
  try {
    command();
  } catch (const NotFound& error) {
    for (const Target& target : targets) {
      if (attempt([&] { target.run.open(target.version); }).ok()) continue;
      fail(Errc::unavailable, "{}\nThe run has gone on from {} meanwhile, so run the command again",
           error.what(), target.label());
    }
    throw;
  }
}

void note_chosen(const Run& run, VersionId version) {
  if (chosen != nullptr) chosen->push_back({run, version});
}

Store connect(const Arguments& arguments, bool alone) {
  StoreOptions options;
  if (arguments.declares("--archive") && arguments.has("--archive")) {
    options.archive = *arguments.text("--archive");
    if (options.archive.empty()) fail(Errc::invalid, "--archive is empty");
  } else {
    options.config = arguments.config_file();
  }
  if (alone) options.threads = std::thread::hardware_concurrency();
  options.spool = "off";  // A command waits for its commit.
  options.timeout = arguments.timeout().value_or(options.timeout);
  return Store::connect(options);
}

std::string Target::label() const { return fmt::format("version {} of {}", version, printable(run.name())); }

Version Target::open() const {
  Version opened = run.open(version);
  if (opened.info().unfit && !named) {
    fail(Errc::refused, "the newest, {}, is unfit; use restart for the newest fit one, or name its ID",
         label());
  }
  if (opened.info().unfit) tell(label() + " is marked unfit");
  return opened;
}

void note_start(const Run& run, VersionId version, bool restores, const std::string& token) {
  client::Context& context = *client::RunHandle::of(run).context;
  const std::string batch = client::batch_job();
  if (context.session.archive || (batch.empty() && token.empty())) return;
  // All the commands of a batch job share one entry.
  context.ask(
      commit::query::Started{run.name(), {batch.empty() ? token : "batch", batch, version}, restores});
}

Target find_target(const Arguments& arguments) {
  const std::string word = *arguments.text("VERSION");
  const bool named = id_in(word, "VERSION").has_value();
  const Run run = connect(arguments).run(*arguments.text("RUN"));
  return {run, existing_version(run, word, "VERSION"), named};
}

std::optional<VersionId> find_version(const Run& run, const std::string& word, std::string_view what) {
  if (const auto id = id_in(word, what)) return id;
  return choose_newest(run, word == "restart");
}

VersionId existing_version(const Run& run, const std::string& word, std::string_view what) {
  const auto id = id_in(word, what);
  return id ? *id : find_newest(run, word == "restart");
}

VersionId find_newest(const Run& run, bool fit) {
  const Progress progress("finding the newest version");
  const auto found = choose_newest(run, fit);
  if (!found) fail_no_version(run);
  return *found;
}

void fail_no_version(const Run& run) {
  run.versions();  // Throws if there is no such run.
  fail(Errc::not_found, "run {} has no committed version", quote(run.name()));
}

}  // namespace cairn::cli
