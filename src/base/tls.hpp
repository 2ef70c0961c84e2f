#pragma once

#include <cstdint>
#include <string_view>

namespace cairn {

/// Which connections are encrypted.
enum class Tls : std::uint8_t {
  on,      ///< Those that leave the host.
  off,     ///< Only those whose client asks for it.
  always,  ///< Those within a host too.
};

constexpr bool needs_tls(Tls setting, bool same_host) {
  return setting == Tls::always || (setting == Tls::on && !same_host);
}

std::string_view name_of(Tls setting);
/// The reverse. Throws Invalid.
Tls parse_tls(std::string_view text);

}  // namespace cairn
