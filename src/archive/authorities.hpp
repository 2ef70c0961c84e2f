// The certificate authorities that HTTPS trusts.
#pragma once

#include <filesystem>
#include <string>

namespace cairn::archive {

/// The file of authorities where Debian, Red Hat or SUSE keeps it, or empty. A libcurl that came with Cairn
/// knows only the place of the system that it was built on.
std::string system_authorities(const std::filesystem::path& root = "/");

/// Has a libcurl handle trust those in `file`, which outlives its requests, or else the system's. The process
/// parses them when it first needs them, and again when the file has changed.
void trust_authorities(void* easy, const std::string& file);

}  // namespace cairn::archive
