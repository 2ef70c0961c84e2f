#include "archive/names.hpp"

#include <algorithm>
#include <charconv>

#include "base/result.hpp"

namespace cairn::archive {

std::string log_name(std::uint64_t position) { return fmt::format("{}{:020}", log_prefix, position); }

std::uint64_t number_after(std::string_view prefix, std::string_view name) {
  std::uint64_t number = 0;
  if (name.starts_with(prefix)) std::from_chars(name.begin() + prefix.size(), name.end(), number);
  return number;
}

bool is_plain_path(std::string_view path) {
  if (std::ranges::any_of(path, [](unsigned char c) { return c < ' ' || c == 0x7f; })) return false;
  const std::string framed = fmt::format("/{}/", path);
  return std::ranges::none_of(std::initializer_list<std::string_view>{"//", "/./", "/../"},
                              [&](std::string_view part) { return framed.find(part) != std::string::npos; });
}

bool is_name(std::string_view name) {
  return is_plain_path(name) &&
         name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789._-/") == std::string_view::npos;
}

void check_name(std::string_view name) {
  if (!is_name(name)) fail(Errc::invalid, "\"{}\" is not a valid name for an object in the archive", name);
}

void check_prefix(std::string_view prefix) {
  if (!is_name(fmt::format("{}x", prefix))) {
    fail(Errc::invalid, "no name of an object in the archive can start with \"{}\"", prefix);
  }
}

}  // namespace cairn::archive
