// The bytes of one entry of the log. docs/formats/log.md gives the layout.
#pragma once

#include "archive/log.hpp"

namespace cairn::archive {

/// Format 2 has the same layout. Its versions may have packs in subfolders, which an older release would call
/// lost. So has format 5, whose longer segments it would call damaged.
constexpr std::uint32_t log_format_version = 5;

std::string encode_log_entry(std::uint64_t position, const LogEntry& entry);
/// Throws Corrupt if the bytes are damaged or belong at another position, and Refused for a newer format.
LogEntry decode_log_entry(std::uint64_t position, std::string_view bytes);
/// The position that the bytes name, unchecked.
std::uint64_t stated_position(std::string_view bytes);

}  // namespace cairn::archive
