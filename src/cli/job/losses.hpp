// What a job that did not end cleanly has taken with it.
#pragma once

#include <map>
#include <set>

#include "archive/archive.hpp"
#include "base/ids.hpp"

namespace cairn::cli::job {

using Versions = std::map<std::string, std::set<VersionId>>;  ///< By run.

/// Empty if the last buffer to serve from the archive has left a handover. Otherwise the versions that the
/// archive has heard of and lacks. Call it only when that buffer can acknowledge nothing more.
std::optional<Versions> find_losses(archive::Archive& archive, const archive::Patience& patience);

/// A line for each run, each after a line's end.
std::string list_versions(const Versions& versions);

}  // namespace cairn::cli::job
