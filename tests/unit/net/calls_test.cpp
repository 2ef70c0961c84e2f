// Calls and notices between two healthy ends.
#include "base/gauge.hpp"
#include "net/rpc.hpp"
#include "net/tuning.hpp"
#include "unit/net/support.hpp"

namespace cairn::net::test {
namespace {

using Calls = NetworkTest;

TEST_F(Calls, HeadsAndBodiesOfEverySizeArriveExactly) {
  const Buffer bytes = random_bytes(limits::message_body_bytes);
  const std::vector<std::size_t> sizes = {0, 1, 4095, 4096, 4097, 512 * KiB, bytes.size()};
  for (const std::size_t head : sizes) {
    for (const std::size_t body : sizes) {
      const Incoming got =
          ask(*channel, {echo,
                         std::string(text_of(bytes).substr(0, head)),
                         {bytes.slice(0, body / 3), {}, bytes.slice(body / 3, body - body / 3)}})
              .value();
      EXPECT_EQ(got.type, echo);
      EXPECT_TRUE(got.head == text_of(bytes).substr(0, head)) << head << " " << body;
      EXPECT_TRUE(text_of(got.body) == text_of(bytes).substr(0, body)) << head << " " << body;
      EXPECT_EQ(reinterpret_cast<std::uintptr_t>(got.body.data()) % page_bytes, 0U);
    }
  }
}

TEST_F(Calls, ManyThreadsShareChannelsAndASmallBudget) {
  const Buffer bytes = random_bytes(300 * KiB);
  const std::vector channels = {channel, connect(address), connect(address)};
  std::vector<std::jthread> threads;
  threads.reserve(6);
  for (unsigned seed = 0; seed < 6; ++seed) {
    threads.emplace_back([&, seed] {
      std::mt19937 random(seed);
      std::vector<std::pair<Buffer, Started>> calls;
      for (int i = 0; i < 200; ++i) {
        const Buffer body = bytes.slice(i, random() % (i % 4 == 0 ? 256 * KiB : 100));
        calls.emplace_back(body, start_call(*channels[random() % 3], {echo, "", {body}}));
      }
      for (auto& [body, call] : calls) EXPECT_TRUE(text_of(call.result.get().value().body) == text_of(body));
    });
  }
}

TEST_F(Calls, AWithdrawnBulkReplyIsNotSent) {
  auto call = start_call(*channel, {.type = keep, .withdrawable = true});
  const Kept served = kept.take();
  EXPECT_FALSE(served.message.withdrawn.stop_requested());
  channel->cancel(call.ticket);
  expect_failure(call.result.get(), Errc::unavailable, "cancelled");
  ASSERT_TRUE(eventually([&] { return served.message.withdrawn.stop_requested(); }));
  const std::uint64_t received = Gauge::of(Way::link_in).read().bytes;
  served.respond(Outgoing{keep, "", {random_bytes(MiB)}, Priority::checkpoint});
  // The first may overtake a reply that waits for its turn.
  expect_serving();
  expect_serving();
  EXPECT_EQ(Gauge::of(Way::link_in).read().bytes, received);
}

TEST_F(Calls, AnExpressCallPassesThreadsThatAreBusy) {
  std::promise<void> release;
  Mailbox<Done> busy;
  const auto block = [&busy, released = release.get_future().share()] {
    busy.put({});
    released.wait();
  };
  for (int thread = 0; thread < 2; ++thread) server.schedule(0ms, block);
  for (int thread = 0; thread < 2; ++thread) busy.take();
  const auto express = client.connect(address, {.waits_forever = true, .traffic = Traffic::express});
  EXPECT_EQ(ask(*express, {echo, "a cell"}).code(), Errc::ok);
  release.set_value();
}

TEST_F(Calls, AControlCallPassesTheThreadsOfAllClients) {
  std::promise<void> release;
  Mailbox<Done> busy;
  const auto answer = [&busy, released = release.get_future().share()](const auto&, const Incoming& in,
                                                                       const Respond& respond) {
    if (in.head == "block") {
      busy.put({});
      released.wait();
    }
    respond(Outgoing{});
  };
  Network node(secret, 1);
  const Address at = loopback(node.listen(loopback(0), {.on_message = answer}));
  const std::array crowd{client.connect(at), client.connect(at, {.traffic = Traffic::express})};
  for (const auto& one : crowd) {
    one->notify({echo, "block"});
    busy.take();
  }
  const auto control = client.connect(at, {.waits_forever = true, .traffic = Traffic::control});
  EXPECT_EQ(ask(*control, {echo, "a heartbeat"}).code(), Errc::ok);
  release.set_value();
}

TEST_F(Calls, ANodeKnowsItsOwnMarksAndTheUsualOnes) {
  std::promise<void> release;
  Mailbox<Done> busy;
  const Dscp chosen{46, 48};
  Network node(secret, 1, Tls::on, chosen);
  const auto answer = [](const auto&, const Incoming&, const Respond& respond) { respond(Outgoing{}); };
  const Address at = loopback(node.listen(loopback(0), {.on_message = answer}));
  const auto block = [&busy, released = release.get_future().share()](const auto&, const auto&, const auto&) {
    busy.put({});
    released.wait();
  };
  const auto bulk = client.connect(loopback(node.listen(loopback(0), {.on_message = block})));
  bulk->notify({echo});
  busy.take();
  for (const Dscp dscp : {chosen, Dscp()}) {
    Network reader(secret, 1, Tls::on, dscp);
    for (const Traffic traffic : {Traffic::express, Traffic::control})
      EXPECT_EQ(ask(*reader.connect(at, {.waits_forever = true, .traffic = traffic}), {echo}).code(),
                Errc::ok);
  }
  release.set_value();
}

TEST_F(Calls, AHostsServiceIsTheFirstProcessWithTheSameCredential) {
  const std::string name = random_token(8);
  const auto served_by = [&](Network& network, const std::string& own) {
    const auto answer = [own](const auto&, const Incoming&, const Respond& respond) {
      respond(Outgoing{echo, own});
    };
    return ask(*network.share_on_host(name, 10 * long_wait, {answer}, {.waits_forever = true}), {echo})
        .value()
        .head;
  };
  Network other(issue_credential(secret, CredentialId::owner), 1);
  EXPECT_EQ(served_by(server, "first"), "first");
  EXPECT_EQ(served_by(client, "second"), "first");
  EXPECT_EQ(served_by(other, "other"), "other");
  server.stop();
  EXPECT_EQ(served_by(client, "second"), "second");
}

TEST_F(Calls, MessagesArriveInOrderAndRepliesInAnyOrder) {
  auto first = start_call(*channel, {keep, "first", {random_bytes(100 * KiB)}});
  channel->notify({keep, "second"});
  auto third = start_call(*channel, {keep, "third"});
  const std::array got = {kept.take(), kept.take(), kept.take()};
  EXPECT_EQ(got[0].message.head + got[1].message.head + got[2].message.head, "firstsecondthird");

  got[2].respond(Outgoing{keep, "3"});
  EXPECT_EQ(third.result.get().value().head, "3");
  got[1].respond(Outgoing{keep, "a notice has no reply"});
  got[0].respond(Status{Errc::not_found, "no such shard"});
  got[0].respond(Outgoing{keep, "only the first answer counts"});
  EXPECT_EQ(first.result.get().failure(), (Status{Errc::not_found, "no such shard"}));
  expect_serving();
}

TEST_F(Calls, ADroppedRespondFailsTheCall) {
  auto call = start_call(*channel, {keep});
  kept.take();
  expect_failure(call.result.get(), Errc::unavailable, "without an answer");
}

TEST_F(Calls, AServerNotifiesItsPeerAndLearnsOfItsEnd) {
  channel->notify({keep});
  const auto peer = kept.take().peer;
  peer->notify({7, "news", {Buffer::copy_of(bytes_of("body"))}});
  const Incoming notice = notices.take();
  EXPECT_EQ(notice.type, 7);
  EXPECT_EQ(notice.head + std::string(text_of(notice.body)), "newsbody");

  const auto other = connect(address);
  other->notify({keep});
  EXPECT_NE(kept.take().peer->id(), peer->id());
  channel.reset();
  EXPECT_EQ(closed.take(), peer->id());
  peer->notify({7, "to nobody"});
}

TEST_F(Calls, ATimeoutOrCancelFailsOnlyItsCall) {
  expect_failure(ask(*channel, {keep}, 50ms), Errc::unavailable, "no reply in 50 ms");
  auto cancelled = start_call(*channel, {keep, "cancelled"}, Millis::max());
  Kept late = kept.take();
  while (late.message.head != "cancelled") late = kept.take();
  channel->cancel(cancelled.ticket);
  expect_failure(cancelled.result.get(), Errc::unavailable, "cancelled");
  channel->cancel(cancelled.ticket);
  late.respond(Outgoing{keep});
  expect_serving();
  EXPECT_EQ(broken.size(), 0U);
}

TEST_F(Calls, ASenderRefusesItsOwnOversizedMessages) {
  const Buffer half = Buffer::allocate(limits::message_body_bytes / 2 + 1);
  const std::string head(limits::message_head_bytes + 1, 'x');
  expect_failure(ask(*channel, {echo, "", {half, half}}), Errc::invalid, "body of 16777218 bytes");
  expect_failure(ask(*channel, {echo, head}), Errc::invalid, "head of 16777217 bytes");
  EXPECT_THROW(channel->notify({echo, head}), Invalid);

  auto call = start_call(*channel, {keep});
  const Kept got = kept.take();
  EXPECT_THROW(got.peer->notify({echo, head}), Invalid);
  got.respond(Outgoing{keep, head});
  expect_failure(call.result.get(), Errc::invalid, "over the limit");
  expect_serving();
  EXPECT_EQ(broken.size(), 0U);
}

TEST_F(Calls, AFullBudgetHoldsBodiesBackButIsNotSilence) {
  const Buffer body = random_bytes(budget_bytes);
  const auto other = connect(address);
  other->notify({keep, "hog", {body}});
  std::optional<Kept> hog = kept.take();

  auto held = start_call(*channel, {echo, "", {body}});
  auto working = start_call(*other, {keep, "no body, so no wait"});
  const Kept work = kept.take();
  EXPECT_EQ(held.result.wait_for(tuning::patience + 1s), std::future_status::timeout);
  EXPECT_LT(channel->silence(), tuning::patience);

  hog.reset();
  work.respond(Outgoing{keep});
  EXPECT_TRUE(text_of(held.result.get().value().body) == text_of(body));
  EXPECT_TRUE(working.result.get().ok());
  EXPECT_EQ(channel->silence(), 0ms);
}

TEST_F(Calls, CancelFreesARequestThatIsStillQueued) {
  const auto other = connect(address);
  other->notify({keep, "hog", {Buffer::allocate(budget_bytes)}});
  std::optional<Kept> hog = kept.take();
  const Buffer body = random_bytes(limits::message_body_bytes);
  std::array ahead = {start_call(*channel, {echo, "", {body}}), start_call(*channel, {echo, "", {body}})};

  auto token = std::make_shared<int>();
  const std::weak_ptr<int> watch = token;
  auto call = start_call(*channel, {keep, "", {body.holding(std::move(token))}});
  channel->cancel(call.ticket);
  expect_failure(call.result.get(), Errc::unavailable, "cancelled");
  EXPECT_TRUE(watch.expired());

  channel->cancel(ahead[0].ticket);
  hog.reset();
  EXPECT_TRUE(text_of(ahead[1].result.get().value().body) == text_of(body));
  EXPECT_EQ(kept.size(), 0U);
}

TEST_F(Calls, AHostMayBeGivenByName) {
  const Address named{"localhost", server.listen({"localhost", 0}, server_hooks())};
  EXPECT_EQ(ask(*connect(named), {echo, "hello"}).value().head, "hello");
}

struct Divide {
  static constexpr std::uint16_t type = 10;
  using Reply = std::uint32_t;
  std::uint32_t top = 0, bottom = 0;
};

TEST_F(Calls, ARouterServesTypedCallsAndReportsBadOnes) {
  auto router = std::make_shared<Router>();
  router->on_call<Divide>([](Divide request, const Call<Divide>& call) {
    if (request.bottom == 0) fail(Errc::refused, "division by zero");
    call.reply(request.top / request.bottom);
  });
  const auto typed = connect(loopback(server.listen(loopback(0), {std::bind_front(&Router::route, router)})));
  EXPECT_EQ(start(*typed, Divide{1, 0}, long_wait).get().failure(),
            (Status{Errc::refused, "division by zero"}));
  expect_failure(ask(*typed, {99}), Errc::invalid, "unknown message type 99");
  expect_failure(ask(*typed, {Divide::type, "\x7f"}), Errc::invalid, "malformed message of type 10");
  EXPECT_EQ(start(*typed, Divide{42, 6}, long_wait).get().value(), 7U);
}

TEST(Router, RefusesAMessageNumberThatIsTaken) {
  Router router;
  router.on_call<Divide>([](Divide, const Call<Divide>&) {});
  EXPECT_THROW(router.on_call<Divide>([](Divide, const Call<Divide>&) {}), Error);
  EXPECT_THROW(router.on_notice<Divide>([](Divide, const std::shared_ptr<Peer>&) {}), Error);
}

}  // namespace
}  // namespace cairn::net::test
