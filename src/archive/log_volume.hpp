// A volume is a copy of a fixed stretch of the log in one object, so that a long log takes few requests to
// read. The entries remain the truth: a volume that is missing or damaged costs only time.
#pragma once

#include "archive/log.hpp"

namespace cairn::archive {

constexpr std::uint64_t volume_entries = 128;

/// `first` is the position of the volume's first entry, a multiple of volume_entries.
std::string volume_name(std::uint64_t first);
std::string encode_volume(std::uint64_t first, const std::vector<LogEntry>& entries);
/// Throws Corrupt unless it holds every entry of its stretch, and Refused if one has a newer format.
std::vector<LogEntry> decode_volume(std::uint64_t first, std::string_view bytes);

}  // namespace cairn::archive
