// The parts that do no I/O.
#include "net/awake_clock.hpp"
#include "unit/net/raw.hpp"

namespace cairn::net::test {
namespace {

const Header sample{Kind::call, 0x0102, 0x0304, 5, 6, 0x0708090a};

TEST(Wire, AHeaderIsLaidOutAsDocumented) {
  using namespace std::string_view_literals;
  EXPECT_EQ(encoded(sample).substr(0, 28), "CRNW\4\0\2\1\4\3\0\0\0\0\0\0\5\0\0\0\6\0\0\0\x0a\x09\x08\x07"sv);
  EXPECT_EQ(parse_header(encode_header(sample), true), sample);
}

TEST(Wire, TheSixthByteIsTheClassOfAPacedBody) {
  Header paced = sample;
  for (const auto& [priority, byte] :
       {std::pair(Priority::checkpoint, 1), std::pair(Priority::background, 2)}) {
    paced.priority = priority;
    EXPECT_EQ(encoded(paced)[5], byte);
    EXPECT_EQ(parse_header(encode_header(paced), true), paced);
  }
  EXPECT_EQ(encoded({.kind = Kind::go})[4], 8);
  EXPECT_EQ(encoded({.kind = Kind::got})[4], 9);
}

TEST(Wire, OnlyALargeBodyOfABulkCallOrReplyIsPaced) {
  const auto pace = [](Kind kind, std::size_t bytes, Priority priority) {
    Outbox outbox;
    outbox.push(kind, 1, {1, "", {random_bytes(bytes)}, priority});
    std::array<ByteView, 1> header;
    return static_cast<Priority>(outbox.gather(header)[0][5]);
  };
  EXPECT_EQ(pace(Kind::call, 16 * KiB, Priority::background), Priority::background);
  EXPECT_EQ(pace(Kind::reply, 16 * KiB, Priority::checkpoint), Priority::checkpoint);
  EXPECT_EQ(pace(Kind::call, 16 * KiB - 1, Priority::checkpoint), Priority::small_read);
  EXPECT_EQ(pace(Kind::notice, 16 * KiB, Priority::checkpoint), Priority::small_read);
}

TEST(Wire, AnyFlippedBitOfAHeaderIsCaught) {
  for (std::size_t bit = 0; bit < 8 * sizeof(HeaderBytes); ++bit) {
    HeaderBytes bytes = encode_header(sample);
    bytes[bit / 8] ^= std::byte{1} << (bit % 8);
    EXPECT_THROW(parse_header(bytes, true), Invalid) << bit;
  }
}

std::vector<std::string> describe_messages(std::string_view stream, std::size_t step) {
  std::vector<std::string> found;
  Inbox inbox;
  inbox.trust();
  while (!stream.empty()) {
    const ByteView piece = bytes_of(stream.substr(0, step));
    stream.remove_prefix(piece.size() - inbox.copy_in(piece).size());
    if (inbox.stage() == Inbox::Stage::needs_body) inbox.give_body(Buffer::allocate(inbox.body_bytes()));
    if (inbox.stage() != Inbox::Stage::complete) continue;
    const Message message = inbox.take();
    found.push_back(
        fmt::format("{}:{}:{}", message.call, message.content.head, text_of(message.content.body)));
  }
  EXPECT_FALSE(inbox.midway());
  return found;
}

Outbox three_calls() {
  const Buffer part = Buffer::copy_of(bytes_of("abc"));
  Outbox outbox;
  outbox.push(Kind::call, 1, {1, "head", {part, {}, part, part}});
  outbox.push(Kind::call, 2, {});
  outbox.push(Kind::call, 3, {1, "", {part}});
  return outbox;
}

TEST(Wire, MessagesSurviveBeingCutAnywhere) {
  for (std::size_t step = 1; step < 120; ++step) {
    Outbox outbox = three_calls();
    EXPECT_THAT(describe_messages(drain(outbox, step), step),
                testing::ElementsAre("1:head:abcabcabc", "2::", "3::abc"));
    EXPECT_EQ(outbox.bytes(), 0U);
  }
}

TEST(Wire, AMessageThatHasBegunToLeaveIsNeverWithdrawn) {
  Outbox outbox = three_calls();
  outbox.written(1);
  outbox.withdraw(1);
  outbox.withdraw(2);
  EXPECT_THAT(describe_messages("C" + drain(outbox), 50), testing::ElementsAre("1:head:abcabcabc", "3::abc"));
  outbox = three_calls();
  outbox.written(1);
  outbox.withdraw_all();
  EXPECT_THAT(describe_messages("C" + drain(outbox), 50), testing::ElementsAre("1:head:abcabcabc"));
}

TEST(Wire, AWithdrawnCallLetsGoOfItsBuffersThoughItHasBegunToLeave) {
  std::string lent = "abc";
  const auto token = std::make_shared<int>();
  Outbox outbox;
  outbox.push(Kind::call, 1, {1, "head", {Buffer::borrow(bytes_of(lent)).holding(token)}});
  outbox.written(1);
  outbox.withdraw(1);
  EXPECT_EQ(token.use_count(), 1);
  lent[1] = '?';
  EXPECT_THAT(describe_messages("C" + drain(outbox), 50), testing::ElementsAre("1:head:abc"));
}

TEST(Wire, APacedCallStopsAfterItsHeadAndHoldsThoseBehindIt) {
  Outbox outbox;
  outbox.push(Kind::call, 1, {1, "head", {random_bytes(16 * KiB)}, Priority::checkpoint});
  outbox.push(Kind::call, 2, {});
  EXPECT_FALSE(outbox.held());
  const std::string offer = drain(outbox, 5);
  EXPECT_EQ(offer.substr(sizeof(HeaderBytes)), "head");
  EXPECT_TRUE(outbox.held());
  outbox.withdraw(1);
  outbox.release(7us);
  EXPECT_THAT(describe_messages(offer + drain(outbox), 999),
              testing::ElementsAre("1:head:" + std::string(text_of(random_bytes(16 * KiB))), "7::", "2::"));
}

TEST(Handshakes, BothEndsProveTheSecretWithoutSendingIt) {
  Handshake client(Role::client, own, anywhere), server(Role::server, own, anywhere);
  const std::string challenge = server.receive(client.hello()).value();
  const std::string client_proof = client.receive(challenge).value();
  EXPECT_FALSE(client.done() || server.done());
  const std::string server_proof = server.receive(client_proof).value();
  EXPECT_EQ(client.receive(server_proof), std::nullopt);
  EXPECT_TRUE(client.done() && server.done());
  EXPECT_THAT(client.hello() + challenge + client_proof + server_proof, testing::Not(HasSubstr(secret)));
}

TEST(Handshakes, AProofHoldsOnlyForItsNoncesAndItsRole) {
  Handshake client(Role::client, own, anywhere), server(Role::server, own, anywhere);
  Handshake other_client(Role::client, own, anywhere), other_server(Role::server, own, anywhere);
  const std::string proof = client.receive(server.receive(client.hello()).value()).value();
  other_server.receive(client.hello());
  other_client.receive(server.hello());

  EXPECT_THROW(other_server.receive(proof), Refused);
  EXPECT_THROW(client.receive(proof), Refused);
  EXPECT_THROW(Handshake(server).receive(proof.substr(0, 31)), Refused);
  EXPECT_THROW(Handshake(server).receive(""), Refused);
  EXPECT_THROW(other_client.receive(server.receive(proof).value()), Refused);
}

TEST(AwakeClocks, AGapBetweenTicksCountsOnlyALittle) {
  AwakeClock clock;
  const Instant start = Clock::now();
  clock.tick(start);
  const Millis zero = clock.read(start);
  clock.tick(start + 100ms);
  EXPECT_EQ(clock.read(start + 130ms) - zero, 130ms);
  EXPECT_EQ(clock.read(start + 1h) - zero, 250ms);
  clock.tick(start + 1h);
  EXPECT_EQ(clock.read(start + 1h + 10ms) - zero, 260ms);
}

}  // namespace
}  // namespace cairn::net::test
