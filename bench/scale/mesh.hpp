// Keys like an adaptive mesh's, such as level3/box000001234/pressure, and the ranks that own them.
#pragma once

#include <fmt/compile.h>

#include <array>
#include <numeric>

#include "base/ids.hpp"
#include "commands.hpp"

namespace cairn::scale {

class Mesh {
 public:
  explicit Mesh(const MeshOptions& options) : options_(options) {}

  static std::string key(std::uint64_t number) {
    constexpr std::array fields = {"density", "energy", "momentum_x", "momentum_y", "momentum_z"};
    // Each level has about eight times the boxes of the one before, and not every place has a box.
    const std::uint64_t box = number / fields.size();
    return fmt::format(FMT_COMPILE("level{}/box{:010}/{}"), std::bit_width(box) / 3, box * 3 + mix(box) % 3,
                       fields[number % fields.size()]);
  }

  /// Visits the numbers of a rank's keys. Scattered, each round of `ranks` keys is dealt out in a new order.
  template <class Visit>
  void each_of(std::uint32_t rank, const Visit& visit) const {
    const std::uint64_t ranks = options_.ranks;
    const std::uint64_t rounds = (options_.keys + ranks - 1) / ranks;
    for (std::uint64_t round = 0; round < rounds; ++round) {
      const std::uint64_t number =
          options_.scatter ? round * ranks + shuffled(rank, round) : rank * rounds + round;
      if (number < options_.keys) visit(number);
    }
  }

 private:
  /// A permutation of the ranks for each seed: one of the next power of two, repeated until it lands inside.
  std::uint64_t shuffled(std::uint64_t rank, std::uint64_t seed) const {
    const std::uint64_t mask = std::bit_ceil(options_.ranks) - 1;
    const int shift = std::bit_width(mask) / 2 + 1;
    do {
      for (std::uint64_t step = 0; step < 3; ++step) {
        const std::uint64_t salt = mix(seed * 3 + step + 1);
        rank = (rank * (salt | 1) + (salt >> 32)) & mask;
        rank ^= rank >> shift;
      }
    } while (rank >= options_.ranks);
    return rank;
  }

  MeshOptions options_;
};

}  // namespace cairn::scale
