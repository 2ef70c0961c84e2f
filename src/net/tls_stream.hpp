#pragma once

#include "net/certificates.hpp"
#include "net/handshake.hpp"
#include "net/loop.hpp"
#include "net/stream.hpp"

namespace cairn::net {

/// What a TLS client sends first, and a plain one never does.
constexpr std::byte first_tls_byte{0x16};

/// Wraps a stream of which nothing has been read or written. Nothing moves until TLS has shaken hands. A
/// server with another key makes a client's stream fail with Refused. The identity must outlive its use.
std::unique_ptr<Stream> encrypt(std::unique_ptr<Stream> plain, Loop& loop, const TlsContext& context,
                                Role role, const Identity& own);

}  // namespace cairn::net
