// An archive for a process that only reads it, and whose calls must end in time.
#pragma once

#include "archive/archive.hpp"

namespace cairn::archive {

/// Like `open`, but a call to a directory ends with its patience even if the file system hangs. Use it only
/// to read.
std::unique_ptr<Archive> open_for_reading(const ArchiveConfig& config);

}  // namespace cairn::archive
