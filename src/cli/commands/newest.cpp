#include "cli/common/output.hpp"
#include "cli/common/target.hpp"

namespace cairn::cli {
namespace {

void newest(const Arguments& arguments) {
  print_line("{}", find_newest(connect(arguments).run(*arguments.text("RUN")), arguments.has("--fit")));
}

}  // namespace

Command newest_command() {
  return {"newest",
          "Print the ID of the newest committed version",
          {run_parameter, {"--fit", "Skip versions that are unfit or abandoned"}, archive_parameter},
          {"cairn newest supernova"},
          newest};
}

}  // namespace cairn::cli
