// What OpenSSL leaves to its caller.
#include <openssl/err.h>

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

}  // namespace
}  // namespace cairn::net::test
