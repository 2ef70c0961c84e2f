#pragma once

#include "posix/job.hpp"

namespace cairn::posix {

/// All ranks make the new files a version, under the names that they have now. With none, it does nothing.
void commit_checkpoint(Job& job);

}  // namespace cairn::posix
