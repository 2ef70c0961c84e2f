// What archive::open chooses between.
#pragma once

#include "archive/archive.hpp"

namespace cairn::archive {

std::unique_ptr<Archive> open_directory(const std::filesystem::path& root);
std::unique_ptr<Archive> open_s3(const ArchiveConfig& config);

/// Throws Corrupt unless an object of `size` bytes contains the range.
void check_range(const std::string& name, std::uint64_t size, std::uint64_t offset, std::uint64_t length);

}  // namespace cairn::archive
