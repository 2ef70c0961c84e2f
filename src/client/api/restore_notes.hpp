// A restore from an archive alone, or with a credential that may only read, gives its job no source. So it
// leaves a note under the user's home, which that user's next restart, restore or save of the run delivers.
#pragma once

#include <filesystem>

#include "client/context/context.hpp"

namespace cairn::client {

struct RestoreNote {
  commit::query::DidRead read;
  bool is_whole = false;  ///< Otherwise it may have failed, and so can only raise a doubt.
};

/// Returns its file. Throws Refused if that cannot be written.
std::filesystem::path leave_note(RestoreNote note);

/// Tells the cluster of the run's notes, and deletes them if it may. Those of other clusters' versions stay.
void deliver_notes(Context& context, const std::string& run);

}  // namespace cairn::client
