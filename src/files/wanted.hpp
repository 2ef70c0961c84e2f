// Which files a restore is to write where.
#pragma once

#include "client/tree/saved_tree.hpp"
#include "files/sharing.hpp"

namespace cairn::files {

struct Wanted {
  /// In the byte order of their paths, which lead from the target. Each path stays within it, and each
  /// entry's parent is a folder among them.
  std::vector<Entry> entries;
  /// For each entry, its place in the SavedTree. Null for a folder that is only implied.
  std::vector<const Entry*> sources;
  std::vector<Pattern> excluded;  ///< What the save left out of these folders.
};

/// All of the tree, or, if each host or rank saved its own folder and is to get one back, this rank's
/// folders. Throws Invalid if the entries cannot be files together.
Wanted select(const SavedTree& tree, const Member& me);

}  // namespace cairn::files
