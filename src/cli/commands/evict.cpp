#include "cli/common/target.hpp"
#include "cli/common/waiting.hpp"

namespace cairn::cli {
namespace {

void evict(const Arguments& arguments) {
  const Target target = find_target(arguments);
  const Progress progress("evicting " + target.label());
  target.run.evict(target.version);
}

}  // namespace

Command evict_command() {
  return {"evict",
          "Drop a persisted version from the buffer",
          {run_parameter, version_parameter},
          {"cairn persist supernova 7 && cairn evict supernova 7"},
          evict};
}

}  // namespace cairn::cli
