#include "base/text.hpp"
#include "base/units.hpp"
#include "cli/common/json.hpp"
#include "cli/common/output.hpp"
#include "cli/common/target.hpp"
#include "cli/common/waiting.hpp"
#include "client/api/run_handle.hpp"
#include "commit/prune/retention.hpp"
#include "commit/prune/skipping.hpp"

namespace cairn::cli {
namespace {

const Parameter keep_last{"--keep-last N", "Keep the newest N fit versions that are not abandoned"};
const Parameter keep_every{"--keep-every K",
                           "Keep the versions whose step, or ID if they have none, is a multiple of K"};
const Parameter keep_within{"--keep-within TIME",
                            "Keep the versions younger than this, such as 90min or 30d"};

std::optional<Retention> rule_of(const Arguments& arguments) {
  for (const std::string flag : {"--keep-last", "--keep-every"}) {
    if (arguments.number(flag) == 0) fail(Errc::invalid, "{} must be at least 1", flag);
  }
  const Retention rule{arguments.number("--keep-last").value_or(0),
                       arguments.number("--keep-every").value_or(0),
                       arguments.duration("--keep-within", 1ms, parse_age).value_or(0ms)};
  return rule == Retention{} ? std::nullopt : std::optional(rule);
}

void prune(const Arguments& arguments) {
  const std::optional<Retention> rule = rule_of(arguments);
  if (!rule)
    fail(Errc::invalid, "say what to keep, with any of --keep-last N, --keep-every K and --keep-within TIME");
  const bool dry_run = arguments.has("--dry-run");
  const Run run = connect(arguments).run(*arguments.text("RUN"));
  if (rule->keep_within > 0ms) tell("the rule is to " + commit::describe(rule));
  const PruneReport report = with_progress("pruning", [&] { return run.prune(*rule, dry_run); });

  if (arguments.has("--json")) {
    Json spared = Json::array();
    for (const auto& [version, reason] : report.spared)
      spared.push_back({{"version", version}, {"reason", reason}});
    return print_json({{"dry_run", dry_run}, {"pruned", report.pruned}, {"spared", spared}});
  }
  for (const VersionId version : report.pruned)
    print_line("{} {}", dry_run ? "would prune" : "pruned", version);
  for (const auto& [version, reason] : report.spared) print_line("kept {}: {}", version, reason);
  if (report.pruned.empty()) print_line("nothing to prune");
}

commit::Rule stored_rule(const Run& run) {
  return client::RunHandle::of(run).context->ask(commit::query::GetRule{run.name()}).rule;
}

void tell_spared(const Run& run, const Retention& rule) {
  // The rule is set, so a failure here is not the command's.
  auto left = attempt([&] {
    const std::optional<VersionId> spared_up_to = stored_rule(run).spared_up_to;
    if (!spared_up_to) return std::ptrdiff_t{0};
    return std::ranges::count_if(run.prune(rule, true).pruned,
                                 [&](VersionId version) { return version <= spared_up_to; });
  });
  if (!left.ok() || left.value() == 0) return;
  tell(fmt::format(
      "{} versions that an earlier rule kept are left; to delete them, run `cairn prune` with these "
      "flags",
      left.value()));
}

Json json_of_rule(const commit::Rule& rule) {
  Json json;
  if (const auto& keep = rule.keep) {
    json = {{"keep_last", keep->keep_last}, {"keep_every", keep->keep_every}};
    if (keep->keep_within > 0ms)
      json["keep_within_s"] = std::chrono::duration<double>(keep->keep_within).count();
  }
  if (rule.drain)
    json["drain"] = rule.drain->every == 0 ? "newest" : fmt::format("every:{}", rule.drain->every);
  return json;
}

std::optional<DrainRule> drain_rule_of(const Arguments& arguments) {
  constexpr std::string_view every = "every:";
  const std::string word = arguments.text("--drain").value_or("all");
  if (word == "all") return std::nullopt;
  if (word == "newest") return DrainRule{};
  if (word.starts_with(every)) {
    const auto unit = arguments.with("--drain", {word.substr(every.size())}).number("--drain");
    if (unit > 0U) return DrainRule{*unit};
  }
  fail(Errc::invalid, "--drain is all, newest or every:N with N of at least 1, not {}", quote(word));
}

void retain(const Arguments& arguments) {
  const std::optional<Retention> wanted = rule_of(arguments);
  const std::optional<DrainRule> drain = drain_rule_of(arguments);
  const bool all = arguments.has("--all");
  if (all && (wanted || drain))
    fail(Errc::invalid, "--all contradicts --keep-last, --keep-every, --keep-within and --drain");
  const Run run = connect(arguments).run(*arguments.text("RUN"));
  const commit::Rule stored = with_progress("asking", [&] {
    if (wanted || all) run.set_retention(wanted);
    if (arguments.has("--drain") || (all && run.drain_rule())) run.set_drain_rule(drain);
    return stored_rule(run);
  });
  if (wanted) tell_spared(run, *wanted);

  const std::optional<Retention>& rule = stored.keep;
  if (arguments.has("--json")) return print_json(json_of_rule(stored));
  if (stored.drain) print_line("drains {}, and may skip the others", commit::describe(*stored.drain));
  if (!rule) return print_line("keeps every version{}", stored.drain ? " that is persisted" : "");
  if (rule->keep_last > 0) print_line("keeps the last {} fit versions", rule->keep_last);
  if (rule->keep_within > 0ms) print_line("keeps the versions of the last {}", format_age(rule->keep_within));
  if (rule->keep_every == 0) return;
  if (stored.counts_steps) {
    print_line("keeps the steps that are multiples of {}; a version with no step counts by its ID",
               rule->keep_every);
  } else {
    print_line("keeps the steps and the IDs that are multiples of {}, as an earlier release set the rule",
               rule->keep_every);
  }
  if (!stored.follows_line) print_line("keeps those of abandoned versions too, until it is set again");
}

}  // namespace

Command prune_command() {
  return {"prune",
          "Delete the versions that a rule does not keep",
          {run_parameter,
           keep_last,
           keep_every,
           keep_within,
           {"--dry-run", "Only say what would go"},
           json_parameter},
          {"cairn prune supernova --keep-last 3 --keep-every 100 --dry-run",
           "cairn prune supernova --keep-last 1"},
          prune};
}

Command retain_command() {
  return {"retain",
          "Show or set the rules by which the cluster prunes and drains a run",
          {run_parameter,
           keep_last,
           keep_every,
           keep_within,
           {"--drain WHICH",
            "With newest, skip versions that are superseded before their upload begins; every:N "
            "spares each Nth step; all ends that"},
           {"--all", "Keep every version from now on"},
           json_parameter},
          {"cairn retain supernova --keep-last 3 --keep-every 100", "cairn retain supernova --drain newest",
           "cairn retain supernova"},
          retain};
}

}  // namespace cairn::cli
