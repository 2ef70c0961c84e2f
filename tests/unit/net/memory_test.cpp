// What clients can make a server hold, apart from bodies.
#include <openssl/ssl.h>

#include "net/tls_handshake.hpp"
#include "unit/net/crowd.hpp"

namespace cairn::net::test {
namespace {

class Memory : public Crowd {
 protected:
  Address open_door() {
    ServerHooks hooks = server_hooks();
    hooks.head_budget_bytes = MiB;
    hooks.handshake_budget_bytes = 0;
    return loopback(server.listen(loopback(0), hooks));
  }

  std::string hello() const {
    std::string input, output;
    TlsHandshake(other.client_context(), Role::client, other).advance(input, output).value();
    return output;
  }

  const Address door = open_door();
  Network guest{other.secret, 1, Tls::always};
  Network second_guest{issue_credential(secret, CredentialId{78}), 1};
};

TEST_F(Memory, LargeHeadsWaitForEachOtherAndHoldUpNobodyElse) {
  const std::string head(MiB, 'x');
  const auto first = guest.connect(door), second = guest.connect(door);
  first->call({keep, head}, long_wait, [](const auto&) {});
  const Kept held = kept.take();
  auto waiting = start_call(*second, {echo, head});
  EXPECT_TRUE(ask(*second_guest.connect(door), {echo, head}).value().head == head);
  EXPECT_TRUE(ask(*guest.connect(door), {echo, "small"}).ok());
  EXPECT_EQ(waiting.result.wait_for(300ms), std::future_status::timeout);
  held.respond(Outgoing{});
  EXPECT_TRUE(waiting.result.get().value().head == head);
}

TEST_F(Memory, AnUnfinishedHeadGivesWayToOthers) {
  RawPeer slow;
  slow.join(door, other);
  slow.write(encoded(Kind::call, 1, {keep, std::string(MiB, 'x')}).substr(0, KiB));
  slow.read();
  EXPECT_TRUE(ask(*guest.connect(door), {echo, std::string(MiB, 'y')}).ok());
  slow.expect_goodbye(Errc::unavailable, "while others waited");
}

TEST_F(Memory, ManySmallHeadsFailOnlyTheConnectionThatHoldsThem) {
  const auto flood = guest.connect(door);
  const std::string head(8 * KiB, 'x');
  for (int i = 0; i < 100; ++i) flood->call({keep, head}, long_wait, [](const auto&) {});
  expect_failure(ask(*flood, {echo, head}), Errc::unavailable, "too many");
  EXPECT_LT(kept.size(), 70);
  EXPECT_TRUE(ask(*guest.connect(door), {echo, head}).ok());
}

TEST_F(Memory, UnreadRepliesAreBounded) {
  RawPeer slow;
  slow.join(door, other);
  constexpr int calls = 30;
  std::vector<Respond> responds;
  for (int call = 1; call <= calls; ++call) {
    slow.write(encoded(Kind::call, call, {keep}));
    responds.push_back(kept.take().respond);
  }
  for (const Respond& respond : responds) respond(Outgoing{keep, std::string(MiB, 'x')});
  int failures = 0;
  for (int call = 1; call <= calls; ++call) failures += slow.read_past_pulses().kind == Kind::failure;
  EXPECT_GT(failures, 0);
  EXPECT_LT(failures, calls);
}

TEST_F(Memory, HalfDoneHandshakesMakeWayForThoseThatWait) {
  const std::string bytes = hello();
  for (std::size_t i = 0; i < tuning::least_handshakes; ++i) {
    crowd.emplace_back().connect(door);
    crowd.back().write(bytes);
    ASSERT_TRUE(crowd.back().readable_within(long_wait));
  }
  EXPECT_TRUE(eventually([&] { return ask(*guest.connect(door), {echo}).ok(); }));
  // Well before the limit on a handshake's time.
  const Instant end = after(tuning::handshake_limit / 3);
  EXPECT_THROW(while (Clock::now() < end) crowd.front().read_bytes(), Unavailable);
}

TEST_F(Memory, AllOfACrowdThatConnectsAtOnceGetIn) {
  std::vector<std::shared_ptr<Channel>> channels(tuning::least_handshakes + 100);
  for (auto& one : channels) (one = guest.connect(door))->open();
  for (const auto& one : channels) EXPECT_TRUE(eventually([&] { return ask(*one, {echo}).ok(); }));
}

TEST_F(Memory, AHelloThatClaimsMoreThanItsRecordIsRefused) {
  std::string bytes = hello();
  bytes[SSL3_RT_HEADER_LENGTH + 1] = 1;
  crowd.emplace_back().connect(door);
  crowd.back().write(bytes);
  const Instant end = after(tuning::handshake_limit / 3);
  EXPECT_THROW(while (Clock::now() < end) crowd.back().read_bytes(), Unavailable);
}

}  // namespace
}  // namespace cairn::net::test
