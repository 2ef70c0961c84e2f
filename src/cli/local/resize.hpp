#pragma once

#include "cli/local/settings.hpp"

namespace cairn::cli::local {

/// For a cluster that serves: adds nodes, or retires the last ones, until it has `nodes`. Stops those that
/// have retired and deletes their folders, and starts none. Returns whether its configuration has changed.
bool change_nodes(const Folder& folder, std::optional<std::uint64_t> nodes, Ports& ports, Instant deadline);

}  // namespace cairn::cli::local
