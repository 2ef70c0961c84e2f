#pragma once

#include <functional>

#include "client/tree/tree.hpp"
#include "files/folder.hpp"

namespace cairn::files {

/// Completes a tree whose shares are all filled, and moves it into the target. What the target has under the
/// same names is replaced, never written to or followed; a folder is merged, and the rest stays. Throws
/// before it moves anything if a file would replace a folder that is not empty. The target must be writable,
/// and its own properties are left to the caller. Calls `pulse` as it goes.
void place(const std::vector<Entry>& entries, Folder tree, Folder target,
           const std::function<void()>& before_moving, const std::function<void()>& pulse);

}  // namespace cairn::files
