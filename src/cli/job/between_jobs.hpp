// Lets a command that needs a cluster work on the archive of `cairn job`.
#pragma once

#include "cli/common/command.hpp"

namespace cairn::cli::job {

/// Adds --archive to the command. With that, it uses the running job's buffer, or else a small one of its
/// own.
Command with_job_archive(Command command);

}  // namespace cairn::cli::job
