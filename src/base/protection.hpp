// How many parity shards a stripe has, and every threshold that follows from that. See journal/protection.md.
#pragma once

#include <compare>
#include <cstdint>

namespace cairn {

/// The slots of a placement group, and so the most shards of a stripe.
constexpr std::uint32_t widest_stripe = 16;

struct Protection {
  static constexpr std::uint32_t least_parity = 2;
  static constexpr std::uint32_t most_parity = 3;
  static constexpr std::uint32_t most_data_shards = widest_stripe - least_parity;
  /// A writer settles for a stripe that lacks so many shards, which repair then adds.
  static constexpr std::uint32_t left_out = 1;

  /// So many failures a whole stripe survives.
  std::uint32_t parity = least_parity;

  /// So many it must survive when its version commits.
  constexpr int margin() const { return static_cast<int>(parity - left_out); }
  /// With one data shard.
  constexpr std::uint32_t narrowest() const { return parity + 1; }
  /// So many failure domains still take the narrowest stripe while one is down.
  constexpr std::uint32_t fewest_domains() const { return narrowest() + 1; }

  /// A majority of so many catalog members outlives as many failures as a whole stripe.
  constexpr std::uint32_t catalog_seats() const { return 2 * parity + 1; }
  /// The least parity promises only one failure, which a catalog of four members survives too.
  constexpr std::uint32_t fewest_nodes() const {
    return parity == least_parity ? fewest_domains() : catalog_seats();
  }

  constexpr std::uint32_t data_shards(std::uint32_t width) const { return width - parity; }
  /// The part of a stripe's room that is not parity.
  constexpr double data_part(double width) const { return (width - parity) / width; }

  auto operator<=>(const Protection&) const = default;
};

static_assert(Protection{}.margin() >= 1, "a committed version survives any one node");
static_assert(Protection{Protection::most_parity}.fewest_domains() <= widest_stripe);

}  // namespace cairn
