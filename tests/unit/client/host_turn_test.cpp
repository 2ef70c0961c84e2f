#include "client/context/host_turn.hpp"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>
#include <future>

#include "base/threads.hpp"

namespace cairn::client {
namespace {

class HostTurns : public testing::TestWithParam<HostTurn::Work> {
 protected:
  HostTurns() {
    sched_getaffinity(0, sizeof cores_, &cores_);
    cpu_set_t one{};
    CPU_SET(sched_getcpu(), &one);
    sched_setaffinity(0, sizeof one, &one);
    paused_.stop();
  }
  ~HostTurns() override { sched_setaffinity(0, sizeof cores_, &cores_); }

  std::vector<HostTurn> take_all(net::Network& network) {
    std::vector<HostTurn> turns;
    while (turns.size() < HostTurn::at_once(GetParam()))
      turns.emplace_back(network, GetParam(), version_, [] { ADD_FAILURE() << "a turn was free"; });
    return turns;
  }

  cpu_set_t cores_{};
  const TxnId version_{random_u64()};
  net::Network paused_{std::string(32, 's'), 1};  ///< Its timers never fire.
};

TEST_P(HostTurns, OneMoreGetsTheTurnThatEnds) {
  auto turns = take_all(paused_);
  const HostTurn next(paused_, GetParam(), version_, [&] { turns.pop_back(); });
  EXPECT_EQ(turns.size() + 1, HostTurn::at_once(GetParam()));
  const auto give_up = [] { fail(Errc::unavailable, "cancelled"); };
  EXPECT_THROW(HostTurn(paused_, GetParam(), version_, give_up), Unavailable);
}

TEST_P(HostTurns, ThoseWhoCameFirstKnowOfACrowd) {
  const HostCrowd first(version_);
  const HostCrowd second(version_);
  const HostCrowd stranger(TxnId{random_u64()});
  EXPECT_FALSE(first.gathered() || second.gathered());
  {
    const HostCrowd third(version_);
    const HostCrowd fourth(version_);
    for (const HostCrowd* rank : {&first, &second, &third, &fourth, &first}) EXPECT_TRUE(rank->gathered());
    EXPECT_FALSE(stranger.gathered());
  }
  EXPECT_FALSE(first.gathered());
}

TEST_P(HostTurns, AnotherVersionHasItsOwn) {
  const auto turns = take_all(paused_);
  EXPECT_FALSE(HostTurn(paused_, GetParam(), TxnId{random_u64()}, [] {}).had_to_wait());
}

TEST_P(HostTurns, PausedHoldersOnlyDelayTheRest) {
  const auto turns = take_all(paused_);
  EXPECT_TRUE(HostTurn(paused_, GetParam(), version_, [] {}).had_to_wait());
}

TEST_P(HostTurns, AForkedChildKeepsNone) {
  auto turns = take_all(paused_);
  const pid_t child = ::fork();
  if (child == 0) ::_exit(::raise(SIGSTOP));
  ASSERT_GT(child, 0);
  ::waitpid(child, nullptr, WUNTRACED);
  turns.clear();
  EXPECT_FALSE(HostTurn(paused_, GetParam(), version_, [] {}).had_to_wait());
  ::kill(child, SIGKILL);
  ::waitpid(child, nullptr, 0);
}

/// Until the timers that were set before, for no longer, have fired.
void let_pass(net::Network& network, Millis time) {
  const auto fired = std::make_shared<std::promise<void>>();
  network.schedule(time + net::tuning::tick, [fired] { fired->set_value(); });
  fired->get_future().wait();
}

TEST_P(HostTurns, NobodyKeepsOneForLong) {
  net::Network running(std::string(32, 's'), 1);
  const auto kept = take_all(running);
  let_pass(running, HostTurn::longest);
  take_all(paused_);
}

TEST_P(HostTurns, AnIdleThreadLosesIts) {
  net::Network running(std::string(32, 's'), 1);
  std::jthread idle = start_thread([](const std::stop_token& stop) { sleep_for(Millis::max(), stop); });
  auto kept = take_all(paused_);
  for (HostTurn& turn : kept) turn.end_when_idle(running, idle);
  let_pass(running, 0ms);
  let_pass(running, 0ms);  // Its start may have counted as work.
  take_all(paused_);
}

INSTANTIATE_TEST_SUITE_P(, HostTurns, testing::Values(HostTurn::Work::packing, HostTurn::Work::reading));

}  // namespace
}  // namespace cairn::client
