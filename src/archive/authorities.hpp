// The certificate authorities that HTTPS trusts.
#pragma once

#include <filesystem>
#include <string>

namespace cairn::archive {

/// The file of authorities on a Red Hat or SUSE system, where the Debian libcurl in the bundle and the wheel
/// would find none. Otherwise empty, which leaves the choice to libcurl.
std::string foreign_authorities(const std::filesystem::path& root = "/");

/// Has a libcurl handle trust those in `file`, which outlives its requests, or else the system's. The process
/// parses them when it first needs them, and again when the file has changed.
void trust_authorities(void* easy, const std::string& file);

}  // namespace cairn::archive
