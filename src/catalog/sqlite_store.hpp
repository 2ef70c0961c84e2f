// A replica's store in SQLite. docs/formats/buffer.md has the layout.
#pragma once

#include <filesystem>
#include <memory>

#include "catalog/store.hpp"

namespace cairn::catalog {

/// The file in a node's folder.
std::filesystem::path store_file(const std::filesystem::path& node_folder);

/// Checks every record. A store that is damaged is set aside, and an empty one takes its place. Throws
/// Refused for a newer format, and IoError. The store throws Corrupt if it finds damage later.
std::unique_ptr<Store> open_store(const std::filesystem::path& node_folder);

/// Moves a store that is not open out of the way, for a person to inspect or delete.
void set_store_aside(const std::filesystem::path& node_folder);

/// Gives a store that is not open this state, atomically.
void import_state(const std::filesystem::path& node_folder, const Head& head, const Records& records);

}  // namespace cairn::catalog
