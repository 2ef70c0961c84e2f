// A set of rank numbers, 64 to a word, so that a large job's is cheap to copy, join and send.
#pragma once

#include <bit>
#include <cstdint>
#include <map>

namespace cairn::commit {

struct RankBits {
  std::map<std::uint32_t, std::uint64_t> words;

  bool empty() const { return words.empty(); }
  /// Returns whether it is new.
  bool insert(std::uint32_t rank) {
    std::uint64_t& word = words[rank / 64];
    const bool fresh = (word >> rank % 64 & 1) == 0;
    word |= std::uint64_t{1} << rank % 64;
    return fresh;
  }
  void insert(const RankBits& other) {
    for (const auto& [place, word] : other.words) words[place] |= word;
  }
  RankBits without(const RankBits& other) const {
    RankBits rest;
    for (const auto& [place, word] : words) {
      const auto theirs = other.words.find(place);
      const std::uint64_t left = theirs == other.words.end() ? word : word & ~theirs->second;
      if (left != 0) rest.words[place] = left;
    }
    return rest;
  }
  /// In rising order.
  void for_each(const auto& visit) const {
    for (const auto& [place, word] : words) {
      for (std::uint64_t rest = word; rest != 0; rest &= rest - 1) visit(place * 64 + std::countr_zero(rest));
    }
  }
};

}  // namespace cairn::commit
