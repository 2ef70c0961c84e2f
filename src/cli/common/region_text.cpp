#include "cli/common/region_text.hpp"

#include <boost/algorithm/string/split.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <charconv>
#include <cstring>

#include "base/result.hpp"
#include "base/text.hpp"
#include "cli/common/output.hpp"
#include "format/array/cell_type.hpp"
#include "format/array/region.hpp"

namespace cairn::cli {
namespace {

template <class Number>
bool parse_number(std::string_view text, Number& number) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end();
}

std::vector<std::string> split(std::string_view text, char separator) {
  std::vector<std::string> parts;
  boost::split(parts, text, [separator](char c) { return c == separator; });
  for (std::string& part : parts) boost::trim(part);
  return parts;
}

std::int64_t parse_coordinate(std::string_view text) {
  std::int64_t number = 0;
  if (!parse_number(text, number) || number <= -format::coordinate_limit ||
      number >= format::coordinate_limit)
    fail(Errc::invalid, "{} is not a coordinate: a whole number between -2^62 and 2^62", quote(text));
  return number;
}

}  // namespace

Point parse_cell(std::string_view text) {
  Point cell;
  for (const std::string& part : split(text, ',')) cell.push_back(parse_coordinate(part));
  return cell;
}

Box parse_region(std::string_view text, const Box& bounds) {
  const std::vector<std::string> parts = split(text, ',');
  if (parts.size() != bounds.start.size()) {
    fail(Errc::invalid, "the region {} has {} dimensions, but the array has {}: {}", quote(text),
         parts.size(), bounds.start.size(), format_region(bounds));
  }
  Box region;
  for (std::size_t axis = 0; axis < parts.size(); ++axis) {
    const std::vector<std::string> ends = split(parts[axis], ':');
    const bool range = ends.size() == 2;
    const std::int64_t start = !range            ? parse_coordinate(parts[axis])
                               : ends[0].empty() ? bounds.start[axis]
                                                 : parse_coordinate(ends[0]);
    const std::int64_t end = !range            ? start + 1
                             : ends[1].empty() ? bounds.start[axis] + bounds.count[axis]
                                               : parse_coordinate(ends[1]);
    if (end < start)
      fail(Errc::invalid, "the range {} ends at {}, before its start at {}", quote(parts[axis]), end, start);
    region.start.push_back(start);
    region.count.push_back(end - start);
  }
  return region;
}

std::string format_region(const Box& region) {
  std::string text;
  for (std::size_t axis = 0; axis < region.start.size(); ++axis)
    text += fmt::format("{}{}:{}", axis > 0 ? "," : "", region.start[axis],
                        region.start[axis] + region.count[axis]);
  return text;
}

std::string format_value(Type type, const std::byte* cell) {
  if (const Type part = parts_of(type); is_complex(type)) {
    const std::string imaginary = format_value(part, cell + size_of(part));
    return fmt::format("{}{}{}j", format_value(part, cell), imaginary.starts_with('-') ? "" : "+", imaginary);
  }
  return format::with_cell_type(type, [&]<class T>(T value) {
    std::memcpy(&value, cell, sizeof value);
    return fmt::format("{}", static_cast<std::conditional_t<std::is_class_v<T>, double, T>>(value));
  });
}

void parse_value(std::string_view text, Type type, std::byte* cell) {
  format::with_cell_type(type, [&]<class T>(T value) {
    std::conditional_t<std::is_class_v<T>, double, T> parsed{};
    if (!parse_number(text, parsed) || (type == Type::boolean && parsed > 1))
      fail(Errc::invalid, "{} is not a number of type {}", quote(text),
           name_of(is_complex(type) ? parts_of(type) : type));
    if constexpr (std::is_class_v<T>) {
      value = format::Half::nearest(parsed);
    } else {
      value = parsed;
    }
    std::memset(cell, 0, size_of(type));
    std::memcpy(cell, &value, sizeof value);
  });
}

Json json_of(const Box& box) { return {{"start", box.start}, {"count", box.count}}; }

Json json_of(const ArrayInfo& array) {
  Json json = {{"array", array.name},
               {"type", name_of(array.type)},
               {"order", array.order == Order::c ? "c" : "fortran"}};
  json.update(json_of(array.bounds));
  return json;
}

}  // namespace cairn::cli
