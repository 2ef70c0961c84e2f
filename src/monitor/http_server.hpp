// A small read-only HTTP server. One port takes TLS and, where that is allowed, plain text.
#pragma once

#include <functional>
#include <memory>

#include "base/config.hpp"
#include "net/certificates.hpp"

namespace cairn::monitor {

struct HttpRequest {
  std::string path;    ///< Without the query.
  std::string secret;  ///< The bearer token, or the password of Basic authentication. Empty if neither came.
};

struct HttpReply {
  unsigned status = 200;
  std::string content_type = "text/plain; charset=utf-8";
  std::string body;
};

/// It takes one GET or HEAD on each connection. Its memory is bounded, and connections that say nothing
/// cannot keep others out: when there are too many, the oldest of those is closed.
class HttpServer {
 public:
  /// Runs on the server's one thread, so it must not block. It replies once, from any thread and at any time.
  using Handler = std::function<void(HttpRequest, std::function<void(HttpReply)>)>;

  /// Listens until destroyed. Throws IoError if it cannot.
  HttpServer(const Address& address, Tls tls, const net::TlsContext& context, Handler handler);
  ~HttpServer();

  std::uint16_t port() const;

 private:
  class Inner;
  std::unique_ptr<Inner> inner_;
};

}  // namespace cairn::monitor
