#include <fmt/format.h>

#include "cli/admin/members.hpp"
#include "cli/common/target.hpp"
#include "cli/common/waiting.hpp"

namespace cairn::cli {
namespace {

void wait(const Arguments& arguments) {
  const Instant deadline = after(arguments.timeout().value_or(Millis::max()));
  const Store store = connect(arguments);
  Members members(arguments.config_file(), arguments.timeout());
  const Progress progress("waiting for the cluster");
  for (Commentary commentary;; std::this_thread::sleep_for(100ms)) {
    const ClusterStatus status = store.status();
    const std::vector<std::string> reasons = status.buffer_healthy ? members.changes() : status.problems;
    if (status.buffer_healthy && reasons.empty()) return;
    if (Clock::now() >= deadline)
      fail(Errc::unavailable, "the cluster cannot yet spare a node: {}", fmt::join(reasons, "; "));
    commentary.note(reasons);
  }
}

}  // namespace

Command wait_command() {
  return {"wait",
          "Return when the buffer is healthy and no node is retiring, so that any one node may be stopped",
          {{"--timeout TIME", "Exit 6 if it takes longer [no limit]"}},
          {"for host in b1 b2 b3 b4; do cairn wait && ssh $host systemctl restart cairn-node || break; done"},
          wait};
}

}  // namespace cairn::cli
