// Calls whose bodies are claimed at their turns, or not at all.
#include <random>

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
    const auto arrive = [&](ByteView bytes) {
      while (!bytes.empty()) {
        bytes = inbox.copy_in(bytes);
        if (inbox.stage() == Inbox::Stage::needs_body) inbox.give_body(Buffer::allocate(inbox.body_bytes()));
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
      if (outbox.offering() && random() % 2 == 0) outbox.release({});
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

}  // namespace
}  // namespace cairn::net::test
