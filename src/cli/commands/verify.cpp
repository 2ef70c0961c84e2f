#include "cli/common/json.hpp"
#include "cli/common/output.hpp"
#include "cli/common/target.hpp"
#include "cli/common/waiting.hpp"

namespace cairn::cli {
namespace {

std::atomic<std::size_t> failed = 0;  // Versions. The time limit's thread reads it.

void exit_if_damaged() {
  if (failed > 0) std::_Exit(exit_code(Errc::corrupt));
}

void print_findings(const Target& target, const VerifyReport& report) {
  print_line("{}: {} segments; {} bad shards in the buffer, {} bad segments in the archive, {} unreadable",
             target.label(), report.segments, report.bad_shards, report.bad_archive_segments,
             report.unreadable_segments);
}

Json json_of_findings(const Target& target, const VerifyReport& report) {
  return {{"version", target.version},
          {"segments", report.segments},
          {"bad_shards", report.bad_shards},
          {"bad_archive_segments", report.bad_archive_segments},
          {"unreadable_segments", report.unreadable_segments}};
}

/// Throws Corrupt on any damage, after it has shown the report.
void verify_one(const Target& target, const std::function<void(const Target&, const VerifyReport&)>& show) {
  const VerifyReport report =
      with_progress("verifying " + target.label(), [&] { return target.run.verify(target.version); });
  show(target, report);
  if (report.unreadable_segments > 0) fail(Errc::corrupt, "part of {} has no good copy", target.label());
  if (report.bad_shards + report.bad_archive_segments > 0) {
    fail(Errc::corrupt, "{} is damaged, but every byte can still be read", target.label());
  }
}

void verify_all(const Arguments& arguments) {
  const Store store = connect(arguments);
  Json all = Json::array();
  const auto show = [&](const Target& target, const VerifyReport& report) {
    if (!arguments.has("--json")) return print_findings(target, report);
    all.emplace_back(json_of_findings(target, report))["run"] = target.run.name();
  };
  std::size_t unchecked = 0;
  const auto check = [&](const Target& target, bool persisted) {
    const auto verified = attempt([&] { verify_one(target, show); });
    flush_out();
    // It has been pruned meanwhile.
    if (verified.ok() || verified.code() == Errc::not_found) return;
    // A silent node hides shards only of the few that are not persisted.
    const bool hidden = verified.code() == Errc::unavailable && !persisted;
    if (!hidden && verified.code() != Errc::corrupt && verified.code() != Errc::lost) {
      if (failed == 0 || verified.code() != Errc::unavailable) raise(verified.failure());
      fail(Errc::corrupt, "{} of the versions did not pass, and not all were checked: {}", failed.load(),
           verified.failure().message);
    }
    hidden ? ++unchecked : ++failed;
    tell(verified.failure().message);
  };
  std::vector<Target> slow;  // Each of them waits for the silent node anew.
  for (const std::string& name : arguments.has("RUN") ? arguments.all("RUN") : store.runs()) {
    const Run run = store.run(name);
    auto versions = attempt([&] { return run.versions(); });
    // It has been deleted meanwhile.
    if (versions.code() == Errc::not_found && !arguments.has("RUN")) continue;
    for (const VersionInfo& info : versions.value()) {
      const bool lacks_packs = info.state == State::lost && info.times.persisted > 0ms;
      if (info.state == State::committed && unchecked > 0) {
        slow.push_back({run, info.version});
      } else if (info.state == State::committed || info.state == State::persisted || lacks_packs) {
        check({run, info.version}, info.state != State::committed);
      }
    }
  }
  for (const Target& target : slow) check(target, false);
  if (arguments.has("--json")) print_json(all);
  if (failed > 0) fail(Errc::corrupt, "{} of the versions did not pass", failed.load());
  if (unchecked > 0) fail(Errc::unavailable, "{} of the versions could not be checked", unchecked);
}

void verify(const Arguments& arguments) {
  const TimeLimit limit(arguments.timeout(), "not every checksum has been checked", Clock::now(),
                        exit_if_damaged);
  if (!arguments.has("VERSION")) return verify_all(arguments);
  verify_one(find_target(arguments), [&](const Target& target, const VerifyReport& report) {
    arguments.has("--json") ? print_json(json_of_findings(target, report)) : print_findings(target, report);
  });
}

}  // namespace

Command verify_command() {
  return {"verify",
          "Check a version's checksums and parity in both tiers; exit 1 on any damage",
          {{"[RUN]", "The run's name [every run]"},
           {"[VERSION]", "An ID, step:N, newest or restart [every version]"},
           json_parameter,
           archive_parameter,
           {"--timeout TIME", "Exit 6 if it takes longer [no limit]"}},
          {"cairn verify supernova newest", "cairn verify --archive /backup/cairn"},
          verify};
}

}  // namespace cairn::cli
