// Calls and replies that take turns on a real server's link.
#include <list>

#include "unit/net/raw.hpp"

namespace cairn::net::test {
namespace {

class Pacing : public NetworkTest {
 protected:
  /// One such body fills the window in either direction.
  static Outgoing bulk(unsigned seed = 1, Priority priority = Priority::checkpoint) {
    return {keep, std::to_string(seed), {random_bytes(tuning::least_outflow_bytes, seed)}, priority};
  }

  static bool is_whole(const Incoming& message) {
    return text_of(message.body) == text_of(bulk(std::stoi(message.head)).body[0]);
  }

  /// Waits until the test itself has all of the server's inflow.
  std::shared_ptr<Window::Turn> take_the_link() {
    const auto turns = std::make_shared<Mailbox<std::shared_ptr<Window::Turn>>>();
    inflow->acquire(tuning::most_window_bytes, Priority::checkpoint,
                    [turns](auto turn) { turns->put(std::move(turn)); });
    return turns->take();
  }

  void expect_bulk_call_arrives() {
    auto call = start_call(*channel, bulk());
    const Kept got = kept.take();
    EXPECT_TRUE(is_whole(got.message));
    got.respond(Outgoing{});
    EXPECT_TRUE(call.result.get().ok());
  }

  void expect_bulk_reply_arrives() {
    auto call = start_call(*channel, {keep});
    kept.take().respond(bulk());
    EXPECT_TRUE(is_whole(call.result.get().value()));
  }
};

TEST_F(Pacing, ManyCallsAndRepliesOfBothClassesArriveWhole) {
  constexpr unsigned count = 48;
  const auto priority = [](unsigned i) { return i % 5 == 0 ? Priority::background : Priority::checkpoint; };
  const std::vector channels = {channel, connect(address), connect(address), connect(address)};
  std::vector<Started> calls;
  calls.reserve(count);
  for (unsigned i = 0; i < count; ++i) calls.push_back(start_call(*channels[i % 4], bulk(i, priority(i))));
  for (unsigned i = 0; i < count; ++i) {
    const Kept got = kept.take();
    EXPECT_TRUE(is_whole(got.message));
    got.respond(bulk(std::stoi(got.message.head) + count, priority(i)));
  }
  for (unsigned i = 0; i < count; ++i) {
    const Incoming reply = calls[i].result.get().value();
    EXPECT_EQ(reply.head, std::to_string(i + count));
    EXPECT_TRUE(is_whole(reply));
  }
  EXPECT_EQ(broken.size(), 0U);
}

TEST_F(Pacing, ABodyOutwaitsEveryPatienceWhileSmallCallsAndNoticesPass) {
  auto link = take_the_link();
  const auto writer = connect(address);
  auto call = start_call(*writer, bulk());
  EXPECT_EQ(call.result.wait_for(tuning::patience + 1s), std::future_status::timeout);
  EXPECT_EQ(kept.size(), 0U);

  expect_serving();
  channel->notify(bulk(2));
  EXPECT_EQ(kept.take().message.head, "2");

  link.reset();
  kept.take().respond(Outgoing{});
  EXPECT_TRUE(call.result.get().ok());
  EXPECT_EQ(broken.size(), 0U);
}

TEST_F(Pacing, ACallThatIsCancelledWhileItWaitsLeavesItsChannelUsable) {
  expect_serving();
  auto link = take_the_link();
  auto call = start_call(*channel, bulk());
  EXPECT_EQ(call.result.wait_for(100ms), std::future_status::timeout);
  channel->cancel(call.ticket);
  expect_failure(call.result.get(), Errc::unavailable, "cancelled");
  link.reset();
  expect_serving();
  EXPECT_EQ(broken.size(), 0U);
}

TEST_F(Pacing, ASilentWriterLosesItsTurnButNotItsCall) {
  RawPeer silent;
  silent.join(address);
  const Outgoing call = bulk(7);
  silent.write(encoded(Kind::call, 1, call));
  EXPECT_EQ(silent.read_past_pulses().kind, Kind::go);
  take_the_link();
  silent.write(text_of(call.body[0]));
  EXPECT_TRUE(is_whole(kept.take().message));
}

TEST_F(Pacing, WritersThatCloseGiveBackTheirTurnsWhetherGrantedOrNot) {
  {
    const auto link = take_the_link();
    std::list<RawPeer> waiting(3);
    for (RawPeer& peer : waiting) {
      peer.join(address);
      peer.write(encoded(Kind::call, 1, bulk()));
      EXPECT_EQ(peer.read().kind, Kind::pulse);
    }
    waiting.pop_back();
    closed.take();
  }
  closed.take();
  closed.take();
  {
    RawPeer midway;
    midway.join(address);
    midway.write(encoded(Kind::call, 1, bulk()));
    EXPECT_EQ(midway.read_past_pulses().kind, Kind::go);
    midway.write("the start of a body");
  }
  closed.take();
  expect_bulk_call_arrives();
  take_the_link();
}

TEST_F(Pacing, AReaderHasTwoRepliesUnconfirmedAtMostAndHoldsUpNobody) {
  RawPeer slow;
  slow.join(address);
  for (unsigned call = 1; call <= 4; ++call) slow.write(encoded(Kind::call, call, {keep}));
  for (unsigned call = 1; call <= 3; ++call) kept.take().respond(bulk(call));
  const Respond last = kept.take().respond;
  for (unsigned call = 1; call <= 2; ++call) {
    const Message reply = slow.read_answering_nudges();
    EXPECT_TRUE(reply.paced && reply.call == call && is_whole(reply.content));
  }

  // Once others have had turns, the third would have had one too.
  expect_bulk_reply_arrives();
  expect_bulk_reply_arrives();
  last(Outgoing{keep, "small"});
  EXPECT_EQ(slow.read_answering_nudges().content.head, "small");
  slow.write(encoded(Kind::got, 0, {}));
  EXPECT_EQ(slow.read_answering_nudges().call, 3U);
}

TEST_F(Pacing, RepliesThatWaitGoByPrecedence) {
  RawPeer slow;
  slow.join(address);
  const std::array<std::uint8_t, 6> precedences{200, 200, 10, 90, 10, 50};
  for (unsigned call = 0; call <= precedences.size(); ++call)
    slow.write(encoded(Kind::call, call + 1, {keep}));
  for (const std::uint8_t precedence : precedences) {
    Outgoing reply = bulk();
    reply.precedence = precedence;
    kept.take().respond(std::move(reply));
  }
  kept.take().respond(Outgoing{keep, "small"});
  for (int i = 0; i < 3; ++i) slow.read_answering_nudges();
  for (const unsigned call : {4, 6, 3, 5}) {
    slow.write(encoded(Kind::got, 0, {}));
    EXPECT_EQ(slow.read_answering_nudges().call, call);
  }
}

TEST_F(Pacing, AReaderThatClosesFreesItsRepliesAndItsTurns) {
  auto token = std::make_shared<int>();
  {
    RawPeer reader;
    reader.join(address);
    for (unsigned call = 1; call <= 5; ++call) {
      reader.write(encoded(Kind::call, call, {keep}));
      Outgoing reply = bulk();
      reply.body[0] = reply.body[0].holding(token);
      kept.take().respond(std::move(reply));
    }
  }
  EXPECT_TRUE(eventually([&] { return token.use_count() == 1; }));
  expect_bulk_reply_arrives();
}

TEST_F(Pacing, StoppingFailsThoseThatWaitAndLeavesTheWindowFree) {
  auto link = take_the_link();
  const std::vector channels = {channel, connect(address), connect(address)};
  std::vector<Started> calls;
  for (const auto& writer : channels) {
    ask(*writer, {echo}).value();
    calls.push_back(start_call(*writer, bulk()));
  }
  EXPECT_EQ(calls.back().result.wait_for(100ms), std::future_status::timeout);
  server.stop();
  for (Started& call : calls) EXPECT_EQ(call.result.get().code(), Errc::unavailable);
  link.reset();
  take_the_link();
  EXPECT_EQ(kept.size(), 0U);
}

}  // namespace
}  // namespace cairn::net::test
