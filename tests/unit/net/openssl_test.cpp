// What OpenSSL leaves to its caller.
#include <openssl/err.h>
#include <openssl/ssl.h>

#include "base/credential.hpp"
#include "net/tls_stream.hpp"
#include "net/tuning.hpp"
#include "unit/net/support.hpp"

namespace cairn::net::test {
namespace {

class OpenSsl : public NetworkTest {
 protected:
  OpenSsl() : NetworkTest(Tls::always) {}
};

TEST_F(OpenSsl, AnErrorLeftOnTheThreadEndsNoConnection) {
  expect_serving();
  Mailbox<Done> left;
  for (int thread = 0; thread < 2; ++thread) {
    client.schedule(0ms, [&] {
      ERR_raise(ERR_LIB_USER, ERR_R_INTERNAL_ERROR);
      left.put({});
    });
    left.take();
  }
  for (int i = 0; i < 3; ++i) EXPECT_TRUE(ask(*channel, {echo, "", {random_bytes(100 * KiB)}}).ok());
  EXPECT_EQ(broken.size(), 0U);
}

std::atomic<int> calls = 0;

// It runs after every handler of atexit, and gives the other threads time to meet what those have done.
[[gnu::destructor]] void linger() {
  if (calls > 0 && !eventually([enough = calls + 20] { return calls > enough; })) _exit(1);
}

[[noreturn]] void exit_while_connecting(const Address& address) {
  static auto* const network = new Network(secret, 2, Tls::always);
  std::thread([=] {
    for (;;) calls += static_cast<int>(ask(*network->connect(address), {1}).ok());
  }).detach();
  std::exit(eventually([] { return calls > 0; }) ? 0 : 1);
}

// As when Fortran stops, or C calls exit, with a store still open.
TEST_F(OpenSsl, AProgramMayExitWhileItsConnectionsWork) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  // The child runs this test from its start, and is to use the parent's server.
  setenv("SERVER_PORT_OF_PARENT", std::to_string(address.port).c_str(), 0);
  const Address parent = loopback(std::stoi(std::getenv("SERVER_PORT_OF_PARENT")));
  channel.reset();
  client.stop();
  if (parent.port != address.port) server.stop();
  EXPECT_EXIT(exit_while_connecting(parent), testing::ExitedWithCode(0), "");
  unsetenv("SERVER_PORT_OF_PARENT");
}

/// One end of a pipe in memory that takes any amount.
class Memory final : public Stream {
 public:
  Memory(std::string& in, std::string& out) : in_(in), out_(out) {}

  Result<std::size_t> read(ByteSpan first, ByteSpan) override {
    const std::size_t size = in_.copy(reinterpret_cast<char*>(first.data()), first.size());
    in_.erase(0, size);
    return size;
  }
  Result<std::size_t> write(std::span<const ByteView> pieces) override {
    out_ += text_of(pieces[0]);
    return pieces[0].size();
  }
  Result<std::optional<std::byte>> peek() override { return std::optional<std::byte>(); }
  void when_readable(std::function<void()>) override {}
  void when_writable(std::function<void()>) override {}
  void expect(std::size_t) override {}
  RoundTrip round_trip() override { return {}; }
  std::uint64_t delivered() override { return 0; }
  Ends ends() override { return {}; }
  void end_writing() override {}

 private:
  std::string& in_;
  std::string& out_;
};

TEST(OpenSslKeys, AreReplacedBeforeTheyWearOut) {
  static int updates = 0;
  updates = 0;
  const TlsContext receiving = server_context(secret, "localhost");
  SSL_CTX_set_msg_callback(
      receiving.get(), +[](int sent, int, int kind, const void* message, std::size_t, SSL*, void*) {
        if (sent == 0 && kind == SSL3_RT_HANDSHAKE &&
            *static_cast<const char*>(message) == SSL3_MT_KEY_UPDATE)
          ++updates;
      });
  Loops loops(1);
  std::string there, back;
  const auto client = encrypt(std::make_unique<Memory>(back, there), *loops.next(),
                              client_context(node_key(secret)), Role::client);
  const auto server = encrypt(std::make_unique<Memory>(there, back), *loops.next(), receiving, Role::server);
  std::array<std::byte, 1> got{};
  for (Stream* end : {client.get(), server.get(), client.get(), server.get()}) end->read(got, {}).value();

  for (std::size_t i = 0; i < tuning::records_per_key * 5 / 2; ++i) {
    const std::array sent{static_cast<std::byte>(i)};
    ASSERT_EQ(client->write(std::array{ByteView(sent)}).value(), 1U);
    ASSERT_EQ(server->read(got, {}).value(), 1U);
    ASSERT_EQ(got, sent);
  }
  EXPECT_EQ(updates, 2);
  loops.stop();
}

}  // namespace
}  // namespace cairn::net::test
