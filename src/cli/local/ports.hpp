#pragma once

#include <cstdint>

namespace cairn::cli::local {

/// The first of `count` free loopback ports in a row. They lie below the range that the kernel gives to
/// outgoing connections, so none is taken while its node is down. One user's clusters get their ports in
/// turn, so they collide neither when they start together nor when one of them is stopped.
std::uint16_t claim_ports(std::uint32_t count);

}  // namespace cairn::cli::local
