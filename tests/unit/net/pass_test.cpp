// Calls whose bodies are claimed at their turns, or not at all.
#include <random>
#include <set>

#include "net/inbox.hpp"
#include "net/outbox.hpp"
#include "unit/net/support.hpp"

namespace cairn::net::test {
namespace {

Outgoing offer_of(std::uint16_t type, const Buffer& body, bool passes, bool urgent = false) {
  return {.type = type,
          .body = {body},
          .priority = Priority::checkpoint,
          .claim = [=] { return passes ? std::vector<Buffer>() : std::vector{body}; },
          .urgent = urgent};
}

TEST(Passes, EachBodyArrivesWholeOrNotAtAllHoweverTheBytesAreCut) {
  for (unsigned seed = 0; seed < 100; ++seed) {
    std::mt19937 random(seed);
    Outbox outbox;
    Inbox inbox;
    inbox.trust();
    std::map<std::uint64_t, Buffer> due;  // Empty if it is to pass.
    std::set<std::uint64_t> asked;
    const auto arrive = [&](ByteView bytes) {
      while (!bytes.empty()) {
        if (inbox.stage() != Inbox::Stage::needs_body) {
          bytes = inbox.copy_in(bytes);
        } else if (inbox.offer() == Offer::firm || asked.contains(inbox.call())) {
          inbox.give_body(Buffer::allocate(inbox.body_bytes()));
        } else {
          bytes = inbox.take_early_marks(bytes);
        }
        if (inbox.stage() != Inbox::Stage::complete) continue;
        const Message message = inbox.take();
        if (message.kind == Kind::held) continue;
        const Buffer body = due.extract(message.call).mapped();
        EXPECT_EQ(message.passed, body.empty()) << seed;
        EXPECT_EQ(text_of(message.content.body), text_of(body)) << seed;
      }
    };
    for (std::uint64_t call = 1; call < 20 || !outbox.empty();) {
      if (call < 20 && random() % 4 == 0) {
        const Buffer body = random_bytes(tuning::paced_body_bytes + random() % 100, random());
        Outgoing message = offer_of(1, body, random() % 2 == 0, random() % 2 == 0);
        if (random() % 4 == 0) message.claim = nullptr;
        due[call] = message.claim && message.claim().empty() ? Buffer() : body;
        outbox.push(Kind::call, call++, std::move(message));
      }
      if (outbox.offering() && random() % 2 == 0) outbox.release_byte();
      if (const auto offered = outbox.offering(); offered && random() % 2 == 0) {
        // The server's `go` may cross the pass.
        const bool withdraws = random() % 2 == 0;
        if (!withdraws || random() % 2 == 0) asked.insert(*offered);
        if (withdraws && outbox.withdraw(*offered)) {
          due[*offered] = {};
        } else {
          asked.insert(*offered);
          outbox.release({});
        }
      }
      std::array<ByteView, 8> pieces;
      if (outbox.empty() || outbox.held()) continue;
      const ByteView next = outbox.gather(pieces).front();
      const std::size_t bytes = 1 + random() % next.size();
      arrive(next.first(bytes));
      outbox.written(bytes);
    }
    EXPECT_TRUE(due.empty()) << seed;
    EXPECT_EQ(outbox.bytes(), 0U);
  }
}

TEST(Passes, AnUrgentTurnComesBeforeItsClientsOthers) {
  const auto window = std::make_shared<Window>(1000);
  std::shared_ptr<Window::Turn> first;
  std::vector<int> order;
  window->acquire(1000, Priority::checkpoint, [&](auto turn) { first = std::move(turn); });
  for (int number = 0; number < 4; ++number) {
    window->acquire(
        1000, Priority::checkpoint, [&, number](const auto&) { order.push_back(number); }, Owner::none, false,
        number >= 2 ? UINT8_MAX : 0);
  }
  first.reset();
  EXPECT_EQ(order, (std::vector{2, 3, 0, 1}));
}

using PassingCalls = NetworkTest;

TEST_F(PassingCalls, OneFailsWithoutReachingTheHandlerAndTheNextGoesOn) {
  const Buffer body = random_bytes(MiB);
  expect_failure(ask(*channel, offer_of(keep, body, true)), Errc::unavailable, "passed its turn");
  Result<Incoming> echoed = ask(*channel, offer_of(echo, body, false));
  EXPECT_EQ(text_of(echoed.value().body), text_of(body));
  EXPECT_EQ(kept.size(), 0U);
}

// More of them than may pass early, so both ways are taken.
TEST_F(PassingCalls, AWithdrawnOfferNeedsNoTurn) {
  const Buffer body = random_bytes(MiB);
  ask(*channel, {.type = echo}).value();
  std::shared_ptr<Window::Turn> full;
  inflow->acquire(64 * MiB, Priority::checkpoint, [&](auto turn) { full = std::move(turn); });
  const auto withdraw_one = [&] {
    const auto ticket = channel->call(offer_of(keep, body, false), 60s, [](const Result<Incoming>&) {});
    std::this_thread::sleep_for(10ms);
    channel->cancel(ticket);
  };
  for (std::size_t left = tuning::most_passed_turns; left > 0; --left) {
    withdraw_one();
    EXPECT_TRUE(ask(*channel, {.type = echo}).ok());
  }
  for (int left = 3; left > 0; --left) withdraw_one();
  full.reset();
  Result<Incoming> echoed = ask(*channel, offer_of(echo, body, false));
  EXPECT_EQ(text_of(echoed.value().body), text_of(body));
  EXPECT_EQ(kept.size(), 0U);
}

TEST_F(PassingCalls, WithdrawalsThatRaceTheirTurnsLeaveTheOtherBodiesWhole) {
  std::mt19937 random(1);
  for (int round = 0; round < 200; ++round) {
    const Buffer body = random_bytes(tuning::paced_body_bytes + random() % 1000, random());
    const auto ticket = channel->call(offer_of(echo, body, false), 60s, [](const Result<Incoming>&) {});
    std::this_thread::sleep_for(std::chrono::microseconds(random() % 300));
    channel->cancel(ticket);
    Result<Incoming> echoed = ask(*channel, offer_of(echo, body, false));
    ASSERT_EQ(text_of(echoed.value().body), text_of(body)) << round;
  }
}

}  // namespace
}  // namespace cairn::net::test
