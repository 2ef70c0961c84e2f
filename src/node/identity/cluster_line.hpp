// The name in a configuration's line `cluster`. Clients trust whoever has it, so it is tied to the folders
// that it has used, and to the archive that it was drawn for.
#pragma once

#include "archive/archive.hpp"

namespace cairn::node {

std::string draw_cluster_line();
/// Whether a release from 0.7.0 on has drawn it, so that every folder that it has used names it.
bool is_always_marked(std::string_view line);

/// Lets a cluster of that name be the first in an unused archive. These throw as the archive does.
void add_founder(archive::Archive& archive, std::string_view line, const archive::Patience& patience);
/// Whether the archive was prepared only for other names. Earlier releases prepared it for none.
bool awaits_other_founder(archive::Archive& archive, std::string_view line,
                          const archive::Patience& patience);

}  // namespace cairn::node
