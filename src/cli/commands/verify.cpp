#include "cli/common/json.hpp"
#include "cli/common/output.hpp"
#include "cli/common/target.hpp"
#include "cli/common/waiting.hpp"
#include "client/tiers/unverified.hpp"

namespace cairn::cli {
namespace {

std::atomic<std::size_t> failed = 0;  // Versions. The time limit's thread reads it.

void exit_if_damaged() {
  if (failed > 0) std::_Exit(exit_code(Errc::corrupt));
}

struct Findings {
  VerifyReport report;
  bool counted = false;  ///< Otherwise there is no report.
  bool complete = false;
  Status verdict;
};

void print_findings(const Target& target, const Findings& found) {
  const VerifyReport& report = found.report;
  if (!found.counted) return;
  print_line("{}: {} segments; {} bad shards in the buffer, {} bad segments in the archive, {} unreadable{}",
             target.label(), report.segments, report.bad_shards, report.bad_archive_segments,
             report.unreadable_segments, found.complete ? "" : "; the check is incomplete");
}

Json json_of_findings(const Target& target, const Findings& found) {
  const VerifyReport& report = found.report;
  Json json{{"version", target.version},
            {"segments", report.segments},
            {"bad_shards", report.bad_shards},
            {"bad_archive_segments", report.bad_archive_segments},
            {"unreadable_segments", report.unreadable_segments}};
  if (!found.complete) json["incomplete"] = found.verdict.message;
  return json;
}

Findings verify_one(const Target& target) {
  Findings found;
  try {
    found = {with_progress("verifying " + target.label(), [&] { return target.run.verify(target.version); }),
             true, true};
  } catch (const client::PartlyVerified& partly) {
    return {partly.report, true, false, current_failure()};
  } catch (const Error&) {
    return {.verdict = current_failure()};
  }
  if (found.report.unreadable_segments > 0) {
    found.verdict = failure(Errc::corrupt, "part of {} has no good copy", target.label());
  } else if (found.report.bad_shards + found.report.bad_archive_segments > 0) {
    found.verdict = failure(Errc::corrupt, "{} is damaged, but every byte can still be read", target.label());
  }
  return found;
}

void verify_all(const Arguments& arguments) {
  const Store store = connect_past_jobs(arguments);
  Json all = Json::array();
  std::size_t unchecked = 0;
  Errc obstacle = Errc::unavailable;
  const auto check = [&](const Target& target, bool persisted) {
    const Findings found = verify_one(target);
    const auto& [code, message] = found.verdict;
    // It has been pruned meanwhile.
    if (code == Errc::not_found) return;
    if (arguments.has("--json")) {
      all.emplace_back(json_of_findings(target, found))["run"] = target.run.name();
    } else {
      print_findings(target, found);
      flush_out();
    }
    if (code == Errc::ok) return;
    const bool damaged = code == Errc::corrupt || code == Errc::lost;
    // A silent node hides shards only of the few that are not persisted.
    if (!damaged && !found.counted && (code != Errc::unavailable || persisted)) {
      if (failed == 0 || code != Errc::unavailable) raise(found.verdict);
      fail(Errc::corrupt, "{} of the versions did not pass, and not all were checked: {}", failed.load(),
           message);
    }
    damaged ? ++failed : ++unchecked;
    if (code == Errc::refused) obstacle = code;
    tell(message);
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
  if (unchecked > 0) fail(obstacle, "{} of the versions could not be checked", unchecked);
}

void verify(const Arguments& arguments) {
  const TimeLimit limit(arguments.timeout(), "not every checksum has been checked", Clock::now(),
                        exit_if_damaged);
  if (!arguments.has("VERSION")) return verify_all(arguments);
  const Target target = find_target(arguments);
  const Findings found = verify_one(target);
  if (!arguments.has("--json")) {
    print_findings(target, found);
  } else if (found.counted) {
    print_json(json_of_findings(target, found));
  }
  if (!found.verdict.ok()) raise(found.verdict);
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
