// Connections within a host, beside its other users and a process's own children.
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/file.hpp"
#include "net/tcp.hpp"
#include "unit/net/support.hpp"

namespace cairn::net::test {
namespace {

class OnHost : public testing::Test {
 protected:
  ~OnHost() override { stop(); }

  void serve() {
    accept_on_host(address, loops, 10 * long_wait, [this] {
      return [this](const auto&, std::unique_ptr<Stream> stream) {
        streams.push_back(std::move(stream));
        accepted.put({});
      };
    });
  }
  void stop() {
    loops.next()->post([this] { streams.clear(); });
    loops.stop();
  }
  /// `call` is bind or connect. Empty if it fails.
  Descriptor open(const auto& call) const {
    sockaddr_un name{.sun_family = AF_UNIX};
    address.host.copy(name.sun_path + 1, sizeof name.sun_path - 1, 1);
    Descriptor opened(::socket(AF_UNIX, SOCK_STREAM, 0));
    const auto size = offsetof(sockaddr_un, sun_path) + address.host.size();
    return call(opened.get(), reinterpret_cast<const sockaddr*>(&name), size) == 0 ? std::move(opened)
                                                                                   : Descriptor();
  }
  /// False unless this process may change a thread's user.
  static bool as_another_user(const std::function<void()>& work) {
    return std::async(std::launch::async,
                      [&] {
                        if (::syscall(SYS_setresuid, -1, ::geteuid() + 1, -1) != 0) return false;
                        work();
                        return true;
                      })
        .get();
  }
  static bool ends(const Descriptor& socket) {
    return eventually([&] {
      char byte = 0;
      return ::recv(socket.get(), &byte, 1, MSG_DONTWAIT) == 0;
    });
  }

  const Address address = on_this_host(random_token(8));
  Mailbox<Done> accepted;
  std::vector<std::unique_ptr<Stream>> streams;
  Loops loops{1};
};

TEST_F(OnHost, AnotherUserIsNotAccepted) {
  serve();
  Descriptor stranger;
  if (!as_another_user([&] { stranger = open(::connect); })) GTEST_SKIP() << "it takes root";
  EXPECT_TRUE(ends(stranger));
  EXPECT_EQ(accepted.size(), 0U);
}

TEST_F(OnHost, AnotherUserWhoHasTheNameIsNotWaitedFor) {
  const Descriptor stranger = open(::bind);
  if (!as_another_user([&] { ::listen(stranger.get(), 1); })) GTEST_SKIP() << "it takes root";
  Network network(secret, 1, Tls::off);
  expect_failure(ask(*network.connect(address, {}), {}), Errc::unavailable, "Permission denied");
}

TEST_F(OnHost, AForkedChildKeepsNeitherTheNameNorAConnection) {
  serve();
  const Descriptor connection = open(::connect);
  accepted.take();
  const pid_t child = ::fork();
  if (child == 0) {
    ::sleep(3 * long_wait / 1s);
    ::_exit(0);
  }
  ASSERT_GT(child, 0);
  stop();
  EXPECT_TRUE(ends(connection));
  EXPECT_TRUE(eventually([&] { return static_cast<bool>(open(::bind)); }));
  ::kill(child, SIGKILL);
  ::waitpid(child, nullptr, 0);
}

}  // namespace
}  // namespace cairn::net::test
