#pragma once

#include <string>
#include <string_view>

namespace cairn {

/// A user's text for a message: in quotes, with control bytes escaped, and cut if it is very long.
std::string quote(std::string_view text);

/// One line that cannot drive a terminal: control characters and bytes that are not UTF-8 become \xNN,
/// and a backslash is doubled.
std::string printable(std::string_view text);
/// The same, but line breaks and backslashes are left alone.
std::string printable_lines(std::string_view text);
bool is_utf8(std::string_view text);

}  // namespace cairn
