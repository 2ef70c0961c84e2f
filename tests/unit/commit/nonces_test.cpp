#include "commit/protocol/nonces.hpp"

#include <gmock/gmock.h>

#include "unit/commit/rig.hpp"

namespace cairn::commit {
namespace {

class Nonces : public testing::Test, public Rig {
 protected:
  /// Runs node 0's side of the protocol until it is told to build, and leaves that build unanswered.
  std::pair<TaskId, BuildTask> next_build() {
    for (int round = 0; round < 100; ++round) {
      for (Relay& relay : relays) {
        relay.pass(100ms);
        Relay::Effects effects = relay.take(facts[0]);
        if (effects.batch) coordinator->receive(std::move(*effects.batch));
        if (effects.started.empty()) continue;
        builder = &relay;
        return {effects.started[0].first, std::get<BuildTask>(effects.started[0].second)};
      }
      coordinator->pass(100ms);
      downward();
    }
    throw std::runtime_error("no build was started");
  }

  Relay* builder = nullptr;
};

TEST_F(Nonces, TwoProcessesThatTwoCoordinatorsAdmitAsOneRankDiffer) {
  report(0, writer_of(1, 1, 0, 2));
  settle();
  relays[0] = Relay(0, boot_of(0), lease);
  fail_over();
  report(1, writer_of(2, 1, 0, 2));
  settle();
  ASSERT_EQ(verdicts.at(2).state, State::open);
  ASSERT_EQ(verdicts.at(1).txn, verdicts.at(2).txn);
  EXPECT_THAT((std::set{0U, verdicts.at(1).nonce, verdicts.at(2).nonce}), testing::SizeIs(3));
}

TEST_F(Nonces, NoneLeavesTheCoordinatorBeforeItsReservationIsDurable) {
  report(0, writer_of(1, 1, 0, 2));
  settle();
  fail_over();
  slow_catalog = true;
  report(1, writer_of(2, 1, 1, 2));
  settle();
  EXPECT_FALSE(verdicts.contains(2));
  slow_catalog = false;
  settle();
  EXPECT_EQ(verdicts.at(2).nonce, 2 * nonces_per_block);
}

TEST_F(Nonces, EveryBuildHasItsOwnBlockAcrossRetriesAndFailovers) {
  report(0, finished(writer_of(1, 1)));
  std::set<std::uint32_t> blocks;
  for (int build = 0; build < 6; ++build) {
    const auto [id, task] = next_build();
    EXPECT_EQ(task.nonces % nonces_per_block, 0U);
    EXPECT_TRUE(blocks.insert(task.nonces).second) << "build " << build;
    build % 3 == 2 ? fail_over() : builder->finished(id, {failure(Errc::unavailable, "a node died")});
  }
  EXPECT_FALSE(blocks.contains(0));
}

TEST_F(Nonces, AVersionThatHasUsedThemAllIsAborted) {
  report(0, writer_of(1, 1, 0, 2));
  settle();
  Ledger ledger(catalog);
  Record record = ledger.at(verdicts.at(1).txn);
  record.nonce_blocks = last_nonce_block;
  ledger.save(record);
  for (const auto& change : ledger.take_changes()) catalog[change.key] = change.value.value();
  fail_over();
  settle();
  EXPECT_THAT(verdicts.at(1).ending.message, testing::HasSubstr("index builds and coordinators"));
}

}  // namespace
}  // namespace cairn::commit
