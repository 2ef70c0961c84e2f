#pragma once

#include <cstdint>
#include <string>

namespace cairn {

using Uint128 = __uint128_t;

/// A buffer node's position in the configuration.
using NodeId = std::uint32_t;
/// Random for each start of a node's process.
using BootId = std::uint64_t;
/// Rises with each coordinator, also across recoveries.
using Term = std::uint64_t;
/// Rises with each `cairn recover` that makes a new catalog. The first is 1.
using Incarnation = std::uint32_t;

/// Names one attempt at one version, for ever: the incarnation in the top 16 bits, then random bits.
enum class TxnId : std::uint64_t { none = 0 };

constexpr std::uint64_t number_of(TxnId txn) { return static_cast<std::uint64_t>(txn); }
constexpr Incarnation incarnation_of(TxnId txn) { return static_cast<Incarnation>(number_of(txn) >> 48); }
constexpr TxnId make_txn(Incarnation incarnation, std::uint64_t random) {
  return TxnId{(std::uint64_t{incarnation} << 48) | (random >> 16)};
}

/// Spreads a value's bits evenly. Stored placements depend on it, so it can never change.
constexpr std::uint64_t mix(std::uint64_t value) {
  value = (value ^ (value >> 31)) * 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 29)) * 0xd6e8feb86659fd93;
  return value ^ (value >> 32);
}

/// From the system's secure generator.
std::uint64_t random_u64();
Uint128 random_u128();
/// Twice `bytes` hexadecimal digits, from the same.
std::string random_token(std::size_t bytes);

}  // namespace cairn
