#include "cli/common/json.hpp"
#include "cli/common/output.hpp"
#include "cli/common/target.hpp"
#include "cli/common/waiting.hpp"

namespace cairn::cli {
namespace {

void verify(const Arguments& arguments) {
  const TimeLimit limit(arguments.timeout(), "not every checksum has been checked");
  const Target target = find_target(arguments);
  const VerifyReport report =
      with_progress("verifying " + target.label(), [&] { return target.run.verify(target.version); });
  if (arguments.has("--json")) {
    print_json({{"version", target.version},
                {"segments", report.segments},
                {"bad_shards", report.bad_shards},
                {"bad_archive_segments", report.bad_archive_segments},
                {"unreadable_segments", report.unreadable_segments}});
  } else {
    print_line("{}: {} segments; {} bad shards in the buffer, {} bad segments in the archive, {} unreadable",
               target.label(), report.segments, report.bad_shards, report.bad_archive_segments,
               report.unreadable_segments);
  }
  if (report.unreadable_segments > 0) fail(Errc::corrupt, "part of {} has no good copy", target.label());
  if (report.bad_shards + report.bad_archive_segments > 0) {
    fail(Errc::corrupt, "{} is damaged, but every byte can still be read", target.label());
  }
}

}  // namespace

Command verify_command() {
  return {"verify",
          "Check a version's checksums and parity in both tiers; exit 1 on any damage",
          {run_parameter,
           version_parameter,
           json_parameter,
           archive_parameter,
           {"--timeout TIME", "Exit 6 if it takes longer [no limit]"}},
          {"cairn verify supernova newest", "cairn verify supernova 7 --archive /lustre/cairn"},
          verify};
}

}  // namespace cairn::cli
