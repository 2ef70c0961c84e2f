// Gives restored files their modes and times. An entry without properties keeps those that it was created
// with.
#pragma once

#include "client/tree/tree.hpp"
#include "files/folder.hpp"

namespace cairn::files {

/// The mode to create a file or folder with. It keeps others out until the saved one is set.
unsigned first_mode(const Entry& entry);

/// The permission bits of `mode`, less those that the file's access list denies to someone.
unsigned mode_to_save(Folder& folder, const std::string& path, unsigned mode);

/// Gives a file the rights of the one that it will replace. A saved one keeps its own mode.
void take_rights(Folder& folder, Folder& replaced, const Entry& entry);

/// Changes a mode without following a link. Fails for what another user owns.
bool try_set_mode(Folder& folder, std::string_view path, unsigned mode);

/// Lets the owner change a folder that is there already. Returns its mode before, if that has changed.
std::optional<unsigned> make_writable(Folder& folder, std::string_view path);

/// The mode that a folder which is there already may keep: it lets in no one whom the saved one kept out.
unsigned narrowed_mode(const struct stat& there, const Entry& entry);

/// Leaves another user's folder as it is.
void set_times(Folder& folder, const Entry& entry);

/// `file` is the entry's file or folder, open.
void set_properties(const Folder& folder, const Entry& entry, const Descriptor& file);
void set_properties(Folder& folder, const Entry& entry);

}  // namespace cairn::files
