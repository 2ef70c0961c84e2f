// A run's name, or a part of a key between slashes, as the name of a file.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace cairn::mount {

/// Where one key is the folder of others, its own bytes have this name in that folder. No text gets it.
constexpr std::string_view own_bytes_name = "%%%block";
/// The folder of a version's arrays. No text gets this name either.
constexpr std::string_view arrays_name = "%%%arrays";

/// The text itself if that can be a file's name, and else one that starts with %%. No two texts share one.
std::string file_name_of(std::string_view text);
/// Whether the name has lost the end of its text, so that only a search can find that.
bool is_shortened(std::string_view name);
/// Empty if no text has this name, or if it is shortened.
std::optional<std::string> text_named(std::string_view name);

}  // namespace cairn::mount
