// Gives restored files their modes and times. An entry without properties keeps those that it was created
// with.
#pragma once

#include "client/tree/tree.hpp"
#include "files/folder.hpp"

namespace cairn::files {

/// The mode to create a file or folder with. It keeps others out until the saved one is set.
unsigned first_mode(const Entry& entry);

/// The permission bits of `mode`. With an access list, the group's bits are a mask for the list's users, and
/// are replaced by what the group itself may do.
unsigned mode_to_save(Folder& folder, const std::string& path, unsigned mode);

/// Changes a mode without following a link. Fails for what another user owns.
bool try_set_mode(Folder& folder, std::string_view path, unsigned mode);

/// Lets the owner change a folder that is there already. Returns its mode before, if that has changed.
std::optional<unsigned> make_writable(Folder& folder, std::string_view path);

/// The mode that a folder which is there already may keep: it lets in no one whom the saved one kept out.
unsigned narrowed_mode(const struct stat& there, const Entry& entry);

/// Sets the mode. The rights of `group` go to that group, or to none.
void set_mode(const Folder& folder, std::string_view path, const Descriptor& file, unsigned mode,
              unsigned group);

/// Leaves another user's folder as it is.
void set_times(Folder& folder, const Entry& entry);

/// `file` is the entry's file or folder, open.
void set_properties(const Folder& folder, const Entry& entry, const Descriptor& file);
void set_properties(Folder& folder, const Entry& entry);

}  // namespace cairn::files
