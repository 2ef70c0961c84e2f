// Runs the user's command beside a job's buffer.
#pragma once

#include "cli/job/buffer.hpp"
#include "cli/job/countdown.hpp"

namespace cairn::cli::job {

struct Task {
  Words command;
  std::uint32_t retries = 0;   ///< After a host's death.
  std::optional<int> warning;  ///< The signal that asks for a last checkpoint.
};

/// Returns the exit code of its last start.
int supervise(const Task& task, JobBuffer& buffer, const Countdown& countdown, Signals& signals);

}  // namespace cairn::cli::job
