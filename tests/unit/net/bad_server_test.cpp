// A real client, and servers that are broken, silent or not who they should be.
#include "net/tuning.hpp"
#include "unit/net/raw.hpp"

namespace cairn::net::test {
namespace {

class BadServer : public NetworkTest {
 protected:
  BadServer() { channel = connect(raw.address()); }
  ~BadServer() override { client.stop(); }

  RawServer raw;
};

TEST_F(BadServer, AServerThatCannotProveTheSecretGetsNoCall) {
  auto call = start_call(*channel, {echo, "private"});
  RawPeer peer = raw.accept();
  peer.read();
  peer.greet(Handshake(Role::server, own, anywhere).hello());
  peer.greet(peer.read().content.head);
  expect_failure(call.result.get(), Errc::refused, "secret");
  EXPECT_EQ(peer.read().kind, Kind::goodbye);
  EXPECT_THROW(peer.read(), Unavailable);
}

TEST_F(BadServer, AnotherProtocolVersionIsRefused) {
  auto call = start_call(*channel, {echo});
  RawPeer peer = raw.accept();
  peer.greet(Handshake(Role::server, own, anywhere, 77).hello());
  expect_failure(call.result.get(), Errc::refused, "the server version 77");
  EXPECT_EQ(broken.take().code, Errc::refused);
}

TEST_F(BadServer, AnotherServiceIsUnavailable) {
  auto call = start_call(*channel, {echo});
  RawPeer peer = raw.accept();
  peer.write("HTTP/1.1 400 Bad Request\r\nConnection: close\r\n\r\n");
  expect_failure(call.result.get(), Errc::unavailable, "not in Cairn's protocol");
}

TEST_F(BadServer, AGoodbyeNeverPassesForACallsOwnFailure) {
  auto call = start_call(*channel, {echo});
  RawPeer peer = raw.accept();
  peer.shake_hands(Role::server);
  peer.write(encoded(Kind::goodbye, 0, {0, serial::encode(Status{Errc::not_found, "the reason"})}));
  expect_failure(call.result.get(), Errc::unavailable, "the reason");
}

TEST_F(BadServer, ABodyIsSentOnlyWhenAskedForAndOnlyOnce) {
  const Buffer body = random_bytes(64 * KiB);
  auto call = start_call(*channel, {echo, "", {body}, Priority::checkpoint});
  RawPeer peer = raw.accept();
  peer.shake_hands(Role::server);
  EXPECT_EQ(peer.read_up_to_body(), body.size());
  EXPECT_FALSE(peer.readable_within(200ms));
  peer.write(encoded(Kind::go, call.ticket, {}));
  EXPECT_EQ(text_of(peer.read().content.body), text_of(body));
  peer.write(encoded(Kind::go, call.ticket, {}));
  expect_failure(call.result.get(), Errc::unavailable, "a body that was not offered");
}

TEST_F(BadServer, AServerCannotConfirm) {
  auto call = start_call(*channel, {echo});
  RawPeer peer = raw.accept();
  peer.shake_hands(Role::server);
  peer.write(encoded(Kind::got, 0, {}));
  expect_failure(call.result.get(), Errc::unavailable, "a server cannot send");
}

TEST_F(BadServer, ConnectingTimesOutAndCountsAsSilence) {
  RawServer full(0);
  RawPeer filler;
  filler.connect(full.address());
  const auto stuck = connect(full.address());
  auto call = start_call(*stuck, {echo});
  EXPECT_TRUE(eventually([&] { return stuck->silence() >= 300ms; }));
  expect_failure(call.result.get(), Errc::unavailable, "no answer in 2000 ms");
  EXPECT_EQ(stuck->silence(), 0ms);
}

TEST_F(BadServer, SilenceBreaksAConnectionHoweverItIsUsed) {
  auto call = start_call(*channel, {echo});
  RawPeer patient = raw.accept();
  patient.shake_hands(Role::server);

  const auto notifier = connect(raw.address());
  notifier->notify({echo});
  RawPeer notified = raw.accept();
  notified.shake_hands(Role::server);

  const auto hasty = connect(raw.address());
  hasty->notify({echo});
  RawPeer hurried = raw.accept();
  hurried.shake_hands(Role::server);

  Millis longest{};
  for (const Instant deadline = after(long_wait); broken.size() < 3 && Clock::now() < deadline;) {
    notifier->notify({echo});
    EXPECT_EQ(ask(*hasty, {echo}, 50ms).code(), Errc::unavailable);
    longest = std::max(longest, channel->silence());
  }
  for (int i = 0; i < 3; ++i) EXPECT_THAT(broken.take().message, HasSubstr("silent for 5000 ms"));
  expect_failure(call.result.get(), Errc::unavailable, "silent");
  EXPECT_GT(longest, 1s);
}

TEST_F(BadServer, OurOwnPauseIsNotTheServersSilence) {
  Network paused(secret, 1);
  const auto own = paused.connect(raw.address());
  auto call = start_call(*own, {echo});
  RawPeer peer = raw.accept();
  peer.shake_hands(Role::server);
  const Message request = peer.read();

  Mailbox<Millis> added;
  paused.schedule(0ms, [&] {
    const Millis before = own->silence();
    std::this_thread::sleep_for(tuning::patience + 500ms);
    paused.schedule(tuning::tick, [&, before] { added.put(own->silence() - before); });
  });
  const Millis counted = added.take();
  EXPECT_GT(counted, 0ms);
  EXPECT_LT(counted, 1s);
  peer.write(encoded(Kind::reply, request.call, {echo, "in time"}));
  EXPECT_EQ(call.result.get().value().head, "in time");
}

}  // namespace
}  // namespace cairn::net::test
