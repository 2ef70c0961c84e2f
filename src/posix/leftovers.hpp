// A job leaves the working folder as it found it. If it dies, the run's next job does that for it.
#pragma once

#include "posix/survey.hpp"

namespace cairn::posix {

/// Clears up after the run's earlier jobs, which must have lost the run, and makes the private folder.
/// Returns what is then there.
Survey move_in(const Names& names, const Stubs& stubs);

/// Removes this job's stubs, its private folder, and the empty folders that it has made.
void move_out(const Names& names, const Stubs& stubs);

}  // namespace cairn::posix
