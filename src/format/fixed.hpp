// The fields that stored formats share: little-endian numbers at any alignment, IDs and version numbers.
#pragma once

#include <bit>
#include <cstddef>
#include <cstring>

#include "base/result.hpp"
#include "format/segment.hpp"

namespace cairn::format {

static_assert(std::endian::native == std::endian::little, "stored numbers are copied as they lie in memory");

template <class T>
T load(const std::byte* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

template <class T>
void store(std::byte* to, T value) {
  std::memcpy(to, &value, sizeof value);
}

/// Stores fields end to end. The caller has made room.
template <class... T>
void store_fields(std::byte* to, T... fields) {
  ((store(to, fields), to += sizeof fields), ...);
}

/// Loads what store_fields stored. The caller has checked the length.
template <class... T>
void load_fields(const std::byte* from, T&... fields) {
  ((fields = load<T>(from), from += sizeof fields), ...);
}

/// Throws Refused if `what` is in a newer format than `known`, and Corrupt if it is in none.
inline void check_version(std::string_view what, std::uint8_t found, std::uint8_t known) {
  if (found == 0) fail(Errc::corrupt, "{} has no format version", what);
  if (found > known) {
    fail(Errc::refused, "{} is in format {}, and this Cairn reads only up to {}: upgrade it", what, found,
         known);
  }
}

constexpr std::size_t segment_id_bytes = 24;

inline void store_id(std::byte* to, const SegmentId& id) {
  store_fields(to, id.pack.txn, id.pack.rank, id.pack.nonce, id.pack.number, id.offset);
}

inline SegmentId load_id(const std::byte* from) {
  SegmentId id;
  load_fields(from, id.pack.txn, id.pack.rank, id.pack.nonce, id.pack.number, id.offset);
  return id;
}

}  // namespace cairn::format
