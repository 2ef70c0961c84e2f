// A client's socket, with or without TLS.
#pragma once

#include <openssl/types.h>

#include <memory>

#include "archive/file_tree.hpp"
#include "base/clock.hpp"

namespace cairn::object_service {

/// Ends the connection with no further word: the client has gone, or a fault pretends that we have.
struct HangUp : std::exception {};

using TlsContext = std::shared_ptr<SSL_CTX>;
/// Throws Invalid unless the file has a private key and its chain of certificates, as PEM.
TlsContext load_certificate(const std::string& file);

/// For one thread. Every method throws HangUp if the client goes away or is silent for too long.
class Socket {
 public:
  static constexpr Millis silence_limit = 120s;

  /// The descriptor does not block. Without a context, there is no TLS.
  Socket(Descriptor descriptor, const TlsContext& tls);

  /// Returns how many bytes came, which is at least one.
  std::size_t receive(ByteSpan into, Instant deadline);
  void send(ByteView bytes);
  void send(const archive::ObjectFile& object, std::uint64_t offset, std::size_t size);
  void end_sending();

 private:
  /// Repeats a call of the kernel's or of OpenSSL's until it moves some bytes.
  template <class Call>
  std::size_t move_some(short event, Instant deadline, const Call& call);

  Descriptor descriptor_;
  std::unique_ptr<SSL, void (*)(SSL*)> tls_;
};

}  // namespace cairn::object_service
