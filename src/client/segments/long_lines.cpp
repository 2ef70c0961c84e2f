#include "client/segments/long_lines.hpp"

#include <algorithm>

namespace cairn::client {
namespace {

/// Dearer reads are left to races, which first make sure that the reader's own link has room.
constexpr double highest_price = 6;
/// What a map's age and the noise in a node's estimate explain.
constexpr Millis slack = 200ms;
/// A line may be this many times the usual one, and more for each further shard of the price.
constexpr double fair_factor = 1.1;
constexpr double factor_per_shard = 0.3;
/// Only this share of a line's reads is cheap, so those must go more often.
constexpr double cheap_share = 2.0 / 3;

double fraction(std::uint64_t seed) { return static_cast<double>(mix(seed) % 1024) / 1024; }

}  // namespace

std::vector<std::size_t> long_lines(std::span<const commit::ReadWait> waits, double price,
                                    std::uint64_t seed) {
  if (price > highest_price || std::ranges::none_of(waits, &commit::ReadWait::lasts)) return {};
  std::vector sorted(waits.begin(), waits.end());
  std::ranges::sort(sorted, {}, &commit::ReadWait::time);
  const auto fair =
      (sorted[(sorted.size() - 1) / 2].time + slack) * fair_factor * (1 + factor_per_shard * (price - 1));
  std::vector<std::size_t> places;
  for (std::size_t place = 0; place < waits.size(); ++place) {
    if (waits[place].lasts && waits[place].time * (1 - cheap_share * fraction(seed)) > fair)
      places.push_back(place);
  }
  // Where parity cannot spare them all, those that are about as slow must share the rest.
  std::ranges::sort(places, std::greater(), [&](std::size_t place) {
    return waits[place].time * (1 + 2 * fraction(mix(seed) + place));
  });
  return places;
}

}  // namespace cairn::client
