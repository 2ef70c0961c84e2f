// See Record::origin.
#pragma once

#include <string_view>

namespace cairn::commit {

/// Outside a batch job, an origin names a process, or nothing.
constexpr bool is_batch_job(std::string_view origin) {
  return !origin.empty() && !origin.starts_with("process ");
}

/// What follows this in an origin tells apart the starts of a batch job whose scheduler does not count them.
constexpr std::string_view script_mark = " script=";

constexpr std::string_view without_script(std::string_view origin) {
  return origin.substr(0, origin.find(script_mark));
}

/// Not every process can see which start it belongs to.
constexpr bool same_origin(std::string_view a, std::string_view b) {
  return a == b || a == without_script(b) || b == without_script(a);
}

}  // namespace cairn::commit
