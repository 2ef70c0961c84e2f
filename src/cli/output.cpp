#include "cli/output.hpp"

#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <boost/locale/utf.hpp>
#include <csignal>
#include <cstdio>
#include <cstring>

#include "base/result.hpp"

namespace cairn::cli {
namespace {

namespace utf = boost::locale::utf;

[[noreturn]] void fail_to_write() {
  if (errno == EPIPE) {
    std::signal(SIGPIPE, SIG_DFL);
    std::raise(SIGPIPE);
  }
  fail_errno("cannot write to standard output");
}

bool is_character(utf::code_point point) { return point != utf::illegal && point != utf::incomplete; }

/// With `as_message`, line breaks and backslashes are left alone.
std::string escaped(std::string_view text, bool as_message) {
  std::string out;
  for (const char* at = text.begin(); at != text.end();) {
    const char* next = at;
    const utf::code_point point = utf::utf_traits<char>::decode(next, text.end());
    const bool control = point < 0x20 || (point >= 0x7f && point < 0xa0);
    if (!is_character(point) || (control && !(as_message && point == '\n'))) {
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

void write_out(std::string_view bytes) {
  if (!bytes.empty() && std::fwrite(bytes.data(), 1, bytes.size(), stdout) != bytes.size()) fail_to_write();
}

void flush_out() {
  if (std::fflush(stdout) != 0) fail_to_write();
}

void tell(std::string_view message) {
  const char* clear_progress = isatty(STDERR_FILENO) != 0 ? "\r\x1b[K" : "";
  std::fputs(fmt::format("{}cairn: {}\n", clear_progress, escaped(message, true)).c_str(), stderr);
}

std::string printable(std::string_view text) { return escaped(text, false); }

std::string shell_word(std::string_view text) {
  const auto plain = [](unsigned char c) {
    return std::isalnum(c) != 0 || (c != 0 && std::strchr("/._-@:+", c));
  };
  if (std::ranges::all_of(text, plain)) return std::string(text);
  const std::string shown = printable(text);
  if (shown != text) return "$'" + boost::replace_all_copy(shown, "'", "\\'") + "'";
  return "'" + boost::replace_all_copy(shown, "'", "'\\''") + "'";
}

bool is_utf8(std::string_view text) {
  for (const char* at = text.begin(); at != text.end();) {
    if (!is_character(utf::utf_traits<char>::decode(at, text.end()))) return false;
  }
  return true;
}

}  // namespace cairn::cli
