// For the commands that name single files of a saved tree.
#pragma once

#include <cairn/cairn.hpp>

namespace cairn::files {

/// Frees the pieces that `base` has of the files at these paths, which are being put or erased.
void erase_pieces(Transaction& transaction, const Version& base, const std::vector<std::string>& paths);

/// Throws Invalid if erasing these keys would leave one of the paths, or take another file with them.
void check_erasable(const Version& base, const std::vector<std::string>& paths);

/// Throws NotFound, saying why, if the path is a saved folder or symbolic link.
void check_has_bytes(const Version& version, const std::string& path);

}  // namespace cairn::files
