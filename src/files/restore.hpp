// One rank's part in writing a version into a folder.
#pragma once

#include <cairn/cairn.hpp>

#include "base/clock.hpp"
#include "files/wanted.hpp"

namespace cairn::files {

/// What to do with the names in the target that the version lacks.
enum class Extra : std::uint8_t { refuse, move, keep };

struct RestoreRequest {
  std::string folder;
  Member me;
  Millis deadline{};
  Extra extra = Extra::refuse;
  std::vector<std::string> keep;  ///< Patterns for names that stay in any case.
  bool skip_arrays = false;
};

/// What a rank is to write, once it is checked against the folder.
struct RestorePlan {
  /// Changes no file. Throws Invalid if the keys cannot be files, the version has arrays, or a mount point is
  /// in the way. Throws Refused for names that the version lacks, and for files that are being written.
  /// The folder is not checked again for a version with the same names as one that was just `checked`.
  RestorePlan(Version chosen, const RestoreRequest& request, const RestorePlan* checked = nullptr);
  RestorePlan(RestorePlan&&) = default;
  RestorePlan& operator=(RestorePlan&&) = default;

  Version version;
  SavedTree tree;
  Wanted wanted;  ///< Points into the tree.
  /// With several ranks, a digest of what this one found in the folder.
  std::string found;
};

/// How the ranks of one restore know each other.
struct Ticket {
  std::string text;
  /// Whether they have met, and the text is new. Otherwise it only says what they were asked, and those of a
  /// folder meet in it, where all take the version of the first.
  bool met = true;
};

/// Returns when the folder that this rank sees is complete, with the version that it holds. After a failure
/// the folder is as it was, or holds a name that starts with staging_prefix.
Version restore(const Run& run, RestorePlan plan, const RestoreRequest& request, const Ticket& ticket,
                const OnBytes& on_bytes, const Warn& warn);

}  // namespace cairn::files
