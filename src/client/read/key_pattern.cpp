#include "client/read/key_pattern.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "format/entry.hpp"

namespace cairn::client {
namespace {

constexpr std::string_view decimal_digits = "0123456789";
constexpr std::size_t widest_index_stride = 64;

/// A key, cut around one of its numbers.
struct NumberedKey {
  std::string_view before, digits, after;
  std::int64_t number = 0;

  static std::optional<NumberedKey> of(std::string_view key, std::size_t field) {
    constexpr std::size_t most_digits = 18;
    std::size_t begin = 0;
    std::size_t end = 0;
    for (std::size_t passed = 0; passed <= field; ++passed) {
      begin = key.find_first_of(decimal_digits, end);
      if (begin == std::string_view::npos) return std::nullopt;
      end = std::min(key.size(), key.find_first_not_of(decimal_digits, begin));
    }
    if (end - begin > most_digits) return std::nullopt;
    NumberedKey cut{key.substr(0, begin), key.substr(begin, end - begin), key.substr(end)};
    std::from_chars(key.data() + begin, key.data() + end, cut.number);
    return cut;
  }

  std::string plus(std::int64_t step) const {
    return fmt::format("{}{:0{}}{}", before, number + step, digits.starts_with('0') ? digits.size() : 1,
                       after);
  }
};

/// Each key is the one `period` before it, with `step` added to a number.
struct Counting {
  std::size_t period = 0, field = 0;
  std::int64_t step = 0;

  bool explains(std::span<const std::string> keys) const {
    for (std::size_t i = period; i < keys.size(); ++i) {
      const auto from = NumberedKey::of(keys[i - period], field);
      const auto to = NumberedKey::of(keys[i], field);
      if (!from || !to || from->before != to->before || from->after != to->after ||
          from->number + step != to->number)
        return false;
    }
    return step != 0;
  }
};

std::optional<Counting> find_counting(std::span<const std::string> keys) {
  for (std::size_t period = 1; period <= keys.size() / 2; ++period) {
    for (std::size_t field = 0;; ++field) {
      const auto from = NumberedKey::of(keys[0], field);
      const auto to = NumberedKey::of(keys[period], field);
      if (!from || !to) break;
      if (const Counting counting{period, field, to->number - from->number}; counting.explains(keys))
        return counting;
    }
  }
  return std::nullopt;
}

std::vector<std::string> continue_in_index(std::span<const std::string> keys,
                                           const format::IndexReader& index, std::size_t count) {
  std::vector<std::string> next;
  if (!std::ranges::is_sorted(keys)) return next;
  const auto blocks =
      index.scan(format::block_key(keys[0]) + '\0', format::prefix_end(format::block_key({})));
  keys = keys.subspan(1);
  for (std::size_t passed = 1, stride = 0; next.size() < count && blocks->next(); ++passed) {
    const std::string_view key = blocks->key().substr(1);
    if (stride == 0 && (key == keys[0] || passed == widest_index_stride)) stride = passed;
    if (stride == 0 || passed % stride != 0) continue;
    if (keys.empty()) {
      next.emplace_back(key);
    } else if (key == keys[0]) {
      keys = keys.subspan(1);
    } else {
      break;
    }
  }
  return next;
}

}  // namespace

std::vector<std::string> continue_keys(std::span<const std::string> keys, const format::IndexReader& index,
                                       std::size_t count) {
  const auto counting = find_counting(keys);
  if (!counting) return continue_in_index(keys, index, count);
  const auto [period, field, step] = *counting;
  std::vector<std::string> next;
  for (std::size_t i = 0; i < count; ++i) {
    const auto from = NumberedKey::of(i < period ? keys.last(period)[i] : next[i - period], field);
    if (!from || from->number + step < 0) break;
    next.push_back(from->plus(step));
  }
  return next;
}

}  // namespace cairn::client
