#include "mount/names.hpp"

#include <boost/algorithm/string/replace.hpp>

#include <climits>

#include "client/tree/digest.hpp"

namespace cairn::mount {
namespace {

constexpr std::string_view escaped_prefix = "%%";
constexpr std::string_view shortened_mark = "%~";
constexpr std::size_t shortened_bytes = 200;

}  // namespace

std::string file_name_of(std::string_view text) {
  if (!text.empty() && text != "." && text != ".." && text.size() <= NAME_MAX &&
      text.find('/') == std::string_view::npos && !text.starts_with(escaped_prefix))
    return std::string(text);
  std::string name(text);
  boost::replace_all(name, "%", "%25");
  boost::replace_all(name, "/", "%2F");
  name.insert(0, escaped_prefix);
  if (name.size() <= NAME_MAX) return name;
  return name.substr(0, shortened_bytes).append(shortened_mark) + files::name_for(text);
}

bool is_shortened(std::string_view name) {
  return name.starts_with(escaped_prefix) && name.find(shortened_mark, shortened_bytes) == shortened_bytes;
}

std::optional<std::string> text_named(std::string_view name) {
  std::string text(name);
  if (name.starts_with(escaped_prefix)) {
    text.erase(0, escaped_prefix.size());
    boost::replace_all(text, "%2F", "/");
    boost::replace_all(text, "%25", "%");
  }
  return file_name_of(text) == name ? std::optional(text) : std::nullopt;
}

}  // namespace cairn::mount
