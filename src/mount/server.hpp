// Shows nodes to the kernel, through libfuse.
#pragma once

#include "mount/node.hpp"

namespace cairn::mount {

using Report = std::function<void(std::string_view message)>;

/// Returns when the folder has been unmounted, which SIGINT, SIGTERM and SIGHUP do too. A program that reads
/// sees only an error's number, so `report` gets its message. Throws IoError if the folder cannot be mounted.
void serve(std::unique_ptr<Node> top, const std::string& folder, const Report& report);

}  // namespace cairn::mount
