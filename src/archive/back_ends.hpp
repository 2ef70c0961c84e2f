// What archive::open chooses between.
#pragma once

#include "archive/archive.hpp"

namespace cairn::archive {

std::unique_ptr<Archive> open_directory(const std::filesystem::path& root);
std::unique_ptr<Archive> open_s3(const ArchiveConfig& config);

/// Throws Corrupt unless an object of `size` bytes contains the range.
void check_range(const std::string& name, std::uint64_t size, std::uint64_t offset, std::uint64_t length);

/// The folders just below `folder` that a listing's entries are or lie in, in order.
std::vector<std::string> folders_below(const std::string& folder, const std::vector<std::string>& listed);

}  // namespace cairn::archive
