// A real server, and clients that are broken, paused or of another version.
#include "net/tuning.hpp"
#include "unit/net/raw.hpp"

namespace cairn::net::test {
namespace {

using BadClient = NetworkTest;

std::string with_bit_flipped(std::string bytes, std::size_t offset) {
  bytes[offset] ^= 1;
  return bytes;
}

TEST_F(BadClient, AMalformedMessageClosesOnlyItsConnectionAndSaysWhy) {
  const std::string good = encoded(Kind::call, 1, {keep, "head"});
  const std::vector<std::pair<std::string, std::string>> cases = {
      {std::string(MiB, 'x'), "not in Cairn's protocol"},
      {with_bit_flipped(good, 9), "header failed its checksum"},
      {with_bit_flipped(good, 33), "head failed its checksum"},
      {encoded({.kind = std::bit_cast<Kind>(std::byte{99})}), "unknown kind"},
      {encoded({.kind = Kind::call, .head_bytes = limits::message_head_bytes + 1}), "head of 16777217 bytes"},
      {encoded({.kind = Kind::call, .body_bytes = UINT32_MAX}), "body of 4294967295 bytes"},
      {encoded({.kind = Kind::pulse, .body_bytes = 1}), "cannot have a body"},
      {encoded({.kind = Kind::call, .body_bytes = 1, .priority = std::bit_cast<Priority>(std::byte{4})}),
       "unknown class"},
      {encoded({.kind = Kind::call, .priority = Priority::checkpoint}), "can be paced"},
      {encoded({.kind = Kind::notice, .body_bytes = 1, .priority = Priority::checkpoint}), "can be paced"},
      {encoded(Kind::reply, 1, {}), "a client cannot send"},
      {encoded(Kind::go, 0, {}), "a client cannot send"},
      {encoded(Kind::got, 0, {}), "confirmed a reply that was not sent"},
  };
  expect_serving();
  for (const auto& [bytes, words] : cases) {
    RawPeer raw;
    raw.join(address);
    raw.write(bytes + good);
    raw.expect_goodbye(Errc::invalid, words);
    closed.take();
  }
  expect_serving();
  EXPECT_EQ(kept.size() + broken.size(), 0U);
}

TEST_F(BadClient, NothingButASmallHandshakeIsTakenFromAStranger) {
  RawPeer early, large, newer;
  early.connect(address);
  early.write(encoded(Kind::call, 1, {keep}));
  early.expect_goodbye(Errc::invalid, "before the handshake");
  large.connect(address);
  large.write(encoded({.kind = Kind::handshake, .head_bytes = stranger_head_bytes + 1}));
  large.expect_goodbye(Errc::invalid, "over the limit of 512");
  newer.connect(address);
  newer.greet(Handshake(Role::client, own, anywhere, 77).hello());
  newer.expect_goodbye(Errc::refused, "client speaks protocol version 77");
  // 0.2.0 draws the names of its segments at random, and keeps its catalog elsewhere.
  RawPeer older;
  older.connect(address);
  older.greet(Handshake(Role::client, own, anywhere, 2).hello());
  older.expect_goodbye(Errc::refused, "client speaks protocol version 2");
  EXPECT_EQ(kept.size() + closed.size(), 0U);
}

TEST_F(BadClient, PausedClientsAreClosedAndTheirRoomGoesToOthers) {
  RawPeer stranger, sender, reader, idle;
  stranger.connect(address);
  idle.join(address);

  reader.join(address);
  reader.write(encoded(Kind::call, 1, {keep}) + encoded(Kind::call, 2, {keep}));
  auto token = std::make_shared<int>();
  for (int i = 0; i < 2; ++i)
    kept.take().respond(Outgoing{keep, "", {random_bytes(limits::message_body_bytes).holding(token)}});

  sender.join(address);
  sender.write(encoded(Kind::call, 1, {keep, "", {random_bytes(budget_bytes)}}).substr(0, 10 * KiB));
  ASSERT_EQ(sender.read().kind, Kind::pulse);
  EXPECT_TRUE(ask(*channel, {echo, "", {random_bytes(budget_bytes)}}).ok());

  sender.expect_goodbye(Errc::unavailable, "left a message unfinished");
  stranger.expect_goodbye(Errc::unavailable, "left the handshake unfinished");
  EXPECT_NE(closed.take(), closed.take());
  EXPECT_TRUE(eventually([&] { return token.use_count() == 1; }));

  EXPECT_FALSE(idle.readable_within(0ms));
  idle.write(encoded(Kind::call, 1, {keep, "an idle client is left alone"}));
  EXPECT_EQ(kept.take().message.head, "an idle client is left alone");
}

TEST_F(BadClient, AHandshakeMayBeginLate) {
  RawPeer late;
  late.connect(address);
  ASSERT_FALSE(late.readable_within(tuning::patience + 1s));
  Handshake handshake(Role::client, own, Binding::to(late.ends(), Role::client));
  late.greet(handshake.hello());
  const std::string proof = handshake.receive(late.read().content.head).value();
  late.greet(proof);
  ASSERT_EQ(late.read().kind, Kind::handshake);
  late.write(encoded(Kind::call, 1, {echo, "admitted"}));
  EXPECT_EQ(late.read_past_pulses().content.head, "admitted");
}

TEST_F(BadClient, ATrickleDoesNotProlongAHandshake) {
  RawPeer stranger;
  stranger.connect(address);
  stranger.write(encoded({.kind = Kind::handshake, .head_bytes = stranger_head_bytes}));
  for (std::size_t sent = 1; sent < stranger_head_bytes && !stranger.readable_within(1s); ++sent)
    stranger.write("x");
  stranger.expect_goodbye(Errc::unavailable, "left the handshake unfinished for 30000 ms");
}

TEST_F(BadClient, ASlowSenderIsNotAPausedOne) {
  RawPeer slow;
  slow.join(address);
  constexpr int pieces = 64;
  const std::string bytes = encoded(Kind::notice, 0, {keep, "slow", {random_bytes(pieces * KiB)}});
  for (std::size_t sent = 0; sent < bytes.size(); sent += KiB) {
    slow.write(bytes.substr(sent, KiB));
    std::this_thread::sleep_for((tuning::patience + 1s) / pieces);
  }
  EXPECT_EQ(kept.take().message.head, "slow");
}

TEST_F(BadClient, NoticesToASlowPeerAreBounded) {
  RawPeer raw;
  raw.join(address);
  raw.write(encoded(Kind::call, 1, {keep}));
  const Kept got = kept.take();
  const Buffer body = random_bytes(MiB);
  const auto token = std::make_shared<int>();
  for (int i = 0; i < 200; ++i) got.peer->notify({keep, "", {body.holding(token)}});
  EXPECT_TRUE(eventually([&] { return token.use_count() <= 1 + long{tuning::queued_notice_bytes / MiB}; }));

  got.respond(Outgoing{keep});
  int delivered = 0;
  for (Kind kind{}; kind != Kind::reply; kind = raw.read().kind) delivered += kind == Kind::notice ? 1 : 0;
  EXPECT_GT(delivered, 0);
  EXPECT_LT(delivered, 100);
}

TEST_F(BadClient, CallsWaitWhileManyRepliesAreUnread) {
  RawPeer raw;
  raw.join(address);
  constexpr int replies = 10;  // Well over the bound plus the tens of MiB that the kernel may buffer.
  const Buffer body = random_bytes(limits::message_body_bytes);
  for (int i = 1; i <= replies; ++i) raw.write(encoded(Kind::call, i, {keep}));
  std::vector<Kept> calls;
  std::generate_n(std::back_inserter(calls), replies, [&] { return kept.take(); });
  for (const Kept& call : calls) call.respond(Outgoing{keep, "", {body}});
  while (raw.read().kind != Kind::reply) continue;

  raw.write(encoded(Kind::call, replies + 1, {keep, "later"}));
  std::this_thread::sleep_for(3 * tuning::tick);
  EXPECT_EQ(kept.size(), 0U);
  for (int i = 1; i < replies; ++i) EXPECT_EQ(raw.read().kind, Kind::reply);
  EXPECT_EQ(kept.take().message.head, "later");
}

TEST_F(BadClient, AServerPulsesOnlyWhileItOwesSomething) {
  RawPeer raw;
  raw.join(address);
  raw.write(encoded(Kind::notice, 0, {keep}));
  kept.take();
  EXPECT_EQ(raw.read().kind, Kind::pulse);
  EXPECT_FALSE(raw.readable_within(3 * tuning::tick));

  raw.write(encoded(Kind::call, 1, {keep}));
  const Kept call = kept.take();
  for (int i = 0; i < 3; ++i) EXPECT_EQ(raw.read().kind, Kind::pulse);
  call.respond(Outgoing{keep});
  while (raw.read().kind != Kind::reply) continue;
  EXPECT_FALSE(raw.readable_within(3 * tuning::tick));
}

}  // namespace
}  // namespace cairn::net::test
