// "step:500", which stands for a version wherever a user names one.
#pragma once

#include <charconv>
#include <optional>

#include "base/result.hpp"
#include "base/text.hpp"

namespace cairn {

/// Empty unless the word begins with "step:". Throws Invalid if no whole number follows.
inline std::optional<std::int64_t> step_named(std::string_view word) {
  constexpr std::string_view prefix = "step:";
  if (!word.starts_with(prefix)) return std::nullopt;
  std::int64_t step = 0;
  const char* end = word.data() + word.size();
  const auto [stop, error] = std::from_chars(word.data() + prefix.size(), end, step);
  if (error != std::errc() || stop != end)
    fail(Errc::invalid, "a step is a whole number, as in step:500, not {}", quote(word));
  return step;
}

}  // namespace cairn
