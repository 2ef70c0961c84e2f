#pragma once

#include <mutex>

#include "base/credential.hpp"
#include "base/tls.hpp"
#include "net/certificates.hpp"

namespace cairn::net {

/// Who a process is, and when it wants TLS. Safe on many threads.
class Identity {
 public:
  /// `secret` is a credential, or the cluster's secret, without which it cannot serve.
  explicit Identity(std::string secret, Tls setting = Tls::on)
      : secret(std::move(secret)), credential(Credential::parse(this->secret)), tls(setting) {}

  /// Made when first needed, since that takes longer than many a command.
  const TlsContext& client_context() const {
    std::call_once(made_, [this] { context_ = net::client_context(credential.nodes); });
    return context_;
  }

  const std::string secret;
  const Credential credential;
  const Tls tls;

 private:
  mutable std::once_flag made_;
  mutable TlsContext context_;
};

}  // namespace cairn::net
