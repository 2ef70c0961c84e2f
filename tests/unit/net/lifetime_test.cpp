// Starting, stopping, dropping and reconnecting.
#include "unit/net/raw.hpp"

namespace cairn::net::test {
namespace {

using Lifetime = NetworkTest;

TEST_F(Lifetime, AChannelReconnectsToARestartedServer) {
  const Port port;
  address = port.address();
  server.listen(address, server_hooks());
  channel = connect(address);
  auto call = start_call(*channel, {keep});
  const Kept got = kept.take();
  server.stop();
  EXPECT_EQ(closed.take(), got.peer->id());
  expect_failure(call.result.get(), Errc::unavailable, to_string(address));
  EXPECT_EQ(broken.take().code, Errc::unavailable);
  got.respond(Outgoing{keep, "after the network's end"});
  expect_failure(ask(*channel, {echo}), Errc::unavailable, "Connection refused");
  Network asker(secret, 1);
  expect_failure(ask(*asker.connect(address, {.tells_closed_port = true}), {echo}), Errc::not_found,
                 "refused");

  Network restarted(secret, 1);
  restarted.listen(address, server_hooks());
  expect_serving();
}

TEST_F(Lifetime, AChannelThatIsOpenedEarlyStaysConnectedWhileIdle) {
  std::atomic<int> admitted = 0;
  ServerHooks hooks = server_hooks();
  hooks.admit = [&](CredentialId) { ++admitted; };
  const auto early = connect(loopback(server.listen(loopback(0), hooks)));
  early->open();
  ASSERT_TRUE(eventually([&] { return admitted == 1; }));
  std::this_thread::sleep_for(tuning::patience + 5 * tuning::tick);
  EXPECT_TRUE(ask(*early, {echo}).ok());
  EXPECT_EQ(admitted, 1);
}

TEST_F(Lifetime, ListeningOnATakenPortOrAStoppedNetworkFails) {
  EXPECT_THAT([&] { client.listen(address, server_hooks()); },
              testing::ThrowsMessage<IoError>(HasSubstr(to_string(address) + ": Address already in use")));
  client.stop();
  EXPECT_THROW(client.listen(loopback(0), server_hooks()), IoError);
}

TEST_F(Lifetime, AWrongSecretIsRefused) {
  Network stranger("another secret", 1);
  const auto wrong = stranger.connect(address);
  for (int i = 0; i < 3; ++i)
    expect_failure(ask(*wrong, {keep, "", {random_bytes(MiB)}}), Errc::refused, "secret is not the server's");
  expect_serving();
  EXPECT_EQ(kept.size() + closed.size(), 0U);
}

TEST_F(Lifetime, ADroppedChannelSendsWhatIsQueuedAndFailsItsCalls) {
  const Buffer body = random_bytes(3 * MiB);
  auto call = start_call(*channel, {keep, "call", {body}});
  channel->notify({keep, "last words"});
  channel.reset();
  expect_failure(call.result.get(), Errc::unavailable, "the channel was closed");
  EXPECT_TRUE(text_of(kept.take().message.body) == text_of(body));
  const Kept last = kept.take();
  EXPECT_EQ(last.message.head, "last words");
  EXPECT_EQ(closed.take(), last.peer->id());
  EXPECT_EQ(broken.size(), 0U);
}

TEST_F(Lifetime, ANoticeJustBeforeStopIsSent) {
  expect_serving();
  channel->notify({keep, "goodbye"});
  client.stop();
  EXPECT_EQ(kept.take().message.head, "goodbye");
}

TEST_F(Lifetime, ACallbackMayCallAgainAndDropItsChannel) {
  Mailbox<Errc> results;
  const auto owner = std::make_shared<std::shared_ptr<Channel>>(connect(address));
  Channel* borrowed = owner->get();
  borrowed->call({echo}, long_wait, [&results, owner](const Result<Incoming>& first) {
    results.put(first.code());
    (*owner)->call({keep}, long_wait, [&results](const Result<Incoming>& next) { results.put(next.code()); });
    owner->reset();
  });
  EXPECT_EQ(results.take(), Errc::ok);
  EXPECT_EQ(results.take(), Errc::unavailable);
  closed.take();
}

TEST_F(Lifetime, AChannelOutlivesItsNetwork) {
  auto brief = std::make_unique<Network>(secret, 1);
  const auto orphan = brief->connect(address);
  auto call = start_call(*orphan, {keep});
  const Kept got = kept.take();
  brief.reset();
  ASSERT_EQ(call.result.wait_for(0s), std::future_status::ready);
  expect_failure(call.result.get(), Errc::unavailable, "the network has stopped");

  auto late = start_call(*orphan, {echo});
  ASSERT_EQ(late.result.wait_for(0s), std::future_status::ready);
  expect_failure(late.result.get(), Errc::unavailable, "the network has stopped");
  orphan->notify({keep});
  orphan->cancel(late.ticket);
  EXPECT_EQ(orphan->silence(), 0ms);
}

TEST_F(Lifetime, ScheduledWorkRunsWhenDueOrIsDroppedByStop) {
  Mailbox<Instant> ran;
  const Instant due = after(30ms);
  auto token = std::make_shared<int>();
  client.schedule(Millis::max(), [&, token] { ran.put({}); });
  client.schedule(30ms, [&] { ran.put(Clock::now()); });
  EXPECT_GE(ran.take(), due);
  client.stop();
  client.schedule(0ms, [&, token] { ran.put({}); });
  EXPECT_EQ(ran.size(), 0U);
  EXPECT_EQ(token.use_count(), 1);
}

TEST_F(Lifetime, EveryCallEndsExactlyOnceWhenEitherEndStopsInFlight) {
  constexpr std::size_t threads = 3, calls_each = 100;
  const Buffer body = random_bytes(200 * KiB);
  for (std::size_t round = 0; round < 40; ++round) {
    std::vector<std::atomic<int>> endings(threads * calls_each);
    std::atomic<std::size_t> made = 0;
    const Port port;
    Network serving(secret, 2);
    Network calling(secret, 2);
    const Address where = loopback(serving.listen(port.address(), server_hooks()));
    {
      std::vector<std::jthread> callers;
      callers.reserve(threads);
      for (std::size_t t = 0; t < threads; ++t) {
        callers.emplace_back([&] {
          auto own = calling.connect(where);
          for (std::size_t i = 0; i < calls_each; ++i) {
            const auto ticket = own->call({echo, "", {body.slice(0, i * 2 * KiB)}}, long_wait,
                                          [&count = endings[made++]](const Result<Incoming>&) { ++count; });
            if (i % 7 == 0) own->cancel(ticket);
            if (i % 30 == 29) own = calling.connect(where);
            if (i % 10 == 0) (void)ask(*own, {echo});
          }
        });
      }
      ASSERT_TRUE(eventually([&] { return made >= round * 6; }));
      (round % 2 == 0 ? calling : serving).stop();
    }
    calling.stop();
    for (const auto& count : endings) ASSERT_EQ(count, 1) << "round " << round;
  }
}

}  // namespace
}  // namespace cairn::net::test
