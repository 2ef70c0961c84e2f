// Files of a restore's target that a process is writing, as a batch job does its output file.
#pragma once

#include "client/tree/tree.hpp"
#include "files/folder.hpp"

namespace cairn::files {

/// Throws Refused if an entry would replace a file that is open for writing, since all that was written to it
/// from then on would be lost. It sees the processes of this host that the user may inspect.
void check_none_is_open(Folder& target, const std::vector<Entry>& entries);

}  // namespace cairn::files
