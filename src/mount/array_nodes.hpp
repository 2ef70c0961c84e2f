// A version's arrays, as a folder of NumPy files.
#pragma once

#include "mount/version_nodes.hpp"

namespace cairn::mount {

/// Null if it has none.
std::unique_ptr<Node> arrays_of(const Version& version, std::string identity, std::shared_ptr<Shared> shared);

}  // namespace cairn::mount
