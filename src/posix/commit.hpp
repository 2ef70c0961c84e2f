#pragma once

#include "posix/job.hpp"

namespace cairn::posix {

/// All ranks make the new files a version, under the names that they have now. With none, it does nothing.
/// Unless it `waits`, the commit goes on as the job's `last_commit`.
void commit_checkpoint(Job& job, bool waits);

}  // namespace cairn::posix
