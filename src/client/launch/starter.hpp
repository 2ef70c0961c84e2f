// A command that no token or scheduler ties to others belongs to the process that started it, and what it
// restores counts for all ancestors that it can see. So a wrapper that is not recognised hides no restore.
#pragma once

#include <string>
#include <vector>

namespace cairn::client {

/// Each text names one process, and no other on any host at any time.
struct Starter {
  /// Empty if it has ended, or /proc hides it. A subshell stands for its shell, and a wrapper such as
  /// `timeout`, or `sh -c` with one plain command, for whoever started that.
  std::string name;
  /// A shell may turn into its last command. If this command's process has run others before, this names it.
  std::string former_self;
  /// That starter and all above it, the nearest first,
  std::vector<std::string> lineage;
  std::size_t of_user = 0;  ///< of which the first so many are this user's.
  /// The starter's process group. A later group may get the same name.
  std::string group;
  /// If this command or a process above it is an orphan, the group that it still shares with those it lost.
  std::string orphans_group;
};

/// It is found at the first call, which should come before the command starts any child.
const Starter& starter();

}  // namespace cairn::client
