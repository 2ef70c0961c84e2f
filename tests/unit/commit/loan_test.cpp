// A version commits only once what it borrows has been found.
#include <gmock/gmock.h>

#include "unit/commit/rig.hpp"

namespace cairn::commit {
namespace {

struct Loans : testing::Test, Rig {
  Loans() {
    coordinator->set_wall_clock(1h);
    report(0, finished(writer_of(1, 1)));
    pass(100ms);
    settle();
    base = verdicts.at(1).txn;
    found = TaskResult{.holdings = {held_by(nodes)}, .packs = {.lenders = {base}}};
    loan = [this](const LoanTask& task) { return ++searches, task.own ? found : found_exactly; };
  }

  void begin(const WriteOptions& options) {
    heir.writing->options = options;
    report(0, heir);
    settle();
  }

  State finish() {
    report(0, finished(heir));
    pass(500ms);
    return verdicts.at(2).state;
  }

  void wait(Millis time) {
    for (; time > 0ms; time -= 500ms) report(0, heir), pass(500ms);
  }

  TxnId base = TxnId::none;
  Report heir = writer_of(2, 2);
  std::optional<TaskResult> found;
  std::optional<TaskResult> found_exactly;
  int searches = 0;
};

TEST_F(Loans, TheSearchRunsWhileTheRanksWrite) {
  begin({.base = 1});
  EXPECT_EQ(searches, 1);
  EXPECT_EQ(finish(), State::committed);
  EXPECT_EQ(searches, 1);
}

TEST_F(Loans, ACommitWaitsForASilentArchiveOnlyForWhatItBorrows) {
  found.reset();
  found_exactly = TaskResult{failure(Errc::unavailable, "silent")};
  begin({.base = 1});
  wait(4s);
  EXPECT_EQ(finish(), State::open);
  found_exactly = TaskResult{};
  EXPECT_EQ(finish(), State::committed);
}

TEST_F(Loans, WhatIsSafeNowhereIsRepairedFirst) {
  found = found_exactly = TaskResult{.packs = {.lacking = {{base}}}};
  std::set<TxnId> repaired;
  watch = [&](NodeId, const Relay::Effects& effects) {
    for (const auto& [id, task] : effects.started) {
      if (const auto* repair = std::get_if<RepairTask>(&task)) repaired = repair->lenders;
    }
  };
  repairs_end = false;
  begin({.base = 1});
  EXPECT_EQ(finish(), State::open);
  EXPECT_THAT(repaired, testing::ElementsAre(base));
}

TEST_F(Loans, TheHoldersOfWhatIsBorrowedAreAskedAfresh) {
  found->holdings = {held_by(3)};
  begin({.base = 1});
  dead = {2};
  EXPECT_EQ(finish(), State::open);
  dead = {3};
  EXPECT_EQ(finish(), State::committed);
}

TEST_F(Loans, DamageDuringTheWaitForThemHasTheSurveyRepeated) {
  found = found_exactly = TaskResult{failure(Errc::unavailable, "silent")};
  begin({.base = 1});
  ++facts[1].damage;
  EXPECT_EQ(finish(), State::open);
  bool surveyed = false;
  watch = [&](NodeId, const Relay::Effects& effects) {
    for (const auto& [id, task] : effects.started) {
      if (const auto* repair = std::get_if<RepairTask>(&task)) surveyed |= repair->awaited;
    }
  };
  ++facts[1].damage;
  pass(500ms);
  EXPECT_TRUE(surveyed);
}

TEST_F(Loans, ASearchThatHangsOnOneNodeMovesToAnother) {
  found.reset();
  watch = [this](NodeId node, const Relay::Effects& effects) {
    for (const auto& [id, task] : effects.started) {
      if (node != 0 && std::holds_alternative<LoanTask>(task)) relays[node].finished(id, {});
    }
  };
  begin({.base = 1});
  wait(15s);
  EXPECT_EQ(finish(), State::committed);
}

TEST_F(Loans, RecentBlocksAreReused) {
  coordinator->set_wall_clock(48h);
  begin({.reuse = 9});
  EXPECT_EQ(verdicts.at(2).lender, base);
}

TEST_F(Loans, OldBlocksAreSentAgain) {
  coordinator->set_wall_clock(96h);
  begin({.reuse = 9});
  EXPECT_EQ(verdicts.at(2).lender, TxnId::none);
}

TEST_F(Loans, SoAreOldFiles) {
  coordinator->set_wall_clock(96h);
  begin({.base = 1});
  EXPECT_THAT(ask(query::MayBorrow{"run", 2}).checked.value().message, testing::HasSubstr("days old"));
}

TEST_F(Loans, BlocksThatASilentArchiveHasAreSentAgainWhateverTheDeadline) {
  found.reset();
  found_exactly = TaskResult{};
  begin({.deadline = 2s, .reuse = 9});
  wait(3500ms);
  EXPECT_EQ(verdicts.at(2).lender, TxnId::none);
  EXPECT_EQ(finish(), State::committed);
}

}  // namespace
}  // namespace cairn::commit
