#include "base/text.hpp"

#include <fmt/format.h>

namespace cairn {

std::string quote(std::string_view text) {
  constexpr std::size_t most = 300;
  return fmt::format("{:?}{}", text.substr(0, most), text.size() > most ? "..." : "");
}

}  // namespace cairn
