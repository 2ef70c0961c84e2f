// What a restore's target has and the version lacks. A program would take it for a part of its restart files.
#pragma once

#include "files/patterns.hpp"
#include "files/sharing.hpp"

namespace cairn::files {

/// Their paths, in order. A folder stands for all that is in it, so none has anything that is kept.
std::vector<std::string> find_extras(Folder& target, const std::vector<Entry>& entries, const Patterns& kept);

/// Throws Refused.
[[noreturn]] void refuse_extras(const Folder& target, const std::vector<std::string>& paths,
                                VersionId version);

/// Moves them into a new folder in the target, which only its owner can enter, and says so. Throws Invalid,
/// having moved nothing, if one is on another file system.
/// They go by `way`, which leads to the target.
void move_extras(Folder& target, const Place& way, const std::vector<std::string>& paths, const Warn& warn);

}  // namespace cairn::files
