// Certificates made from derived keys. They are valid whatever the clocks say, so none is ever renewed.
#pragma once

#include "base/keys.hpp"

namespace cairn::net {

/// PEM text.
struct Pem {
  std::string authority;
  std::string certificate;
};

/// What a node shows. Cairn's clients know its key; other programs can trust the authority.
Pem node_certificate(const std::string& cluster_secret, const std::string& host);

using TlsContext = std::shared_ptr<SSL_CTX>;

/// TLS 1.3 with that certificate.
TlsContext server_context(const std::string& cluster_secret, const std::string& host);
/// TLS 1.3 with any server that has the private half of `nodes`, and no other.
TlsContext client_context(const SigningKey& nodes);

}  // namespace cairn::net
