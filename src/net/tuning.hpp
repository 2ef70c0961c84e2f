// The network's waits and queue bounds. docs/formats/wire.md explains what each one protects.
#pragma once

#include "base/clock.hpp"
#include "base/limits.hpp"

namespace cairn::net::tuning {

/// How often a connection that is not idle sends a sign of life and checks its waits.
constexpr Millis tick = 100ms;
/// Covers looking up the name and opening the socket.
constexpr Millis connect_timeout = 2s;
/// How long one end waits for a byte that the other should send or take.
constexpr Millis patience = 5s;
/// The kernel probes a connection that has been idle this long, and gives up after as long again.
constexpr std::chrono::seconds keepalive = 15s;

/// A connection drops new notices while this many bytes of them are queued.
constexpr std::size_t queued_notice_bytes = 4 * MiB;
/// A server takes no more calls from a client for which this many bytes are queued.
constexpr std::size_t queued_reply_bytes = 32 * MiB;

}  // namespace cairn::net::tuning
