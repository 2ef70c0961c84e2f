#include "commit/drain/overtaking.hpp"

#include <gmock/gmock.h>

#include "commit/ledger/archived_catalog.hpp"
#include "unit/commit/rig.hpp"

namespace cairn::commit {
namespace {

/// Versions 1 to 4 are committed, and 2 is an heir of 1.
class Overtaking : public testing::Test {
 protected:
  Overtaking() {
    for (VersionId version = 1; version <= 4; ++version) {
      Record record{txn_of(version), "r", version, "job", 0, 1, State::committed, version};
      record.root = {{{{record.txn}}, 100, Rig::everywhere}, 0, 100};
      record.revision = 1;
      if (version == 2) record.base = Base{1, txn_of(1)};
      ledger.save(record);
    }
    remains.take(0, "");
  }

  /// Returns the entry's payload.
  std::string persist(const std::vector<VersionId>& versions) {
    LogPayload payload{.founding = 7};
    for (const VersionId version : versions)
      payload.records.emplace_back(ledger.at(txn_of(version))).state = State::persisted;
    payload.places = places_to_keep(ledger, payload.records);
    for (const Record& record : payload.records) ledger.save(record);
    return encode_stored(payload);
  }

  Ledger ledger{{}};
  Remains remains;
};

TEST_F(Overtaking, HeirsGiveWayWithTheirBase) {
  EXPECT_THAT(giving_way(ledger, {txn_of(1)}), testing::ElementsAre(txn_of(1), txn_of(2)));
}

TEST_F(Overtaking, VersionsInTheirTurnNeedNoPlace) {
  EXPECT_THAT(parse_log_payload(persist({1, 2, 3})).places, testing::IsEmpty());
}

TEST_F(Overtaking, APlaceOutlivesTheEntryThatFirstKeptIt) {
  persist({3});
  remains.skip(2);
  remains.take(1, persist({4}));
  EXPECT_THROW(ArchivedCatalog(remains).answer(query::Open{"r", 1}), Unavailable);
}

TEST_F(Overtaking, APlaceOutlivesEveryOtherRecordOfItsRun) {
  persist({3});
  remains.skip(2);
  remains.take(1, persist({}));
  Ledger recovered({});
  found(recovered, remains, Membership(Rig::nodes));
  EXPECT_EQ(recovered.at(txn_of(1)).state, State::committed);
  EXPECT_THROW(ArchivedCatalog(remains).answer(query::Open{"r", 1}), Unavailable);
}

TEST_F(Overtaking, ALateVersionDoesNotVouchForAGap) {
  persist({3, 4});
  remains.skip(2);
  remains.take(1, persist({1, 2}));
  EXPECT_THROW(ArchivedCatalog(remains).answer(query::Newest{"r"}), Corrupt);
}

/// Version 2 drains at once, and version 1's tries end as the test says.
class OvertakingAFailedDrain : public testing::Test {
 protected:
  OvertakingAFailedDrain() {
    rig.log_answers = rig.packs_are_whole = true;
    rig.fail_over();
    rig.settle();
    rig.watch = [this](NodeId node, const Relay::Effects& effects) {
      for (const auto& [id, task] : effects.started) {
        const auto* drain = std::get_if<DrainTask>(&task);
        if (drain == nullptr) continue;
        const TxnId txn = drain->portion.root.segment.id.pack.txn;
        if (!first) first = txn;
        std::uint64_t& order = highest_order.at(txn == first ? 0 : 1);
        order = std::max(order, drain->order);
        if (txn != first) {
          rig.relays[node].finished(id, {});
        } else if (failures > 0) {
          --failures;
          rig.relays[node].finished(
              id, {.status = {Errc::unavailable, "no answer"}, .unread_without = unread_without});
        }
      }
    };
    commit(1);
  }

  void commit(VersionId version) {
    rig.report(0, finished(writer_of(version, version)));
    rig.settle();
  }
  void pass_a_minute_with(NodeId nodes) {
    for (int step = 0; step < 600; ++step) {
      rig.coordinator->pass(100ms);
      for (NodeId node = 0; node < nodes; ++node) {
        rig.relays[node].pass(100ms);
        rig.upward(node);
      }
      rig.downward();
    }
  }
  bool passed_with(NodeId nodes) {
    pass_a_minute_with(nodes);
    return rig.ask(query::Open{"run", 2}).records.front().state == State::persisted;
  }

  Rig rig;
  std::optional<TxnId> first;
  std::vector<NodeId> unread_without;
  std::array<std::uint64_t, 2> highest_order{};
  int failures = 1'000'000;  ///< The try after those never ends.
};

TEST_F(OvertakingAFailedDrain, AFailedUploadLetsNonePass) {
  commit(2);
  EXPECT_FALSE(passed_with(2));
  EXPECT_LT(highest_order[0], highest_order[1]);
  unread_without = {2, 3};
  EXPECT_TRUE(passed_with(2));
  EXPECT_EQ(highest_order[0], highest_order[1]);
}

// Parity covers one node, so a read that fails then has met something else, such as a bad link.
TEST_F(OvertakingAFailedDrain, TakesMoreThanOneDeadNode) {
  commit(2);
  unread_without = {3};
  EXPECT_FALSE(passed_with(3));
}

TEST_F(OvertakingAFailedDrain, TakesMoreThanOneFailedRead) {
  commit(2);
  pass_a_minute_with(2);
  unread_without = {2, 3};
  failures = 1;
  EXPECT_FALSE(passed_with(2));
}

TEST_F(OvertakingAFailedDrain, EndsWhenTheNodesReturn) {
  pass_a_minute_with(2);
  unread_without = {2, 3};
  failures = 2;
  pass_a_minute_with(2);
  pass_a_minute_with(Rig::nodes);
  commit(2);
  EXPECT_FALSE(passed_with(Rig::nodes));
}

}  // namespace
}  // namespace cairn::commit
