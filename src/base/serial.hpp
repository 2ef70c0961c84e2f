// Turns plain structs into bytes and back, for messages and stored records.
//
// A struct is its length, then its fields in declaration order. A reader skips fields that it does not
// know and leaves missing ones at their defaults, so a field may be added at the end, but never moved
// or removed. The same holds for the alternatives of a variant and the values of an enum.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <chrono>
#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/fields.hpp"
#include "base/ids.hpp"
#include "base/result.hpp"

namespace cairn::serial {

template <class T, template <class...> class Template>
constexpr bool is = false;
template <template <class...> class Template, class... Args>
constexpr bool is<Template<Args...>, Template> = true;

template <class Number>
constexpr std::size_t most_varint_bytes = (8 * sizeof(Number) + 6) / 7;

/// Returns the end of what it wrote.
template <class Number = std::uint64_t>
char* write_varint(char* out, std::type_identity_t<Number> value) {
  for (; value >= 0x80; value >>= 7) *out++ = static_cast<char>(value | 0x80);
  *out++ = static_cast<char>(value);
  return out;
}

template <class Number = std::uint64_t>
void put_varint(std::string& out, std::type_identity_t<Number> value) {
  if (value < 0x80) return out.push_back(static_cast<char>(value));
  std::array<char, most_varint_bytes<Number>> bytes;
  out.append(bytes.data(), write_varint<Number>(bytes.data(), value) - bytes.data());
}

/// Consumes bytes from the front of a view. Throws Corrupt when they run out or make no sense.
class Reader {
 public:
  explicit Reader(std::string_view bytes) : rest_(bytes) {}

  bool done() const { return rest_.empty(); }
  std::string_view rest() const { return rest_; }

  template <class Number = std::uint64_t>
  Number varint(std::type_identity_t<Number> most = ~Number{0}) {
    const std::uint8_t first = rest_.empty() ? 0x80 : rest_.front();
    if (first >= 0x80 || first > most) return long_varint<Number>(most);
    rest_.remove_prefix(1);
    return first;
  }

  std::string_view take(std::uint64_t size) {
    if (size > rest_.size()) fail(Errc::corrupt, "a record is cut short");
    const std::string_view taken = rest_.substr(0, size);
    rest_.remove_prefix(size);
    return taken;
  }

 private:
  template <class Number>
  [[gnu::noinline]] Number long_varint(Number most) {
    constexpr int bits = 8 * sizeof(Number);
    Reader in = *this;
    Number value = 0;
    for (int shift = 0; shift < bits; shift += 7) {
      const auto byte = static_cast<std::uint8_t>(in.take(1)[0]);
      if (shift + 7 > bits && byte >> (bits - shift) != 0) break;
      value |= Number{byte & 0x7fU} << shift;
      if (byte >= 0x80) continue;
      if (value > most) break;
      *this = in;
      return value;
    }
    fail(Errc::corrupt, "a number in a record is out of range");
  }

  std::string_view rest_;
};

/// A class that holds its own encoding.
template <class T>
concept KeptEncoded = requires(T value, Reader in) {
  value.encoded();
  value.decode(in);
};

template <class T>
void put(std::string& out, const T& value) {
  if constexpr (std::is_same_v<T, std::int64_t>) {
    put_varint(out, (static_cast<std::uint64_t>(value) << 1) ^ static_cast<std::uint64_t>(value >> 63));
  } else if constexpr (std::is_same_v<T, double>) {
    put_varint(out, std::bit_cast<std::uint64_t>(value));
  } else if constexpr (std::is_same_v<T, Uint128>) {
    put_varint<T>(out, value);
  } else if constexpr (std::is_enum_v<T> || std::is_integral_v<T>) {
    put_varint(out, static_cast<std::uint64_t>(value));
  } else if constexpr (is<T, std::chrono::duration>) {
    put_varint(out, value.count() < 0 ? 0 : value.count());
  } else if constexpr (std::is_same_v<T, std::string>) {
    put_varint(out, value.size());
    out += value;
  } else if constexpr (is<T, std::vector> || is<T, std::set> || is<T, std::map>) {
    put_varint(out, value.size());
    for (const auto& element : value) put(out, element);
  } else if constexpr (is<T, std::pair>) {
    put(out, value.first);
    put(out, value.second);
  } else if constexpr (is<T, std::optional>) {
    put(out, value.has_value());
    if (value) put(out, *value);
  } else if constexpr (is<T, std::variant>) {
    put_varint(out, value.index());
    std::visit([&](const auto& held) { put(out, held); }, value);
  } else if constexpr (KeptEncoded<T>) {
    out += value.encoded();
  } else {
    // Most lengths take one byte.
    const std::size_t start = out.size();
    out.push_back(0);
    for_each_field(value, [&](const auto& field) { put(out, field); });
    const std::size_t size = out.size() - start - 1;
    out[start] = static_cast<char>(size);
    if (size < 0x80) return;
    std::string length;
    put_varint(length, size);
    out.replace(start, 1, length);
  }
}

template <class T>
void get(Reader& in, T& value) {
  if constexpr (std::is_enum_v<T>) {
    value = static_cast<T>(in.varint(std::numeric_limits<std::underlying_type_t<T>>::max()));
  } else if constexpr (std::is_same_v<T, std::int64_t>) {
    const std::uint64_t folded = in.varint();
    value = static_cast<T>((folded >> 1) ^ (0 - (folded & 1)));
  } else if constexpr (std::is_same_v<T, double>) {
    value = std::bit_cast<double>(in.varint());
  } else if constexpr (std::is_same_v<T, Uint128>) {
    value = in.varint<T>();
  } else if constexpr (std::is_integral_v<T>) {
    static_assert(std::is_unsigned_v<T>, "the only signed number in records is std::int64_t");
    value = static_cast<T>(in.varint(std::numeric_limits<T>::max()));
  } else if constexpr (is<T, std::chrono::duration>) {
    value = T(in.varint(T::max().count()));
  } else if constexpr (std::is_same_v<T, std::string>) {
    value = in.take(in.varint());
  } else if constexpr (is<T, std::vector>) {
    value.clear();
    auto count = in.varint(in.rest().size());
    value.reserve(std::min<std::uint64_t>(count, 1024));
    for (; count > 0; --count) get(in, value.emplace_back());
  } else if constexpr (is<T, std::set>) {
    std::vector<typename T::key_type> keys;
    get(in, keys);
    value = T(keys.begin(), keys.end());
  } else if constexpr (is<T, std::map>) {
    value.clear();
    for (auto count = in.varint(in.rest().size()); count > 0; --count) {
      typename T::key_type key{};
      get(in, key);
      get(in, value[key]);
    }
  } else if constexpr (is<T, std::pair>) {
    get(in, value.first);
    get(in, value.second);
  } else if constexpr (is<T, std::optional>) {
    value.reset();
    if (in.varint(1) == 1) get(in, value.emplace());
  } else if constexpr (is<T, std::variant>) {
    const auto index = in.varint(std::variant_size_v<T> - 1);
    [&]<std::size_t... I>(std::index_sequence<I...>) {
      ((index == I ? get(in, value.template emplace<I>()) : void()), ...);
    }(std::make_index_sequence<std::variant_size_v<T>>());
  } else if constexpr (KeptEncoded<T>) {
    value.decode(in);
  } else {
    Reader fields(in.take(in.varint()));
    for_each_field(value, [&](auto& field) {
      if (!fields.done()) get(fields, field);
    });
  }
}

template <class T>
std::string encode(const T& value) {
  std::string out;
  put(out, value);
  return out;
}

/// Throws Corrupt unless `bytes` is exactly one T.
template <class T>
T decode(std::string_view bytes) {
  Reader in(bytes);
  T value{};
  get(in, value);
  if (!in.done()) fail(Errc::corrupt, "a record has bytes after its end");
  return value;
}

}  // namespace cairn::serial
