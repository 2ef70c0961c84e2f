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

/// Not every process can see which start it belongs to.
constexpr bool same_origin(std::string_view a, std::string_view b) {
  const std::string_view job_a = a.substr(0, a.find(script_mark));
  const std::string_view job_b = b.substr(0, b.find(script_mark));
  return a == b || a == job_b || b == job_a;
}

}  // namespace cairn::commit
