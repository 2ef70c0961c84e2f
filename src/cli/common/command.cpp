#include "cli/common/command.hpp"

#include <cstdlib>
#include <limits>

#include "base/units.hpp"

namespace cairn::cli {
namespace {

template <class Parse>
auto parsed(const Arguments& arguments, const std::string& name, Parse parse)
    -> std::optional<decltype(parse(""))> {
  const auto text = arguments.text(name);
  if (!text) return std::nullopt;
  try {
    return parse(*text);
  } catch (const Invalid& error) {
    fail(Errc::invalid, "{}: {}", name, error.what());
  }
}

}  // namespace

const std::vector<std::string>& Arguments::all(const std::string& name) const {
  const auto found = values_.find(name);
  require(found != values_.end(), "a command reads only the parameters that it declares");
  return found->second;
}

std::optional<std::string> Arguments::text(const std::string& name) const {
  return has(name) ? std::optional(all(name).back()) : std::nullopt;
}

std::optional<std::uint64_t> Arguments::number(const std::string& name) const {
  return has(name) ? std::optional(parse_unsigned(*text(name), name)) : std::nullopt;
}

std::optional<std::uint32_t> Arguments::small_number(const std::string& name) const {
  const auto value = number(name);
  if (value > std::numeric_limits<std::uint32_t>::max())
    fail(Errc::invalid, "{} {} is too large", name, *value);
  return value;
}

std::optional<std::uint64_t> Arguments::size(const std::string& name) const {
  return parsed(*this, name, parse_size);
}

std::optional<std::uint64_t> Arguments::rate(const std::string& name) const {
  return parsed(*this, name, parse_rate);
}

std::optional<Millis> Arguments::duration(const std::string& name, Millis least,
                                          Millis (*parse)(std::string_view)) const {
  const auto value = parsed(*this, name, parse);
  if (value && *value < least) fail(Errc::invalid, "{} must be at least {}", name, format_duration(least));
  return value;
}

std::string Arguments::config_file() const {
  const char* inherited = std::getenv("CAIRN_CONFIG");
  std::string file = text("--config").value_or(inherited != nullptr ? inherited : "");
  if (file.empty()) fail(Errc::invalid, "name the cluster with --config FILE or CAIRN_CONFIG");
  return file;
}

Shape shape_of(const Parameter& parameter) {
  std::string usage = parameter.usage;
  Shape shape{.named = usage.starts_with("--"),
              .optional = usage.starts_with('['),
              .repeated = usage.ends_with("...")};
  if (shape.repeated) usage.resize(usage.size() - 3);
  if (shape.optional) usage = usage.substr(1, usage.size() - 2);
  const std::size_t space = usage.find(' ');
  shape.name = usage.substr(0, space);
  if (!shape.named || space != std::string::npos) shape.value = usage.substr(space + 1);
  return shape;
}

int exit_code(Errc code) {
  switch (code) {
    case Errc::ok:
      return 0;
    case Errc::invalid:
      return 2;
    case Errc::not_found:
      return 3;
    case Errc::aborted:
      return 4;
    case Errc::buffer_full:
      return 5;
    case Errc::unavailable:
    case Errc::outcome_unknown:
      return 6;
    case Errc::refused:
      return 7;
    default:
      return 1;
  }
}

}  // namespace cairn::cli
