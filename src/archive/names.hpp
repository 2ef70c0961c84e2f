// The names of objects.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace cairn::archive {

constexpr const char* packs_prefix = "data/";
constexpr const char* log_prefix = "log/";
constexpr const char* volumes_prefix = "log/volumes/";
constexpr const char* incarnations_prefix = "incarnations/";
constexpr const char* counters_prefix = "counters/";
/// Room that is set aside for the log's entry of a prune, should the archive be full.
constexpr const char* reserve_name = "reserve";
/// On which mount each node's folder lies.
constexpr const char* mounts_name = "mounts";

/// Names sort as their positions do.
std::string log_name(std::uint64_t position);
/// The number that follows the prefix in a name, or 0.
std::uint64_t number_after(std::string_view prefix, std::string_view name);

/// Up to and including the last slash.
inline std::string folder_of(const std::string& name) { return name.substr(0, name.rfind('/') + 1); }

/// Whether the path is relative, and has no empty, "." or ".." part and no control character.
bool is_plain_path(std::string_view path);
/// Whether it is a plain path made of [a-z0-9._-] and slashes.
bool is_name(std::string_view name);

/// These throw Invalid unless the text is a name, or the start of one.
void check_name(std::string_view name);
void check_prefix(std::string_view prefix);

}  // namespace cairn::archive
