#include "monitor/http_server.hpp"

#include <openssl/evp.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/detect_ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <list>

#include "base/result.hpp"
#include "base/threads.hpp"

namespace cairn::monitor {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::system::error_code;

constexpr std::size_t most_connections = 128;
constexpr std::size_t most_head_bytes = 8 * KiB;
constexpr Millis request_time = 10s;
constexpr Millis reply_time = 30s;
constexpr Millis accept_retry = 100ms;

std::string from_base64(std::string_view text) {
  std::string bytes(text.size(), '\0');
  const int size =
      EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                      reinterpret_cast<const unsigned char*>(text.data()), static_cast<int>(text.size()));
  bytes.resize(std::max(size, 0));
  // Padding decodes as zeros.
  bytes.erase(bytes.find_last_not_of('\0') + 1);
  return bytes;
}

std::string secret_of(std::string_view authorization) {
  const std::size_t space = authorization.find(' ');
  if (space == std::string_view::npos) return {};
  const std::string scheme(authorization.substr(0, space));
  const std::string_view value = authorization.substr(space + 1);
  if (boost::beast::iequals(scheme, "Bearer")) return std::string(value);
  if (!boost::beast::iequals(scheme, "Basic")) return {};
  const std::string pair = from_base64(value);
  const std::size_t colon = pair.find(':');
  return colon == std::string::npos ? "" : pair.substr(colon + 1);
}

http::response<http::string_body> response_of(HttpReply reply, bool head_only) {
  http::response<http::string_body> response(static_cast<http::status>(reply.status), 11,
                                             std::move(reply.body));
  response.set(http::field::content_type, reply.content_type);
  response.set(http::field::cache_control, "no-store");
  response.set("X-Content-Type-Options", "nosniff");
  response.set("Referrer-Policy", "no-referrer");
  response.set(
      "Content-Security-Policy",
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; "
      "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'");
  if (reply.status == 401)
    response.set(http::field::www_authenticate, R"(Basic realm="Cairn", charset="UTF-8")");
  if (reply.status == 405) response.set(http::field::allow, "GET, HEAD");
  response.keep_alive(false);
  response.prepare_payload();
  if (head_only) response.body().clear();
  return response;
}

/// Lets a reply that comes after the server has gone be dropped.
struct Mailbox {
  std::mutex mutex;
  asio::io_context* loop = nullptr;
};

struct Shared {
  Tls tls;
  asio::ssl::context context;
  HttpServer::Handler handler;
  std::shared_ptr<Mailbox> mailbox = std::make_shared<Mailbox>();
};

/// Its pending operations own it. One of them is the time limit, until it is closed.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(Shared& shared, tcp::socket socket) : shared_(shared), socket_(std::move(socket)) {}

  void start() {
    limit(request_time);
    boost::beast::async_detect_ssl(socket_, buffer_, [self = shared_from_this()](error_code error, bool tls) {
      if (error) return self->close();
      tls ? self->shake_hands() : self->read();
    });
  }

  void close() {
    error_code ignored;
    std::ignore = socket_.close(ignored);
    timer_.cancel();
  }

  bool closed() const { return !socket_.is_open(); }
  bool being_served() const { return being_served_; }

 private:
  void limit(Millis time) {
    timer_.expires_after(time);
    timer_.async_wait([self = shared_from_this()](error_code cancelled) {
      if (!cancelled) self->close();
    });
  }

  void shake_hands() {
    secured_.emplace(socket_, shared_.context);
    secured_->async_handshake(asio::ssl::stream_base::server, buffer_.data(),
                              [self = shared_from_this()](error_code error, std::size_t used) {
                                if (error) return self->close();
                                self->buffer_.consume(used);
                                self->read();
                              });
  }

  void read() {
    auto then = [self = shared_from_this()](error_code error, std::size_t) {
      if (error) return self->reply({.status = 400, .body = "That is no HTTP request of up to 8 KiB.\n"});
      self->serve();
    };
    secured_ ? http::async_read_header(*secured_, buffer_, parser_, std::move(then))
             : http::async_read_header(socket_, buffer_, parser_, std::move(then));
  }

  bool same_host() const {
    error_code error;
    const auto peer = socket_.remote_endpoint(error).address();
    return !error && (peer.is_loopback() || peer == socket_.local_endpoint(error).address());
  }

  void serve() {
    const auto& request = parser_.get();
    // This is no 401, so a browser is not asked to send its secret in the clear.
    if (!secured_ && needs_tls(shared_.tls, same_host()))
      return reply({.status = 403, .body = "Use https.\n"});
    if (request.method() != http::verb::get && request.method() != http::verb::head)
      return reply({.status = 405, .body = "This port is read-only.\n"});

    being_served_ = true;
    limit(reply_time);
    const std::string target(request.target());
    shared_.handler(
        {target.substr(0, target.find('?')), secret_of(std::string(request[http::field::authorization]))},
        [mailbox = shared_.mailbox, weak = weak_from_this()](HttpReply answer) {
          const std::lock_guard lock(mailbox->mutex);
          if (mailbox->loop == nullptr) return;
          asio::post(*mailbox->loop, [weak, answer = std::move(answer)]() mutable {
            if (const auto self = weak.lock()) self->reply(std::move(answer));
          });
        });
  }

  void reply(HttpReply answer) {
    if (closed()) return;
    response_ = response_of(std::move(answer), parser_.get().method() == http::verb::head);
    auto then = [self = shared_from_this()](error_code, std::size_t) { self->finish(); };
    secured_ ? http::async_write(*secured_, response_, std::move(then))
             : http::async_write(socket_, response_, std::move(then));
  }

  void finish() {
    being_served_ = false;
    if (!secured_ || closed()) return close();
    limit(1s);
    secured_->async_shutdown([self = shared_from_this()](error_code) { self->close(); });
  }

  Shared& shared_;
  tcp::socket socket_;
  std::optional<asio::ssl::stream<tcp::socket&>> secured_;
  asio::steady_timer timer_{socket_.get_executor()};
  boost::beast::flat_buffer buffer_{2 * most_head_bytes};
  http::request_parser<http::empty_body> parser_;  // Its default limit is most_head_bytes.
  http::response<http::string_body> response_;
  bool being_served_ = false;
};

asio::ssl::context share(const net::TlsContext& context) {
  SSL_CTX_up_ref(context.get());
  return asio::ssl::context(context.get());
}

}  // namespace

class HttpServer::Inner {
 public:
  Inner(const Address& address, Tls tls, const net::TlsContext& context, Handler handler)
      : shared_{tls, share(context), std::move(handler)} {
    try {
      const auto found =
          tcp::resolver(loop_).resolve(address.host, std::to_string(address.port), tcp::resolver::passive);
      acceptor_ = tcp::acceptor(loop_, found.begin()->endpoint());
    } catch (const boost::system::system_error& error) {
      fail(Errc::io, "cannot listen for HTTP on {}: {}", to_string(address), error.code().message());
    }
    port = acceptor_.local_endpoint().port();
    shared_.mailbox->loop = &loop_;
    accept();
    thread_ = start_thread([this](const std::stop_token&) { loop_.run(); });
  }

  ~Inner() {
    loop_.stop();
    const std::lock_guard lock(shared_.mailbox->mutex);
    shared_.mailbox->loop = nullptr;
  }

  std::uint16_t port = 0;

 private:
  void accept() {
    acceptor_.async_accept([this](error_code error, tcp::socket socket) {
      if (!error) return admit(std::move(socket)), accept();
      pause_.expires_after(accept_retry);
      pause_.async_wait([this](error_code) { accept(); });
    });
  }

  void admit(tcp::socket socket) {
    connections_.remove_if([](const auto& connection) { return connection->closed(); });
    if (connections_.size() >= most_connections) {
      const auto idle =
          std::ranges::find_if(connections_, [](const auto& other) { return !other->being_served(); });
      (idle == connections_.end() ? connections_.front() : *idle)->close();
    }
    connections_.emplace_back(std::make_shared<Connection>(shared_, std::move(socket)))->start();
  }

  Shared shared_;
  asio::io_context loop_{1};
  tcp::acceptor acceptor_{loop_};
  asio::steady_timer pause_{loop_};
  std::list<std::shared_ptr<Connection>> connections_;  ///< The oldest first.
  std::jthread thread_;
};

HttpServer::HttpServer(const Address& address, Tls tls, const net::TlsContext& context, Handler handler)
    : inner_(std::make_unique<Inner>(address, tls, context, std::move(handler))) {}

HttpServer::~HttpServer() = default;

std::uint16_t HttpServer::port() const { return inner_->port; }

}  // namespace cairn::monitor
