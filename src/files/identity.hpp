// An ID may be written again after a loss or a run's deletion, so it does not tell one version from another.
#pragma once

#include <cairn/cairn.hpp>

namespace cairn::files {

std::string identity_of(const Version& version);

/// Throws Refused if its ID is another version's by now.
Version open_identified(const Run& run, const std::string& identity);

/// Of the folder, and then of those around it. Each is the same under every path and in every container that
/// has that folder, and another once it is made anew.
std::vector<std::uint64_t> folder_numbers(std::string path, std::size_t most);

}  // namespace cairn::files
