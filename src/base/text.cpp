#include "base/text.hpp"

#include <fmt/core.h>

#include <boost/locale/utf.hpp>

namespace cairn {

std::string quote(std::string_view text) {
  namespace utf = boost::locale::utf;
  constexpr std::size_t most = 300;
  const std::string_view shown = text.substr(0, most);
  std::string quoted = "\"";
  for (const char* next = shown.begin(); next != shown.end();) {
    const char* start = next;
    const utf::code_point point = utf::utf_traits<char>::decode(next, shown.end());
    if (point == '"' || point == '\\') quoted += '\\';
    if (point == utf::illegal || point == utf::incomplete || point < 0x20 ||
        (point >= 0x7f && point < 0xa0)) {
      quoted += fmt::format("\\x{:02x}", static_cast<unsigned char>(*start));
      next = start + 1;
    } else {
      quoted.append(start, next);
    }
  }
  return quoted + (text.size() > most ? "\"..." : "\"");
}

}  // namespace cairn
