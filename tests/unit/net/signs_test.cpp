// What a connection knows of a silent peer.
#include "unit/net/raw.hpp"

namespace cairn::net::test {
namespace {

constexpr Millis lag = 900ms;

void say_lag(RawPeer& peer) { peer.write(encoded({.kind = Kind::pulse, .lag = lag})); }

/// The peer's process reads nothing from now on, and then its host goes too.
void expect_deaf_only_without_its_kernel(RawPeer& peer, const std::function<Signs()>& signs) {
  say_lag(peer);
  ASSERT_TRUE(eventually([&] { return signs().lag == lag; }));
  for (const Instant end = after(1500ms); Clock::now() < end; std::this_thread::sleep_for(10ms))
    ASSERT_FALSE(signs().deaf);
  peer.drop_all_packets();
  EXPECT_TRUE(eventually([&] { return signs().deaf; }));
  EXPECT_EQ(signs().lag, lag);
}

class PeersSigns : public NetworkTest {
 protected:
  ~PeersSigns() override { client.stop(); }
};

TEST_F(PeersSigns, OfAServer) {
  RawServer raw;
  const auto own = client.connect(raw.address(), {.waits_forever = true});
  own->open();
  RawPeer peer = raw.accept();
  peer.shake_hands(Role::server);
  expect_deaf_only_without_its_kernel(peer, [&] { return own->signs(1s); });
}

TEST_F(PeersSigns, OfAClient) {
  RawPeer peer;
  peer.join(address);
  peer.write(encoded(Kind::notice, 0, {keep}));
  expect_deaf_only_without_its_kernel(peer, [from = kept.take().peer] { return from->signs(1s); });
}

TEST_F(PeersSigns, ABusyServerKeepsItsConnectionThroughASilenceThatEndsAnothers) {
  RawServer raw;
  const auto to_busy = connect(raw.address());
  auto awaited = start_call(*to_busy, {echo});
  RawPeer busy = raw.accept();
  busy.shake_hands(Role::server);
  busy.write(encoded({.kind = Kind::pulse, .lag = 1h}));
  ASSERT_TRUE(eventually([&] { return to_busy->signs(0ms).lag > 3s; }));

  const auto to_stopped = connect(raw.address());
  auto given_up = start_call(*to_stopped, {echo});
  RawPeer stopped = raw.accept();
  stopped.shake_hands(Role::server);
  expect_failure(given_up.result.get(), Errc::unavailable, "silent");
  busy.write(encoded(Kind::reply, busy.read_past_pulses().call, {echo, "late"}));
  EXPECT_EQ(awaited.result.get().value().head, "late");
}

}  // namespace
}  // namespace cairn::net::test
