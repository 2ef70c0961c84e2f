// The ranks that restore into one folder together. They have all met before any of them writes: at the
// coordinator, or, with an archive alone, in the folder.
#pragma once

#include <cairn/types.hpp>

#include "client/tree/tree.hpp"
#include "files/notes.hpp"
#include "files/own_names.hpp"

namespace cairn::files {

struct Meeting {
  Folder target;
  std::string name;                    ///< The same for these ranks, and for no other restore.
  std::uint32_t rank = 0;              ///< Among these.
  std::optional<std::uint32_t> ranks;  ///< Empty if the launcher does not say.
  Millis deadline{};
  bool in_folder = false;  ///< They have met in the staging folder.

  std::string staging_name() const { return std::string(staging_prefix) + name; }
  std::string record_name() const { return std::string(record_prefix) + name; }
  /// Tells late ranks that the restore was called off. It is passed over and removed as a record is.
  std::string notice_name() const { return record_name().append(notice_suffix); }
};

/// For ranks with no coordinator, whose meeting's name an earlier restore may have had. Returns once all have
/// come, with the identity of the version that the first wanted, and makes the name unique. The first must
/// be able to write into the target. Throws Refused at the deadline.
std::string meet_in_folder(Meeting& meeting, const std::string& wanted);

}  // namespace cairn::files
