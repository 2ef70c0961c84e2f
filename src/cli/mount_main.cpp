// cairn-mount, which `cairn mount` becomes. It gets that command's arguments as pairs of a name and a value.
#include <filesystem>

#include "cli/common/output.hpp"
#include "cli/common/target.hpp"
#include "mount/server.hpp"

int main(int argc, char** argv) try {
  using namespace cairn;
  std::map<std::string, std::vector<std::string>> values{
      {"DIR", {}}, {"--archive", {}}, {"--config", {}}, {"--timeout", {}}};
  for (int i = 1; i + 1 < argc; i += 2) values[argv[i]] = {argv[i + 1]};
  const cli::Arguments arguments(std::move(values));
  if (!arguments.has("DIR"))
    fail(Errc::invalid, "this program is a part of cairn mount; see cairn mount --help");
  const Store store = cli::connect_past_jobs(arguments);
  store.runs();  // A wrong archive or credential ends the command, rather than each read.
  mount::serve(mount::top_of(store), std::filesystem::canonical(*arguments.text("DIR")), cli::tell);
  return 0;
} catch (...) {
  const cairn::Status failure = cairn::current_failure();
  cairn::cli::tell(failure.message);
  return cairn::cli::exit_code(failure.code);
}
