// Sorts items by texts that lie elsewhere in memory. It sorts copies of eight bytes at a time, so a text is
// fetched a few times, and not for each comparison.
#pragma once

#include <algorithm>
#include <array>
#include <span>
#include <vector>

#include "format/prefix.hpp"

namespace cairn::client {

template <class Item>
struct TextDigit {
  std::uint64_t digit = 0;
  Item item;
};

/// A radix sort that passes over the bytes in which no digits differ. `spare` is as long as `items`.
template <class Item>
void sort_digits(std::span<TextDigit<Item>> items, std::span<TextDigit<Item>> spare) {
  constexpr std::size_t few = 128;
  if (items.size() < few) return void(std::ranges::sort(items, {}, &TextDigit<Item>::digit));
  std::uint64_t differing = 0;
  for (const auto& one : items) differing |= one.digit ^ items.front().digit;
  std::span from = items;
  for (int shift = 0; shift < 64; shift += 8) {
    if ((differing >> shift & 0xff) == 0) continue;
    std::array<std::size_t, 256> places{};
    for (const auto& one : from) ++places[one.digit >> shift & 0xff];
    for (std::size_t sum = 0; std::size_t& place : places) sum += std::exchange(place, sum);
    for (const auto& one : from) spare[places[one.digit >> shift & 0xff]++] = one;
    std::swap(from, spare);
  }
  if (from.data() != items.data()) std::ranges::copy(from, items.begin());
}

/// The eight bytes from `depth` on, with zeros after the end, as a number that compares as they do.
inline std::uint64_t digit_at(std::string_view text, std::size_t depth) {
  std::array<char, 8> bytes{};
  text.copy(bytes.data(), bytes.size(), depth);
  return __builtin_bswap64(std::bit_cast<std::uint64_t>(bytes));
}

template <class Item, class TextOf>
void sort_by_text(std::span<Item> items, const TextOf& text_of) {
  using Digits = std::span<TextDigit<Item>>;
  if (items.size() < 2) return;
  std::vector<TextDigit<Item>> all(items.size());
  std::vector<TextDigit<Item>> spare(items.size());
  for (std::size_t i = 0; i < items.size(); ++i) all[i].item = items[i];
  // The texts of each share so many of their first bytes.
  std::vector<std::pair<Digits, std::size_t>> unsorted{{all, 0}};
  while (!unsorted.empty()) {
    const Digits part = unsorted.back().first;
    std::size_t depth = unsorted.back().second;
    unsorted.pop_back();
    std::string_view shared = text_of(part.front().item).substr(depth);
    for (auto one = part.begin(); one != part.end() && !shared.empty(); ++one)
      shared = shared.substr(0, format::shared_prefix(shared, text_of(one->item).substr(depth)));
    depth += shared.size();
    for (auto& one : part) one.digit = digit_at(text_of(one.item), depth);
    sort_digits(part, Digits(spare).first(part.size()));
    depth += sizeof(std::uint64_t);
    const auto length = [&](const auto& one) { return text_of(one.item).size(); };
    for (auto first = part.begin(), last = first; first != part.end(); first = last) {
      last = std::find_if(first, part.end(), [&](const auto& one) { return one.digit != first->digit; });
      if (last - first < 2) continue;
      // Those that end within the digit are prefixes of the others.
      const auto longer = std::partition(first, last, [&](const auto& one) { return length(one) <= depth; });
      std::ranges::sort(first, longer, {}, length);
      if (last - longer > 1) unsorted.emplace_back(Digits(longer, last), depth);
    }
  }
  for (std::size_t i = 0; i < items.size(); ++i) items[i] = all[i].item;
}

}  // namespace cairn::client
