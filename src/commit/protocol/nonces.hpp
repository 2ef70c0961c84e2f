// The nonces in packs' names, which tell apart all who ever write segments for one transaction.
//
// A coordinator reserves them a block at a time, by a count in the version's record, and the ReplyGate lets
// none out before that is durable. Each build of the index has a block to itself. All the ranks that one
// coordinator admits share one nonce, since it admits one process for each rank.
#pragma once

#include <cstdint>

namespace cairn::commit {

constexpr std::uint32_t nonces_per_block = 1U << 14;
/// Blocks count from 1, so no writer is given a nonce of 0.
constexpr std::uint32_t last_nonce_block = UINT32_MAX / nonces_per_block;

}  // namespace cairn::commit
