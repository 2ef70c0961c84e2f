#include "archive/log_volume.hpp"

#include "archive/log_format.hpp"
#include "archive/names.hpp"
#include "base/serial.hpp"

namespace cairn::archive {

std::string volume_name(std::uint64_t first) { return fmt::format("{}{:020}", volumes_prefix, first); }

std::string encode_volume(std::uint64_t first, const std::vector<LogEntry>& entries) {
  std::string bytes;
  for (const LogEntry& entry : entries) serial::put(bytes, encode_log_entry(first++, entry));
  return bytes;
}

std::vector<LogEntry> decode_volume(std::uint64_t first, std::string_view bytes) {
  std::vector<LogEntry> entries;
  for (serial::Reader in(bytes); entries.size() < volume_entries;)
    entries.push_back(decode_log_entry(first++, in.take(in.varint())));
  return entries;
}

}  // namespace cairn::archive
