#pragma once

#include <functional>

#include "client/tree/tree.hpp"
#include "files/folder.hpp"

namespace cairn::files {

/// Of an empty file that is moved into a folder and removed again, to see whether a rename gets there.
constexpr std::string_view probe_name = ".cairn-probe";

/// For a rename that has failed with EXDEV where there is no mount point.
[[noreturn]] void fail_out_of_reach(const Folder& target, std::string_view path);

/// Throws Invalid if a mount point keeps a rename from reaching that path from the target's top.
void check_can_move(Folder& target, std::string_view path);

/// Throws Invalid if a mount point, or a folder that is closed to this user, keeps the entries from moving
/// in. So does a folder where the version has a file, unless each path in it `goes`. Throws Refused for
/// another user's unfinished restore.
void check_folders(Folder& target, const std::vector<Entry>& entries,
                   const std::function<bool(const std::string&)>& goes);

/// Completes a tree whose shares are all filled, and moves it into the target. What the target has under the
/// same names is replaced, never written to or followed; a folder is merged, and the rest stays. Throws
/// before it moves anything if a file would replace a mount point, or no rename reaches a folder. The target
/// must be writable, and its own properties are left to the caller. Calls `pulse` as it goes.
void place(const std::vector<Entry>& entries, Folder tree, Folder target,
           const std::function<void()>& before_moving, const std::function<void()>& pulse);

}  // namespace cairn::files
