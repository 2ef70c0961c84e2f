// A set of rank numbers, 64 to a word, so that a large job's is cheap to copy, join and send.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

namespace cairn::commit {

struct RankBits {
  using Word = std::pair<std::uint32_t, std::uint64_t>;
  std::vector<Word> words;  ///< By their places, in rising order.

  std::uint64_t& word_at(std::uint32_t place) {
    const auto found = std::ranges::lower_bound(words, place, {}, &Word::first);
    return (found != words.end() && found->first == place ? found : words.insert(found, {place, 0}))->second;
  }
  bool empty() const { return words.empty(); }
  std::size_t size() const {
    std::size_t count = 0;
    for (const auto& [place, word] : words) count += std::popcount(word);
    return count;
  }
  /// Returns whether it is new.
  bool insert(std::uint32_t rank) {
    std::uint64_t& word = word_at(rank / 64);
    const bool fresh = (word >> rank % 64 & 1) == 0;
    word |= std::uint64_t{1} << rank % 64;
    return fresh;
  }
  void insert(const RankBits& other) {
    for (const auto& [place, word] : other.words) word_at(place) |= word;
  }
  /// In rising order.
  void for_each(const auto& visit) const {
    for (const auto& [place, word] : words) {
      for (std::uint64_t rest = word; rest != 0; rest &= rest - 1) visit(place * 64 + std::countr_zero(rest));
    }
  }
};

}  // namespace cairn::commit
