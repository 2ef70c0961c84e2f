// The form of a node's small files: a value's bytes, and their checksum.
#pragma once

#include "base/crc32c.hpp"
#include "base/file.hpp"
#include "commit/protocol/records.hpp"

namespace cairn::node {

using Sealed = std::pair<std::string, std::uint32_t>;

/// Every format keeps the outer form and this checksum, so that damage is never mistaken for a newer format.
inline std::uint32_t seal_checksum(std::uint8_t format, std::string_view bytes) {
  return crc32c(bytes_of(bytes), format - 1U);
}

std::string seal(const auto& value) {
  const std::string bytes = serial::encode(value);
  return commit::encode_stored(Sealed(bytes, seal_checksum(commit::record_format, bytes)));
}

/// Throws Corrupt for any damage, and Refused for a whole file of a newer format.
template <class Value>
Value unseal(const std::string& contents) {
  serial::Reader in(contents);
  const auto format = static_cast<std::uint8_t>(in.take(1)[0]);
  const auto [bytes, checksum] = serial::decode<Sealed>(in.rest());
  if (checksum != seal_checksum(format, bytes)) fail(Errc::corrupt, "it fails its checksum");
  return serial::decode<Value>(commit::decode_stored<Sealed>(contents).first);
}

template <class Value>
Value read_sealed(const std::filesystem::path& file) {
  return unseal<Value>(read_file(file));
}

}  // namespace cairn::node
