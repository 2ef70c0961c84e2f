#include "cli/bench/worker.hpp"

#include <sys/prctl.h>

#include <csignal>

namespace cairn::cli::bench {

void run_worker() {
  // If the parent died before this, the socket ends instead.
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  const auto assignment = receive<Assignment>(parent_socket);
  if (!assignment) return;
  try {
    assignment->role == Role::reader ? serve_as_reader(*assignment) : serve_as_rank(*assignment);
  } catch (...) {
    send(parent_socket, Answer{current_failure(), {}});
  }
}

Store connect(const Plan& plan, const std::string& config) {
  return Store::connect({.config = config,
                         .timeout = plan.timeout,
                         .memory_bytes = plan.client_memory_bytes,
                         .compress = plan.compress,
                         .effort = plan.effort,
                         .spool = plan.spool});
}

}  // namespace cairn::cli::bench
