// The network is a guest in the application's process.
#include <fcntl.h>
#include <sys/resource.h>

#include <csignal>
#include <set>

#include "net/tuning.hpp"
#include "unit/net/raw.hpp"

namespace cairn::net::test {
namespace {

using Process = NetworkTest;

std::set<int> open_descriptors(bool inheritable_only) {
  std::set<int> found;
  for (int number = 0; number < 1024; ++number) {
    const int flags = ::fcntl(number, F_GETFD);
    if (flags >= 0 && (!inheritable_only || (flags & FD_CLOEXEC) == 0)) found.insert(number);
  }
  return found;
}

bool blocked_here(int signal) {
  sigset_t mask;
  pthread_sigmask(SIG_BLOCK, nullptr, &mask);
  return sigismember(&mask, signal) == 1;
}

TEST_F(Process, NoDescriptorPassesToAChildOrOutlivesStop) {
  const auto all = open_descriptors(false);
  const auto inheritable = open_descriptors(true);
  Network both(secret, 2);
  const auto own = both.connect(loopback(both.listen(loopback(0), server_hooks())));
  ASSERT_TRUE(ask(*own, {echo}).ok());
  EXPECT_GT(open_descriptors(false).size(), all.size());
  EXPECT_EQ(open_descriptors(true), inheritable);
  both.stop();
  EXPECT_EQ(open_descriptors(false), all);
}

TEST_F(Process, OnlyTheNetworksThreadsBlockSignals) {
  Mailbox<bool> blocked;
  client.schedule(0ms, [&] { blocked.put(blocked_here(SIGUSR1) && blocked_here(SIGTERM)); });
  EXPECT_TRUE(blocked.take());
  EXPECT_FALSE(blocked_here(SIGUSR1));
}

TEST_F(Process, AServerSurvivesRunningOutOfDescriptors) {
  expect_serving();
  RawPeer raw;
  const std::string hello = encoded(Kind::handshake, 0, {0, Handshake(Role::client, own, anywhere).hello()});
  rlimit usual{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &usual), 0);
  const rlimit none{3, usual.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &none), 0);
  raw.connect(address);
  raw.write(hello);
  const bool answered = raw.readable_within(3 * tuning::tick);
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &usual), 0);

  EXPECT_FALSE(answered);
  EXPECT_EQ(raw.read().kind, Kind::handshake);
  expect_serving();
}

}  // namespace
}  // namespace cairn::net::test
