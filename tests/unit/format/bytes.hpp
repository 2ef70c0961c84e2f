// Byte strings in tests.
#pragma once

#include <fmt/core.h>

#include <random>
#include <string>

#include "base/buffer.hpp"

namespace cairn::format {

inline ByteSpan span_of(std::string& text) { return std::as_writable_bytes(std::span(text)); }

inline std::string hex(std::string_view bytes) {
  std::string digits;
  for (const char byte : bytes) digits += fmt::format("{:02x}", static_cast<std::uint8_t>(byte));
  return digits;
}

inline std::string unhex(const std::string& digits) {
  std::string bytes;
  for (std::size_t i = 0; i < digits.size(); i += 2)
    bytes += static_cast<char>(std::stoi(digits.substr(i, 2), nullptr, 16));
  return bytes;
}

/// Changes a few bytes, more often near the start, where headers are, and sometimes cuts the end off.
inline std::string damaged(std::string bytes, std::mt19937_64& random) {
  for (auto changes = 1 + random() % 3; changes > 0; --changes) {
    const std::size_t range = random() % 2 == 0 ? bytes.size() : std::min<std::size_t>(bytes.size(), 40);
    const std::size_t at = random() % range;
    bytes[at] ^= static_cast<char>(random() % 2 == 0 ? 1 << random() % 8 : 1 + random() % 255);
  }
  if (random() % 8 == 0) bytes.resize(random() % bytes.size());
  return bytes;
}

}  // namespace cairn::format
