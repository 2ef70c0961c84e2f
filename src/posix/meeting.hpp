// Ranks meet inside the program's own calls that span all of them. A meeting is one small allreduce.
#pragma once

#include "posix/job.hpp"

namespace cairn::posix {

/// Commits the checkpoint if its end has been seen and no rank is writing. Otherwise it shares what is new.
void meet(Job& job);

/// The last meeting, which ends no checkpoint: a program that fails may come here too.
void part(Job& job);

}  // namespace cairn::posix
