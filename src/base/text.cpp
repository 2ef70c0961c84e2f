#include "base/text.hpp"

#include <fmt/core.h>

#include <boost/locale/utf.hpp>

namespace cairn {
namespace {

namespace utf = boost::locale::utf;

bool is_character(utf::code_point point) { return point != utf::illegal && point != utf::incomplete; }

/// Whether it is shown as \xNN.
bool is_unprintable(utf::code_point point) {
  return !is_character(point) || point < 0x20 || (point >= 0x7f && point < 0xa0);
}

/// With `as_message`, line breaks and backslashes are left alone.
std::string escaped(std::string_view text, bool as_message) {
  std::string out;
  for (const char* at = text.begin(); at != text.end();) {
    const char* next = at;
    const utf::code_point point = utf::utf_traits<char>::decode(next, text.end());
    if (is_unprintable(point) && !(as_message && point == '\n')) {
      out += fmt::format("\\x{:02x}", static_cast<unsigned char>(*at++));
      continue;
    }
    if (point == '\\' && !as_message) out += '\\';
    out.append(at, next);
    at = next;
  }
  return out;
}

}  // namespace

std::string printable(std::string_view text) { return escaped(text, false); }

std::string printable_lines(std::string_view text) { return escaped(text, true); }

bool is_utf8(std::string_view text) {
  for (const char* at = text.begin(); at != text.end();) {
    if (!is_character(utf::utf_traits<char>::decode(at, text.end()))) return false;
  }
  return true;
}

std::string quote(std::string_view text) {
  constexpr std::size_t most = 300;
  const std::string_view shown = text.substr(0, most);
  std::string quoted = "\"";
  for (const char* next = shown.begin(); next != shown.end();) {
    const char* start = next;
    const utf::code_point point = utf::utf_traits<char>::decode(next, shown.end());
    if (point == '"' || point == '\\') quoted += '\\';
    if (is_unprintable(point)) {
      quoted += fmt::format("\\x{:02x}", static_cast<unsigned char>(*start));
      next = start + 1;
    } else {
      quoted.append(start, next);
    }
  }
  return quoted + (text.size() > most ? "\"..." : "\"");
}

}  // namespace cairn
