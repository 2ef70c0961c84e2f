#include "base/units.hpp"
#include "cli/common/json.hpp"
#include "cli/common/output.hpp"
#include "cli/common/target.hpp"
#include "cli/common/waiting.hpp"

namespace cairn::cli {
namespace {

std::string verdict(const Advice& advice) {
  if (!advice.fits) return "can never fit in the buffer";
  if (!advice.must_wait) return "would not wait for room";
  if (!advice.wait) return "would wait for room, with no end in sight; see cairn status";
  return fmt::format("would wait about {} for room", format_roughly(*advice.wait));
}

void advise(const Arguments& arguments) {
  const std::uint64_t bytes = *arguments.size("SIZE");
  const auto most = arguments.duration("--within");
  const Run run = connect(arguments).run(*arguments.text("RUN"));
  const Advice advice = with_progress("asking", [&] { return run.advise(bytes); });

  if (arguments.has("--json")) {
    print_json({{"fits", advice.fits},
                {"must_wait", advice.must_wait},
                {"wait_s", advice.wait ? Json(std::chrono::duration<double>(*advice.wait).count()) : Json()},
                {"free_bytes", advice.free_bytes}});
  } else {
    print_line("A version of {} {}.", format_size(bytes), verdict(advice));
    print_line("There is room now for {} of this run's data.", format_size(advice.free_bytes));
  }
  if (most && (!advice.wait || *advice.wait > *most))
    fail(Errc::buffer_full, "it would not have its room within {}", format_duration(*most));
}

}  // namespace

Command advise_command() {
  return {"advise",
          "Tell whether a version of some size would wait for room, and for how long",
          {run_parameter,
           {"SIZE", "What all ranks together would put, before compression"},
           {"--within TIME", "Exit 5 unless it would have its room by then"},
           json_parameter},
          {"cairn advise supernova 40TB",
           "cairn advise supernova 2GiB --within 30s && cairn put supernova 9 u=u.bin"},
          advise};
}

}  // namespace cairn::cli
