// A node that was paused or cut off passes on copies of requests whose calls have long ended.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/commit/rig.hpp"

namespace cairn::commit {
namespace {

enum class Delay : std::uint8_t { none, long_pause, failover };

class LateCopy : public testing::TestWithParam<Delay>, public Rig {
 protected:
  LateCopy() {
    report(0, finished(writer_of(1, 1)));
    settle();
    first = verdicts.at(1).txn;
  }

  void delay() {
    if (GetParam() == Delay::failover) fail_over();
    pass(GetParam() == Delay::none ? 0ms : lease + 1s);
    // The records of ended parties age as others come.
    for (PartyId other = 100; GetParam() == Delay::long_pause && other < 105; ++other) {
      report(0, {other, 0, "other", "job", "host"});
      pass(timing::report_life);
    }
    settle();
  }

  Ask with_turn(const Query& order) { return {.query = order, .turn = deliver({order}).again_with.value()}; }

  Report dated(Report report) const {
    report.date = relays[0].date();
    return report;
  }

  /// The party leaves the home that it has moved to.
  void leave(NodeId home, Report party) {
    party.serial += 2;
    party.gone = true;
    report(home, party);
    settle();
  }

  std::string owner() const { return Ledger(catalog).run("run").record.owner; }

  TxnId first = TxnId::none;
};

INSTANTIATE_TEST_SUITE_P(After, LateCopy, testing::Values(Delay::none, Delay::long_pause, Delay::failover));

TEST_P(LateCopy, OfAMarkLeavesALaterMark) {
  const Ask unpin = with_turn(query::Mark{first, {.pinned = false}});
  ASSERT_FALSE(deliver(unpin).again_with);
  ask(query::Mark{first, {.pinned = true}});
  delay();
  deliver(unpin);
  EXPECT_TRUE(Ledger(catalog).at(first).pinned);
}

TEST_P(LateCopy, OfAMarkThatWasNeverAnsweredLeavesALaterOneThatChangedNothing) {
  ask(query::Mark{first, {.pinned = true}});
  const Ask unpin = with_turn(query::Mark{first, {.pinned = false}});
  ask(query::Mark{first, {.pinned = true}});
  delay();
  deliver(unpin);
  EXPECT_TRUE(Ledger(catalog).at(first).pinned);
}

TEST_P(LateCopy, OfARefusedOrderIsNotTriedAgain) {
  const auto grant = [](std::uint64_t id) {
    return Grant{.id = CredentialId{id}, .name = "reader", .runs = {"run"}};
  };
  ASSERT_TRUE(ask(query::SaveGrant{grant(7)}).status.ok());
  const Ask twin = with_turn(query::SaveGrant{grant(8)});
  ASSERT_EQ(deliver(twin).status.code, Errc::refused);
  ask(query::Revoke{grant(7).id});
  delay();
  deliver(twin);
  EXPECT_EQ(Ledger(catalog).grants().size(), 1);
}

TEST_P(LateCopy, OfARefusedClaimDoesNotTakeTheRun) {
  const Report holder = claim_of(2, "job");
  const Report rival = dated(claim_of(3, "rival"));
  report(0, holder);
  Report moved = rival;
  ++moved.serial;
  report(1, moved);
  pass(1s);
  ASSERT_TRUE(verdicts.at(3).refusal());
  leave(0, holder);
  leave(1, moved);
  delay();
  report(2, rival);
  pass(2s);
  EXPECT_EQ(owner(), "job");
}

TEST_P(LateCopy, OfARefusedBeginDoesNotAbortTheNext) {
  ask(query::Mark{first, {true}});
  Report refused = dated(writer_of(2, 2));
  refused.writing->options.base = 1;
  report(1, refused);
  settle();
  ASSERT_TRUE(verdicts.at(2).refusal());
  leave(1, refused);
  delay();
  report(1, writer_of(3, 2));
  settle();
  // It may have moved on before the refusal reached it.
  refused.serial = 1;
  report(2, refused);
  settle();
  report(1, finished(writer_of(3, 2)));
  settle();
  EXPECT_EQ(verdicts.at(3).state, State::committed);
}

class OneTerm : public LateCopy {};

TEST_F(OneTerm, AClaimThatHasLeftDoesNotComeBack) {
  Report holder = claim_of(2, "job");
  report(0, holder);
  settle();
  holder.admitted = true;
  leave(0, holder);
  report(2, holder);
  report(1, claim_of(3, "next"));
  pass(2s);
  EXPECT_EQ(owner(), "next");
}

TEST_F(OneTerm, ARefusalWaitsForProofOfTheTerm) {
  Report heir = writer_of(2, 3);
  heir.writing->options.base = 2;
  slow_catalog = true;
  report(0, heir);
  settle();
  EXPECT_FALSE(verdicts.contains(2));
  slow_catalog = false;
  settle();
  EXPECT_EQ(verdicts.at(2).ending.code, Errc::not_found);
}

TEST_F(OneTerm, RanksThatGiveOneOrderNeedNoSecondTurn) {
  const query::Mark mark{first, {true}};
  const Ask earlier = with_turn(mark);
  EXPECT_FALSE(deliver(with_turn(mark)).again_with);
  EXPECT_FALSE(deliver(earlier).again_with);
}

}  // namespace
}  // namespace cairn::commit
