// One client's HTTP/1.1 connection, used by one thread. Bodies are streamed, never held.
#pragma once

#include <optional>
#include <stdexcept>

#include "archive/sigv4.hpp"
#include "socket.hpp"

namespace cairn::object_service {

using archive::Headers;

/// Is answered as an S3 error.
struct S3Error : std::runtime_error {
  S3Error(int status, std::string code, const std::string& message)
      : std::runtime_error(message), status(status), code(std::move(code)) {}
  int status;
  std::string code;
};

struct Request : archive::RequestHead {
  std::uint64_t body_bytes = 0;

  /// Empty if there is none.
  std::string header(const std::string& name) const;
  std::string parameter(const std::string& name) const;
};

struct Reply {
  int status = 200;
  Headers headers;
  std::string body;
};

/// Every method throws HangUp if the client goes away or is silent for too long.
class Connection {
 public:
  explicit Connection(Socket socket) : socket_(std::move(socket)) {}

  /// Reads a request's head, which must be complete within `limit`. Throws S3Error if it is malformed.
  Request read_request(Millis limit);
  void read_body(ByteSpan into);

  /// For HEAD, leaves the body out.
  void send(const Reply& reply);
  /// Sends all but the body, which is to have `body_bytes`.
  void send_head(const Reply& reply, std::uint64_t body_bytes);
  void send_body(const archive::ObjectFile& object, std::uint64_t offset, std::size_t size);

  /// Whether another request may follow the last reply.
  bool reusable() const { return keep_alive_ && unread_bytes_ == 0; }
  /// Discards input for a moment. Closing with input unread could destroy the last reply on its way.
  void linger();

 private:
  void write(std::string_view text) { socket_.send(bytes_of(text)); }

  Socket socket_;
  std::string read_ahead_;
  std::uint64_t unread_bytes_ = 0;
  bool awaits_continue_ = false;
  bool keep_alive_ = false;
  bool head_only_ = false;
};

}  // namespace cairn::object_service
