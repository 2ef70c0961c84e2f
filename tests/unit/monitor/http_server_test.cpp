#include "monitor/http_server.hpp"

#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include <future>
#include <list>

#include "base/file.hpp"

namespace cairn::monitor {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

const std::string plain_get = "GET /a?b HTTP/1.1\r\nAuthorization: bearer token\r\n\r\n";

class Http : public testing::Test {
 protected:
  void start(Tls tls, HttpServer::Handler handler = echo) {
    server.emplace(Address{"127.0.0.1", 0}, tls, net::server_context(std::string(64, 'a'), "127.0.0.1"),
                   std::move(handler));
  }

  static void echo(const HttpRequest& request, const std::function<void(HttpReply)>& reply) {
    reply({.body = request.path + " " + request.secret});
  }

  Descriptor connect() const {
    Descriptor client(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const sockaddr_in address{AF_INET, htons(server->port()), {htonl(INADDR_LOOPBACK)}};
    EXPECT_EQ(::connect(client.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
    return client;
  }

  static std::string read_all(const std::function<long(char*, int)>& read_some) {
    std::string all;
    char bytes[4096];
    for (long got = 0; (got = read_some(bytes, sizeof bytes)) > 0;) all.append(bytes, got);
    return all;
  }

  static std::string exchange(const Descriptor& client, const std::string& request) {
    send(client.get(), request.data(), request.size(), MSG_NOSIGNAL);
    return read_all([&](char* into, int most) { return read(client.get(), into, most); });
  }
  std::string ask(const std::string& request) const { return exchange(connect(), request); }

  std::string ask_with_tls(const std::string& request) const {
    const Descriptor client = connect();
    const net::TlsContext context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
    const std::shared_ptr<SSL> tls(SSL_new(context.get()), SSL_free);
    SSL_set_fd(tls.get(), client.get());
    EXPECT_EQ(SSL_connect(tls.get()), 1);
    SSL_write(tls.get(), request.data(), static_cast<int>(request.size()));
    return read_all([&](char* into, int most) { return SSL_read(tls.get(), into, most); });
  }

  std::optional<HttpServer> server;
};

TEST_F(Http, TakesASecretAsATokenOrAPassword) {
  start(Tls::on);
  EXPECT_THAT(ask(plain_get), EndsWith("\r\n\r\n/a token"));
  EXPECT_THAT(ask_with_tls(plain_get), EndsWith("\r\n\r\n/a token"));
  EXPECT_THAT(ask("GET / HTTP/1.1\r\nAuthorization: Basic bWU6YTpiYw==\r\n\r\n"), EndsWith("/ a:bc"));
  EXPECT_THAT(ask("GET / HTTP/1.1\r\nAuthorization: Basic =!\r\n\r\n"), EndsWith("\r\n/ "));
  EXPECT_THAT(ask("HEAD / HTTP/1.1\r\n\r\n"), EndsWith("\r\n\r\n"));
}

TEST_F(Http, PlainTextWhereTlsIsNeededIsNotAskedForASecret) {
  start(Tls::always);
  EXPECT_THAT(ask(plain_get), testing::AllOf(StartsWith("HTTP/1.1 403"), Not(HasSubstr("Authenticate"))));
  EXPECT_THAT(ask_with_tls(plain_get), StartsWith("HTTP/1.1 200"));
}

TEST_F(Http, RefusesWhatIsNotASmallGet) {
  start(Tls::on);
  EXPECT_THAT(ask("DELETE / HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 405"));
  EXPECT_THAT(ask("nonsense\r\n\r\n"), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(ask("GET /" + std::string(9000, 'a') + " HTTP/1.1\r\n\r\n"), Not(HasSubstr("aaa")));
}

TEST_F(Http, SilentConnectionsNeitherKeepOthersOutNorCutThemOff) {
  std::promise<std::function<void(HttpReply)>> held;
  start(Tls::on, [&](const HttpRequest& request, const std::function<void(HttpReply)>& reply) {
    request.path == "/slow" ? held.set_value(reply) : echo(request, reply);
  });
  auto slow = std::async(std::launch::async, [&] { return ask("GET /slow HTTP/1.1\r\n\r\n"); });
  const auto reply = held.get_future().get();
  std::list<Descriptor> silent;
  while (silent.size() < 300) silent.push_back(connect());
  EXPECT_THAT(ask(plain_get), StartsWith("HTTP/1.1 200"));
  EXPECT_EQ(exchange(silent.front(), plain_get), "");
  reply({.body = "late"});
  EXPECT_THAT(slow.get(), EndsWith("late"));
  server.reset();
  reply({.body = "after the server has gone"});
}

}  // namespace
}  // namespace cairn::monitor
