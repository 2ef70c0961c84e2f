#pragma once

#include <mutex>

#include "base/credential.hpp"
#include "base/dscp.hpp"
#include "base/tls.hpp"
#include "net/certificates.hpp"
#include "net/tickets.hpp"

namespace cairn::net {

/// Who a process is, when it wants TLS, and how it marks its packets. Safe on many threads.
class Identity {
 public:
  /// `secret` is a credential, or the cluster's secret, without which it cannot serve.
  explicit Identity(std::string secret, Tls setting = Tls::on, Dscp points = {})
      : secret(std::move(secret)), credential(Credential::parse(this->secret)), tls(setting), dscp(points) {}

  /// Made when first needed, since that takes longer than many a command.
  const TlsContext& client_context() const {
    std::call_once(made_, [this] { context_ = net::client_context(credential.nodes); });
    return context_;
  }

  /// The last that a node gave, if any.
  std::optional<Ticket> ticket() const {
    const std::lock_guard lock(mutex_);
    return ticket_;
  }
  void keep(Ticket ticket) const {
    const std::lock_guard lock(mutex_);
    ticket_ = std::move(ticket);
  }

  const std::string secret;
  const Credential credential;
  const Tls tls;
  const Dscp dscp;

 private:
  mutable std::once_flag made_;
  mutable TlsContext context_;
  mutable std::mutex mutex_;
  mutable std::optional<Ticket> ticket_;
};

}  // namespace cairn::net
