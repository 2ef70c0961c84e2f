// The form of a node's small files: a value's bytes, and their checksum.
#pragma once

#include "base/crc32c.hpp"
#include "base/file.hpp"
#include "commit/records.hpp"

namespace cairn::node {

using Sealed = std::pair<std::string, std::uint32_t>;

std::string seal(const auto& value) {
  const std::string bytes = serial::encode(value);
  return commit::encode_stored(Sealed(bytes, crc32c(bytes_of(bytes))));
}

template <class Value>
Value read_sealed(const std::filesystem::path& file) {
  const auto [bytes, checksum] = commit::decode_stored<Sealed>(read_file(file));
  if (checksum != crc32c(bytes_of(bytes))) fail(Errc::corrupt, "it fails its checksum");
  return serial::decode<Value>(bytes);
}

}  // namespace cairn::node
