#include "format/array/box_key.hpp"

#include <algorithm>

#include "base/serial.hpp"

namespace cairn::format {
namespace {

constexpr char array_kind = 'a';
constexpr char table_kind = 'y';
constexpr char extent_mark = 'e';
constexpr char node_mark = 't';

[[noreturn]] void malformed() { fail(Errc::corrupt, "an array's index key makes no sense"); }

std::uint8_t take_byte(serial::Reader& in) { return static_cast<std::uint8_t>(in.take(1)[0]); }

Region take_code(serial::Reader& in) {
  Region region{take_byte(in)};
  const unsigned negative = take_byte(in);
  const std::size_t width = take_byte(in);
  if (region.dimensions == 0 || region.dimensions > limits::dimensions || width > sizeof(std::int64_t))
    malformed();
  std::array<std::uint64_t, limits::dimensions> distances{};
  std::size_t turn = 0;
  const std::string_view bits = in.take(width * region.dimensions);
  // Nothing may be longer than it need be, or one box could have two keys.
  if (negative >> region.dimensions != 0 || (width > 0 && bits.find_first_not_of('\0') >= region.dimensions))
    malformed();
  for (const char byte : bits) {
    for (int bit = 7; bit >= 0; --bit) {
      distances[turn] = distances[turn] << 1 | (byte >> bit & 1);
      if (++turn == region.dimensions) turn = 0;
    }
  }
  for (std::size_t axis = 0; axis < region.dimensions; ++axis) {
    if (distances[axis] >= coordinate_limit - 1) malformed();
    const auto distance = static_cast<std::int64_t>(distances[axis]);
    const std::int64_t low = (negative >> axis & 1) != 0 ? ~distance : distance;
    region.low[axis] = low;
    const std::string_view count = in.rest();
    region.high[axis] = low + static_cast<std::int64_t>(in.varint(coordinate_limit - 1 - low));
    if (count[count.size() - in.rest().size() - 1] == '\0') malformed();
  }
  return region;
}

}  // namespace

std::string array_prefix(std::string_view array) {
  constexpr std::size_t usual_code_bytes = 24;
  std::string prefix;
  prefix.reserve(array.size() + usual_code_bytes);
  prefix.append(1, array_kind).append(array).append(1, '\0');
  return prefix;
}

// The start's signs, then the bits of its distances from zero in Morton order, then the counts.
std::string box_code(const Region& region) {
  std::array<std::uint64_t, limits::dimensions> distances{};
  unsigned negative = 0;
  std::uint64_t any = 0;
  for (std::size_t axis = 0; axis < region.dimensions; ++axis) {
    const std::int64_t low = region.low[axis];
    negative |= (low < 0 ? 1U : 0U) << axis;
    any |= distances[axis] = low < 0 ? ~low : low;
  }
  const int width = (std::bit_width(any) + 7) / 8;
  std::string code{static_cast<char>(region.dimensions), static_cast<char>(negative),
                   static_cast<char>(width)};
  unsigned bits = 1;
  for (int bit = 8 * width - 1; bit >= 0; --bit) {
    for (std::size_t axis = 0; axis < region.dimensions; ++axis) {
      bits = bits << 1 | (distances[axis] >> bit & 1);
      if (bits > UINT8_MAX) code.push_back(static_cast<char>(std::exchange(bits, 1)));
    }
  }
  for (std::size_t axis = 0; axis < region.dimensions; ++axis) serial::put_varint(code, region.count(axis));
  return code;
}

std::string box_extent_key(std::string_view box_key, std::uint64_t end) {
  std::string key = std::string(box_key) + extent_mark;
  for (int shift = 56; shift >= 0; shift -= 8) key.push_back(static_cast<char>(end >> shift));
  return key;
}

std::string node_key(std::string_view box_key, std::uint8_t number) {
  return std::string(box_key) + node_mark + static_cast<char>(number);
}

std::string table_prefix(std::string_view name) { return std::string(1, table_kind).append(name); }

std::optional<ArrayKey> parse_array_key(std::string_view index_key) {
  if (!index_key.starts_with(array_kind)) return std::nullopt;
  const std::size_t name_end = index_key.find('\0');
  if (name_end == std::string_view::npos) malformed();
  serial::Reader in(index_key.substr(name_end + 1));
  ArrayKey key{.array = index_key.substr(1, name_end - 1), .region = take_code(in)};
  const std::string_view rest = in.rest();
  key.box_key = index_key.substr(0, index_key.size() - rest.size());
  if (rest.starts_with(extent_mark) && rest.size() == 1 + sizeof(std::uint64_t)) {
    key.role = Role::extent;
  } else if (rest.starts_with(node_mark) && rest.size() == 2) {
    key.role = Role::node;
  } else if (!rest.empty()) {
    malformed();
  }
  return key;
}

Layout box_layout(const Region& region, Type type, Order order) {
  Layout layout{type};
  layout.shape.reserve(region.dimensions + 1);
  for (std::size_t axis = 0; axis < region.dimensions; ++axis) layout.shape.push_back(region.count(axis));
  if (order == Order::fortran) {
    std::ranges::reverse(layout.shape);
    layout.shape.push_back(1);
  }
  return layout;
}

Order order_in(const Layout& layout, const Region& region) {
  const Order order = layout.shape.size() > region.dimensions ? Order::fortran : Order::c;
  const bool fortran = order == Order::fortran;
  bool fits =
      layout.shape.size() == region.dimensions + (fortran ? 1 : 0) && (!fortran || layout.shape.back() == 1);
  for (std::size_t place = 0; fits && place < region.dimensions; ++place)
    fits = std::cmp_equal(layout.shape[place], region.count(fortran ? region.dimensions - 1 - place : place));
  if (!fits) fail(Errc::corrupt, "the index entry of the box {} has another shape", describe(region));
  return order;
}

}  // namespace cairn::format
