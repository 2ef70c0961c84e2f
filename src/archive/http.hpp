// Blocking HTTP requests over a pool of kept connections.
#pragma once

#include <functional>
#include <mutex>

#include "archive/retrier.hpp"
#include "archive/sigv4.hpp"

namespace cairn::archive {

/// Decimal digits and nothing else.
std::optional<std::uint64_t> parse_number(std::string_view text);

struct HttpReply {
  long status = 0;
  Headers headers;
  std::string body;

  /// Empty if there is none.
  std::string header(const std::string& name) const;
};

/// What becomes of a piece of a reply's body.
enum class Piece : std::uint8_t {
  keep,    ///< Append it to HttpReply::body.
  taken,   ///< The receiver has used it.
  enough,  ///< The same, and the rest of the body is not wanted.
};
/// Is given the reply's status and headers with each piece.
using Receiver = std::function<Piece(const HttpReply&, ByteView)>;

struct HttpRequest {
  std::string method;
  std::string url;
  Headers headers;
  std::uint64_t body_bytes = 0;  ///< For PUT and POST.
  Content::Reader body;
  Receiver receiver;  ///< Without one, the whole body is kept.
};

/// Safe on many threads. It follows no redirect and raises no signal.
class HttpClient {
 public:
  /// Without `ca_file`, the system's authorities are trusted. `direct` ignores the proxy variables.
  HttpClient(std::string ca_file, bool direct);
  ~HttpClient();

  /// One try. Throws Refused if the server's certificate is not trusted, and Unavailable unless a reply
  /// came that is surely whole.
  HttpReply send(const HttpRequest& request, Retrier& effort);

 private:
  struct Connection;
  std::unique_ptr<Connection> take_connection();

  const std::string ca_file_;
  const bool direct_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Connection>> idle_;
};

}  // namespace cairn::archive
