// One rank's part in writing a version into a folder.
#pragma once

#include <cairn/cairn.hpp>

#include "files/sharing.hpp"

namespace cairn::files {

/// Returns when the folder that this rank sees is complete, with the version that it holds: `version`, unless
/// another rank came first with another. Throws Invalid, having written nothing, if the keys cannot be files.
/// After any other failure the folder holds a name that starts with staging_prefix.
Version restore(const Run& run, Version version, const std::string& folder, const Member& me, Millis deadline,
                const OnBytes& on_bytes);

}  // namespace cairn::files
