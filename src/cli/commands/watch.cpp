#include <poll.h>
#include <unistd.h>

#include <csignal>

#include "base/step_name.hpp"
#include "base/threads.hpp"
#include "base/units.hpp"
#include "cli/common/json.hpp"
#include "cli/common/output.hpp"
#include "cli/common/target.hpp"
#include "cli/common/waiting.hpp"
#include "client/api/run_handle.hpp"

namespace cairn::cli {
namespace {

/// While it lives, ends the process as a write would once the reader of standard output has gone. Otherwise
/// `cairn watch | head -1` would last until two more versions had come.
std::jthread end_with_reader() {
  return std::jthread([](const std::stop_token& stop) {
    while (sleep_for(200ms, stop)) {
      if (pollfd out{STDOUT_FILENO}; poll(&out, 1, 0) <= 0 || (out.revents & POLLERR) == 0) continue;
      std::signal(SIGPIPE, SIG_DFL);
      std::raise(SIGPIPE);
    }
  });
}

/// Asks until the store answers, or until `end`.
template <class Ask>
auto through_outages(Instant end, Ask ask) {
  for (bool told = false;; std::this_thread::sleep_for(100ms)) {
    try {
      return ask();
    } catch (const Unavailable& error) {
      if (until(end) == 0ms) throw;
      if (!std::exchange(told, true)) tell(fmt::format("still watching, despite: {}", error.what()));
    }
  }
}

/// The newest version of that moment, although the store may answer much later.
std::optional<VersionId> newest_at(const Run& run, Instant moment) {
  const std::optional<VersionId> now = run.newest();
  const auto ago = std::chrono::duration_cast<Millis>(Clock::now() - moment);
  if (ago < 100ms) return now;
  client::RunHandle& handle = client::RunHandle::of(run);
  const auto found = handle.context->ask(commit::query::Newest{.run = run.name(), .ago = ago}).records;
  if (found.empty()) return std::nullopt;
  handle.note_shown(found.front());
  return found.front().version;
}

/// Describes the next version after `last`, which becomes that one. Empty if none came by `end`.
std::optional<Json> describe_next(const Run& run, std::optional<VersionId>& last, bool fully, Instant end) {
  for (;;) {
    const auto next = through_outages(end, [&] { return run.wait_next(last, until(end)); });
    if (!next) return std::nullopt;
    last = next;
    if (!fully) return Json{{"version", *next}};
    try {
      Json about = json_of(through_outages(end, [&] { return run.open(*next).info(); }));
      about.erase("buffered");
      return about;
    } catch (const NotFound&) {
      continue;  // It has been pruned already.
    }
  }
}

void watch(const Arguments& arguments) {
  const Instant began = Clock::now();
  const std::optional<std::string> start = arguments.text("--after");
  if (start && arguments.has("--all")) fail(Errc::invalid, "give --after or --all, not both");
  const auto count = arguments.number("--count");
  const Millis limit = arguments.timeout().value_or(Millis::max());
  const Run run = connect_past_jobs(arguments).run(*arguments.text("RUN"));
  // A pipe's reader takes the whole line for the ID.
  const bool fully = arguments.has("--steps") || arguments.has("--json") || ::isatty(STDOUT_FILENO) != 0;
  const std::string word = start.value_or("newest");
  std::optional<std::int64_t> unreached = step_named(word);
  std::optional<VersionId> last;

  for (std::uint64_t printed = 0; printed != count; ++printed) {
    const auto line = with_progress("waiting for a version", [&] {
      const Instant end = after(limit);
      const TimeLimit hard_limit(arguments.timeout(), "the store does not answer");
      const std::jthread reader = end_with_reader();
      if (printed == 0 && !arguments.has("--all")) {
        last = through_outages(
            end, [&] { return word == "newest" ? newest_at(run, began) : last_bound(run, word, "--after"); });
      }
      while (true) {
        std::optional<Json> next = describe_next(run, last, fully || unreached, end);
        const Json step = next && unreached ? next->value("step", Json()) : Json();
        if (!step.is_null() && step.get<std::int64_t>() > unreached) unreached.reset();
        if (step.is_null() || !unreached) return next;
      }
    });
    if (!line)
      fail(Errc::unavailable, "run '{}' had no new version for {}", run.name(), format_duration(limit));
    const Json step = fully ? line->value("step", Json()) : Json();
    arguments.has("--json") ? print_json(*line)
                            : print_line("{}{}", line->at("version").get<VersionId>(),
                                         step.is_null() ? "" : " step:" + step.dump());
    flush_out();
  }
}

}  // namespace

Command watch_command() {
  return {"watch",
          "Print each new version's ID as it commits",
          {run_parameter,
           {"--after VERSION", "Start above this ID or step:N [the newest]"},
           {"--steps", "Print each step after its ID [on a terminal]"},
           {"--all", "Start with the run's first version"},
           {"--count N", "Exit after this many [never]"},
           {"--json", "Print one JSON object a line"},
           archive_parameter,
           {"--timeout TIME", "Exit 6 after this long without a new version [no limit]"}},
          {"cairn watch supernova --timeout 1h | while read -r id; do ./analyse \"$id\"; done",
           "cairn watch supernova --after 12 --count 1 --json"},
          watch};
}

}  // namespace cairn::cli
