// For the commands that name single files of a saved tree.
#pragma once

#include <cairn/cairn.hpp>

#include <set>

namespace cairn::files {

/// Frees the pieces that `base` has of the files at these paths, which are being put or erased.
void erase_pieces(Transaction& transaction, const Version& base, const std::vector<std::string>& paths);

/// The keys whose erasure removes just these paths. Throws Invalid if the base lacks one of them, or if
/// erasing would leave one or take another file with them.
std::set<std::string> keys_to_erase(const Version& base, const std::vector<std::string>& paths);

/// Throws NotFound, saying why, if the path is a saved folder or symbolic link.
void check_has_bytes(const Version& version, const std::string& path);

}  // namespace cairn::files
