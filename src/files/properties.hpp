// Gives restored files their modes and times. An entry without properties keeps those that it was created
// with.
#pragma once

#include "files/folder.hpp"
#include "files/tree.hpp"

namespace cairn::files {

/// The mode to create a file or folder with. It keeps others out until the saved one is set.
unsigned first_mode(const Entry& entry);

/// Lets the owner change a folder that is there already and is going to get the entry's mode.
void make_writable(Folder& folder, const Entry& entry);

/// `file` is the entry's file or folder, open.
void set_properties(const Folder& folder, const Entry& entry, const Descriptor& file);
void set_properties(Folder& folder, const Entry& entry);

}  // namespace cairn::files
