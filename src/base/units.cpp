#include "base/units.hpp"

#include <array>
#include <cctype>
#include <charconv>
#include <limits>
#include <optional>

#include "base/floating_point.hpp"
#include "base/result.hpp"

namespace cairn {
namespace {

using Wide = unsigned __int128;

/// A decimal number, held exactly as digits / scale, and the unit after it in lower case.
struct Quantity {
  Wide digits = 0;
  Wide scale = 1;
  std::string unit;
};

void skip_spaces(std::string_view& text) {
  text.remove_prefix(std::min(text.size(), text.find_first_not_of(" \t")));
}

/// Consumes one quantity from the front of `text`.
std::optional<Quantity> take_quantity(std::string_view& text) {
  constexpr int most_digits = 22;  // The product with any unit then fits in 128 bits.
  Quantity quantity;
  int count = 0;
  bool fraction = false;
  for (skip_spaces(text); !text.empty(); text.remove_prefix(1)) {
    if (text[0] == '.' && !fraction) {
      fraction = true;
      continue;
    }
    if (text[0] < '0' || text[0] > '9') break;
    if (++count > most_digits) return std::nullopt;
    quantity.digits = quantity.digits * 10 + (text[0] - '0');
    if (fraction) quantity.scale *= 10;
  }
  if (count == 0) return std::nullopt;
  for (skip_spaces(text); !text.empty(); text.remove_prefix(1)) {
    const auto letter = static_cast<unsigned char>(text[0]);
    if (std::isalpha(letter) == 0) break;
    quantity.unit.push_back(static_cast<char>(std::tolower(letter)));
  }
  skip_spaces(text);
  return quantity;
}

std::optional<std::uint64_t> bytes_in(std::string_view unit) {
  if (unit.empty() || unit == "b" || unit == "byte" || unit == "bytes") return 1;
  const std::size_t power = std::string_view("kmgtp").find(unit[0]);
  unit.remove_prefix(1);
  const bool binary = unit.empty() || unit == "i" || unit == "ib";
  if (power == std::string_view::npos || (!binary && unit != "b")) return std::nullopt;
  std::uint64_t bytes = 1;
  for (std::size_t i = 0; i <= power; ++i) bytes *= binary ? 1024 : 1000;
  return bytes;
}

std::optional<Millis> millis_in(std::string_view unit) {
  if (unit.size() > 2 && unit.ends_with('s')) unit.remove_suffix(1);
  if (unit == "ms" || unit == "msec" || unit == "millisecond") return 1ms;
  if (unit == "s" || unit == "sec" || unit == "second") return 1s;
  if (unit == "m" || unit == "min" || unit == "minute") return 1min;
  if (unit == "h" || unit == "hr" || unit == "hour") return 1h;
  if (unit == "d" || unit == "day") return 24h;
  return std::nullopt;
}

std::uint64_t parse_bytes(std::string_view text, std::string_view optional_suffix, std::string_view wanted) {
  std::string_view rest = text;
  const auto quantity = take_quantity(rest);
  const auto unit = quantity ? bytes_in(quantity->unit) : std::nullopt;
  if (!unit || (!rest.empty() && rest != optional_suffix))
    fail(Errc::invalid, "'{}' is not {}", text, wanted);
  if (*unit == 1 && quantity->digits % quantity->scale != 0) {
    fail(Errc::invalid, "'{}' is not a whole number of bytes; add a unit, such as GiB", text);
  }
  const Wide bytes = quantity->digits * *unit / quantity->scale;
  if (bytes > std::numeric_limits<std::uint64_t>::max()) fail(Errc::invalid, "'{}' is too large", text);
  return static_cast<std::uint64_t>(bytes);
}

}  // namespace

std::uint64_t parse_size(std::string_view text) {
  return parse_bytes(text, "", "a size, such as 4096, 512KiB or 2GB");
}

std::uint64_t parse_rate(std::string_view text) {
  std::string_view unit = text.substr(0, text.find('/'));
  unit = unit.substr(0, unit.find_last_not_of(" \t") + 1);
  if (unit.ends_with('b')) {
    fail(Errc::invalid, "'{}' reads as bits; rates are in bytes, such as 100MB/s", text);
  }
  return parse_bytes(text, "/s", "a rate in bytes a second, such as 100MB/s or 1GiB/s");
}

Millis parse_duration(std::string_view text) {
  constexpr Millis longest = std::chrono::years(50);  // Safe to add to a clock that counts nanoseconds.
  Wide total = 0;
  std::string_view rest = text;
  do {
    const bool first = rest.size() == text.size();
    const auto quantity = take_quantity(rest);
    std::optional<Millis> unit;
    if (quantity) unit = first && rest.empty() && quantity->unit.empty() ? 1s : millis_in(quantity->unit);
    if (!unit) fail(Errc::invalid, "'{}' is not a duration, such as 250ms, 90s, 15min or 30d", text);
    total += (quantity->digits * unit->count() + quantity->scale - 1) / quantity->scale;
    if (total > static_cast<Wide>(longest.count())) fail(Errc::invalid, "'{}' is over 50 years", text);
  } while (!rest.empty());
  return Millis(static_cast<Millis::rep>(total));
}

Millis parse_age(std::string_view text) {
  const Millis age = parse_duration(text);
  std::string_view rest = text;
  for (Millis before = 0ms; const auto quantity = take_quantity(rest);) {
    if (quantity->unit.empty() || (quantity->unit == "m" && before != 1h))
      fail(Errc::invalid, "the unit of '{}' is not clear; write s, min, h or d, such as 30d for a month",
           text);
    before = millis_in(quantity->unit).value();
  }
  return age;
}

std::uint64_t parse_unsigned(std::string_view text, std::string_view what) {
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) {
    fail(Errc::invalid, "{} must be a whole number from 0 to {}, not '{}'", what,
         std::numeric_limits<std::uint64_t>::max(), text);
  }
  return value;
}

std::string format_size(std::uint64_t bytes) {
  if (bytes < 1024) return fmt::format("{} B", bytes);
  const FloatingPointModes plain;
  constexpr std::array units = {"KiB", "MiB", "GiB", "TiB", "PiB"};
  double value = static_cast<double>(bytes) / 1024;
  std::size_t unit = 0;
  for (; value >= 1023.95 && unit + 1 < units.size(); ++unit) value /= 1024;
  std::string number = fmt::format("{:.1f}", value);
  if (number.ends_with(".0")) number.resize(number.size() - 2);
  return fmt::format("{} {}", number, units[unit]);
}

std::string format_duration(Millis duration) {
  if (duration >= 1h && duration % 1h == 0ms) return fmt::format("{}h", duration / 1h);
  if (duration >= 2min && duration % 1min == 0ms) return fmt::format("{}m", duration / 1min);
  if (duration % 1s == 0ms) return fmt::format("{}s", duration / 1s);
  if (duration < 1s) return fmt::format("{}ms", duration.count());
  std::string number = fmt::format("{}.{:03}", duration / 1s, (duration % 1s).count());
  number.erase(number.find_last_not_of('0') + 1);
  return number + "s";
}

std::string format_age(Millis age) {
  const std::string text = format_duration(age);
  return text.ends_with('m') ? text + "in" : text;
}

std::string format_roughly(Millis duration) {
  const FloatingPointModes plain;
  if (duration < 9950ms) return fmt::format("{:.1f}s", std::chrono::duration<double>(duration).count());
  const auto seconds = std::chrono::round<std::chrono::seconds>(duration);
  if (seconds < 100s) return fmt::format("{}s", seconds.count());
  if (seconds < 1h) return fmt::format("{}m{}s", seconds / 1min, seconds % 1min / 1s);
  if (seconds < 48h) return fmt::format("{}h{}m", seconds / 1h, seconds % 1h / 1min);
  return fmt::format("{}d{}h", seconds / 24h, seconds % 24h / 1h);
}

}  // namespace cairn
