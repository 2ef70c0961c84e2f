#include "base/tls.hpp"

#include <array>

#include "base/result.hpp"

namespace cairn {

std::string_view name_of(Tls setting) {
  return std::array{"on", "off", "always"}.at(static_cast<std::size_t>(setting));
}

Tls parse_tls(std::string_view text) {
  for (const Tls setting : {Tls::on, Tls::off, Tls::always}) {
    if (text == name_of(setting)) return setting;
  }
  fail(Errc::invalid, R"(the TLS setting is "on", "off" or "always")");
}

}  // namespace cairn
