// An ID may be written again after a loss or a run's deletion, so it does not tell one version from another.
#pragma once

#include <cairn/cairn.hpp>

namespace cairn::files {

std::string identity_of(const Version& version);

/// Throws Refused if its ID is another version's by now.
Version open_identified(const Run& run, const std::string& identity);

/// The same under every path and in every container that has the folder, and another once it is made anew.
std::uint64_t folder_number(const std::string& path);

}  // namespace cairn::files
