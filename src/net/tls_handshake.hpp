#pragma once

#include "base/openssl_use.hpp"
#include "net/certificates.hpp"
#include "net/handshake.hpp"
#include "net/tls_records.hpp"

namespace cairn::net {

/// One end of OpenSSL's TLS handshake: bytes in, bytes out, and at last the secrets for the records.
class TlsHandshake {
 public:
  TlsHandshake(TlsContext context, Role role, const Identity& own);

  /// Goes as far as `input` allows, and adds its answer to `output`, on a failure too. Leaves in `input` what
  /// came after the handshake. A server with another key gives Refused, and any other fault Unavailable.
  Result<std::optional<TrafficSecrets>> advance(std::string& input, std::string& output);

  /// Every context must have this as its key log callback: OpenSSL gives out secrets in no other way.
  static void take_secret(const SSL* ssl, const char* line);

 private:
  static void free_ssl(SSL* ssl);
  static unsigned offer_ticket(SSL* ssl, const char* hint, char* name, unsigned name_room, unsigned char* key,
                               unsigned key_room);
  static unsigned take_ticket(SSL* ssl, const char* name, unsigned char* key, unsigned key_room);

  const Identity& own_;
  const TlsContext context_;
  const std::unique_ptr<SSL, OpenSslFree<free_ssl>> ssl_;
  TrafficSecrets secrets_;
};

}  // namespace cairn::net
