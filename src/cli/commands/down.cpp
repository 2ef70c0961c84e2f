#include "cli/common/command.hpp"
#include "cli/common/waiting.hpp"
#include "cli/local/folder.hpp"

namespace cairn::cli {
namespace {

void down(const Arguments& arguments) {
  const Millis grace = arguments.timeout().value_or(local::stop_grace);
  const std::filesystem::path dir = *arguments.text("DIR");
  if (!is_directory(dir)) fail(Errc::invalid, "there is no folder '{}'", dir.string());
  const Progress progress("stopping");
  const local::Folder folder(dir);
  local::stop(folder.recorded_nodes(), grace);
  local::stop({folder.object_service()}, grace);
}

}  // namespace

Command down_command() {
  return {"down",
          "Stop a local cluster; its data stays",
          {{"DIR", "The folder that was given to cairn up"},
           {"--timeout TIME", "How long a process may take to stop before it is killed [10s]"}},
          {"cairn down /tmp/cluster"},
          down};
}

}  // namespace cairn::cli
