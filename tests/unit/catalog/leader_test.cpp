#include "catalog/leader.hpp"

#include <gtest/gtest.h>

namespace cairn::catalog {
namespace {

/// Four members have promised, and the first write is on its way to them.
struct FirstWrite : testing::Test {
  FirstWrite() {
    leader.enter(promise.state.promised);
    for (NodeId node = 0; node < 4; ++node) leader.admit(node, promise, 0ms);
    step(0ms);
  }

  void step(Millis now) {
    leader.tick(Membership(4), 60s, calls, now);
    leader.advance(calls, now);
  }

  const Reply promise{.granted = true, .state = {{1, 1}, first_head(1, {0, 1, 2, 3})}};
  Calls calls{0};
  Leader leader{0, promise, Doubt::none, {}};
};

TEST_F(FirstWrite, ASlowDiskGetsTheWholeTimeOfItsCall) {
  step(timing::patience + 1s);
  EXPECT_EQ(leader.defeat(), "");
  for (const Call& call : calls.take())
    leader.receive(call.request.to, call.ticket, {}, calls, timing::disk_call);
  step(timing::disk_call);
  EXPECT_NE(leader.defeat(), "");
}

TEST_F(FirstWrite, IsSentAgainOnceALaterHeartbeatIsAnswered) {
  const auto answer_checks = [this](Millis now) {
    int writes = 0;
    for (const Call& call : calls.take()) {
      if (std::holds_alternative<Append>(call.request.body))
        ++writes;
      else
        leader.receive(call.request.to, call.ticket, promise, calls, now);
    }
    step(now);
    return writes;
  };
  EXPECT_EQ(answer_checks(100ms), 4);
  EXPECT_EQ(answer_checks(200ms), 0);
  EXPECT_EQ(answer_checks(300ms), 4);
}

}  // namespace
}  // namespace cairn::catalog
