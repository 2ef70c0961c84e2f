#pragma once

#include <string>
#include <string_view>

namespace cairn {

/// A user's text for a message: in quotes, with control bytes escaped, and cut if it is very long.
std::string quote(std::string_view text);

}  // namespace cairn
