// Withdrawals that come late, twice or for nothing.
#include "net/tuning.hpp"
#include "unit/net/raw.hpp"

namespace cairn::net::test {
namespace {

class Withdrawals : public NetworkTest {
 protected:
  Withdrawals() { raw.join(address, user); }

  Kept call(std::uint64_t number) {
    raw.write(encoded(Kind::call, number, {keep}));
    return kept.take();
  }
  void withdraw(std::uint64_t number) { raw.write(encoded(Kind::withdraw, number, {})); }
  /// The server has then seen all that was written before.
  void expect_only_an_echo() {
    raw.write(encoded(Kind::call, UINT64_MAX, {echo}));
    const Message next = raw.read_answering_nudges();
    EXPECT_EQ(next.kind, Kind::reply);
    EXPECT_EQ(next.call, UINT64_MAX);
  }

  const Identity user{issue_credential(secret, CredentialId::owner)};
  const Buffer shard = random_bytes(2 * tuning::paced_body_bytes);
  RawPeer raw;
};

TEST_F(Withdrawals, OneForNoCallLeavesALaterCallOfThatNumberAlone) {
  withdraw(0);
  withdraw(UINT64_MAX);
  expect_only_an_echo();
  withdraw(UINT64_MAX);
  expect_only_an_echo();
}

TEST_F(Withdrawals, CallsCountUntilTheirWorkHasEnded) {
  for (std::size_t count = 0; count < tuning::unanswered_calls; ++count) {
    raw.write(encoded(Kind::call, count / 2, {keep}));
    withdraw(count / 2);
  }
  raw.write(encoded(Kind::call, UINT64_MAX, {echo}));
  EXPECT_EQ(raw.read_past_pulses().kind, Kind::failure);
  const auto peer = kept.take().peer;
  while (kept.size() > 0) kept.take();
  peer->resume([this] { kept.put({}); });
  kept.take();
  raw.write(encoded(Kind::call, UINT64_MAX, {echo}));
  Message next = raw.read_past_pulses();
  while (next.call != UINT64_MAX) next = raw.read_past_pulses();
  EXPECT_EQ(next.kind, Kind::reply);
}

TEST_F(Withdrawals, RepliesThatWaitForATurnGiveBackTheirMemoryAndTheirPlaces) {
  std::uint64_t number = 0;
  const auto receive_one = [&] {
    call(++number).respond(Outgoing{keep, "", {shard}, Priority::checkpoint});
    EXPECT_EQ(raw.read_answering_nudges().call, number);
  };
  // These cross their replies. While they are unconfirmed, all others wait.
  for (std::size_t count = 0; count < tuning::unconfirmed_replies; ++count) {
    receive_one();
    withdraw(number);
  }
  const auto memory = std::make_shared<Done>();
  const std::uint64_t first = number + 1;
  for (std::size_t count = 0; count < tuning::unanswered_calls - 1; ++count)
    raw.write(encoded(Kind::call, ++number, {keep}));
  for (std::uint64_t each = first; each <= number; ++each)
    kept.take().respond(Outgoing{keep, "", {shard.holding(memory)}, Priority::checkpoint});
  expect_only_an_echo();
  for (std::uint64_t each = first; each <= number; ++each) withdraw(each);
  const Kept last_place = call(++number);
  expect_only_an_echo();
  EXPECT_EQ(memory.use_count(), 1);
  for (std::size_t count = 0; count < tuning::unconfirmed_replies; ++count)
    raw.write(encoded(Kind::got, 0, {}));
  receive_one();
}

}  // namespace
}  // namespace cairn::net::test
