// One rank's part in writing a version into a folder.
#pragma once

#include <cairn/cairn.hpp>

#include "files/neighbours.hpp"
#include "files/sharing.hpp"

namespace cairn::files {

/// What to do with the names in the target that the version lacks.
enum class Extra : std::uint8_t { refuse, move, keep };

struct RestoreOptions {
  Millis deadline{};
  Extra extra = Extra::refuse;
  std::vector<std::string> keep;  ///< Patterns for names that stay in any case.
  bool skip_arrays = false;
  /// The ranks asked for the newest, so they may differ, and all take the version of the first.
  bool first_decides = false;
};

/// Throws what `restore` would before it writes anything, as far as that shows now. It changes no file.
/// `neighbours` must live until the other ranks have made this check.
void check_restore(const Run& run, const Version& version, const std::string& folder, const Member& me,
                   const RestoreOptions& options, Neighbours& neighbours);

/// Returns when the folder that this rank sees is complete, with the version that it holds: `version`, unless
/// the first rank decides. Throws Invalid, having written nothing, if the keys cannot be files,
/// the version has arrays, or a mount point is in the way. It throws Refused likewise for names that the
/// version lacks, and Unavailable if it cannot tell which folders fall to its host. After any other failure
/// the folder holds a name that starts with staging_prefix.
Version restore(const Run& run, Version version, const std::string& folder, const Member& me,
                const RestoreOptions& options, const OnBytes& on_bytes, const Warn& warn);

}  // namespace cairn::files
