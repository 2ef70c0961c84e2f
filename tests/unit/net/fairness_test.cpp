// A client that is frozen, slow or flooding delays itself, and others only briefly.
#include "unit/net/crowd.hpp"

namespace cairn::net::test {
namespace {

class Fairness : public Crowd {
 protected:
  /// How many of the crowd have been sent such a message by now.
  int count_sent(Kind kind) {
    return std::ranges::count_if(crowd, [&](RawPeer& peer) {
      bool found = false;
      while (!found && peer.readable_within(0ms)) found = peer.read().kind == kind;
      return found;
    });
  }

  Network guest{other.secret, 1};
};

TEST_F(Fairness, FrozenWritersAreFoundTogetherAndNotOneTurnAtATime) {
  queue_writers(60);
  write_some();
  EXPECT_LT(count_sent(Kind::go), 15);
}

TEST_F(Fairness, NobodyIsNudgedForAWriterThatIsOnlyLate) {
  const Instant start = Clock::now();
  queue_writers(20);
  ASSERT_EQ(crowd.back().read_past_pulses().kind, Kind::nudge);
  EXPECT_GE(Clock::now() - start, tuning::frozen_after - tuning::tick);
}

TEST_F(Fairness, AWriterThatWakesGetsItsTurnAndItsNudgesAreItsBodysFirstBytes) {
  queue_writers(20);
  write_some();
  RawPeer& last = crowd.back();
  ASSERT_EQ(last.read_past_pulses().kind, Kind::nudge);
  last.write(text_of(body).substr(0, 1));
  ASSERT_EQ(last.read_past_pulses().kind, Kind::go);
  last.write(text_of(body).substr(1));
  EXPECT_TRUE(text_of(kept.take().message.body) == text_of(body));
}

TEST_F(Fairness, WritersThatShowLifeButSendNothingHoldUpOnlyTheirOwnCredential) {
  queue_writers(60, other);
  {
    const auto answering = answer_nudges();
    write_some();
  }
  EXPECT_LT(invited, 30);
}

TEST_F(Fairness, ATrickleLosesItsTurnAndThenItsMemory) {
  RawPeer& slow = crowd.emplace_back();
  slow.join(address);
  slow.write(encoded(Kind::call, 1, {keep, "", {Buffer::allocate(16 * MiB)}, Priority::checkpoint}));
  ASSERT_EQ(slow.read_past_pulses().kind, Kind::go);
  const std::jthread trickle([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(20ms)) (void)attempt([&] { slow.write("x"); });
  });
  write_some();
  EXPECT_EQ(closed.size(), 0U);

  const Buffer large = random_bytes(16 * MiB);
  for (std::size_t i = 0; i < budget_bytes / large.size(); ++i)
    channel->call({keep, "", {large}}, long_wait, [](const auto&) {});
  closed.take();
  EXPECT_TRUE(eventually([&] { return kept.size() == budget_bytes / large.size(); }));
}

TEST_F(Fairness, OneClientCannotTakeAllTheMemoryForBodies) {
  const Buffer large = random_bytes(16 * MiB);
  const auto greedy = guest.connect(address);
  for (int i = 0; i < 6; ++i) greedy->call({keep, "", {large}}, long_wait, [](const auto&) {});
  const std::array held{kept.take(), kept.take(), kept.take()};
  EXPECT_TRUE(ask(*channel, {echo, "", {large}}).ok());
  EXPECT_EQ(kept.size(), 0U);
}

TEST_F(Fairness, FrozenReadersHoldUpNoLinkAndLoseTheirMemoryWhenItIsShort) {
  queue_readers(60);
  read_some();
  const long replies = token.use_count() - 1;
  EXPECT_GT(replies, 4 * 45);

  short_of_memory = true;
  EXPECT_TRUE(eventually([&] { return token.use_count() - 1 <= 2 * 15; }));
  RawPeer& last = crowd.back();
  ASSERT_EQ(last.read_past_pulses().kind, Kind::nudge);
  expect_failure(serial::decode<Status>(last.read_past_pulses().content.head), Errc::unavailable,
                 "stopped reading");
}

TEST_F(Fairness, CallsBeyondAConnectionsBoundFailAtOnceAndOnlyThere) {
  const auto flood = guest.connect(address);
  for (std::size_t i = 0; i < tuning::unanswered_calls; ++i)
    flood->call({keep}, long_wait, [](const auto&) {});
  expect_failure(ask(*flood, {echo}), Errc::unavailable, "too many");
  expect_serving();
  kept.take().respond(Outgoing{});
  EXPECT_TRUE(eventually([&] { return ask(*flood, {echo}).ok(); }));
}

TEST_F(Fairness, AFloodOfNoticesIsSlowedAndLosesNone) {
  RawPeer& flood = crowd.emplace_back();
  flood.join(address, other);
  constexpr std::size_t ticks = 5;
  std::string notices;
  for (std::size_t i = 0; i < (ticks + 2) * tuning::notices_per_tick; ++i)
    notices += encoded(Kind::notice, 0, {keep});
  const Instant start = Clock::now();
  flood.write(notices);
  EXPECT_TRUE(eventually([&] { return kept.size() == (ticks + 2) * tuning::notices_per_tick; }));
  EXPECT_GT(Clock::now() - start, (ticks - 1) * tuning::tick);
}

TEST_F(Fairness, OneClientCannotTakeAllTheDescriptors) {
  ServerHooks hooks = server_hooks();
  hooks.descriptors = 16;
  const Address door = loopback(server.listen(loopback(0), hooks));
  for (int i = 0; i < 12; ++i) crowd.emplace_back().join(door, other);
  expect_failure(ask(*guest.connect(door), {echo}), Errc::unavailable, "has 12 connections");
  EXPECT_TRUE(ask(*connect(door), {echo}).ok());
  crowd.pop_back();
  EXPECT_TRUE(eventually([&] { return ask(*guest.connect(door), {echo}).ok(); }));
}

TEST_F(Fairness, TheOldestStrangersMakeWayAndAProvedClientNever) {
  ServerHooks hooks = server_hooks();
  hooks.descriptors = 64;
  const Address door = loopback(server.listen(loopback(0), hooks));
  const auto early = connect(door);
  early->notify({keep});
  const std::uint64_t first = kept.take().peer->id();
  for (int i = 0; i < 40; ++i) crowd.emplace_back().connect(door);
  // One that merely ran out of time would get a goodbye.
  EXPECT_THROW(crowd.front().read(), Unavailable);
  EXPECT_TRUE(eventually([&] { return ask(*connect(door), {echo}).ok(); }));
  early->notify({keep});
  EXPECT_EQ(kept.take().peer->id(), first);
}

}  // namespace
}  // namespace cairn::net::test
