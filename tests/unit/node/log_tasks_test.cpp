#include "node/tasks/log_tasks.hpp"

#include <gmock/gmock.h>

#include "archive/incarnations.hpp"
#include "archive/log_format.hpp"
#include "archive/names.hpp"
#include "archive/reserve.hpp"
#include "archive/verdicts.hpp"
#include "client/cluster/record_copies.hpp"
#include "unit/commit/samples.hpp"
#include "unit/node/memory_archive.hpp"

namespace cairn::node {
namespace {

using archive::log_name;

class Publishing : public testing::Test {
 protected:
  Publishing() {
    archive::initialise_log(store, {});
    enter(1, 1);
  }

  static commit::LogPayload payload_of(Incarnation incarnation) { return {100 + incarnation}; }
  void enter(Incarnation incarnation, std::uint64_t position) {
    archive::append_log(store, position, {incarnation, commit::encode_stored(payload_of(incarnation))}, {});
  }
  commit::TaskResult append(Incarnation incarnation, std::uint64_t position) {
    commit::LogPayload payload = payload_of(incarnation);
    payload.records = {commit::sample_record()};
    payload.records[0].version = position;
    return publish(store, {incarnation, position, payload}, [](const archive::Patience&) {}, {});
  }
  void supersede_and_purge() {
    enter(2, 2);
    append(2, 3);
    store.remove(log_name(2), {});
  }

  MemoryArchive store;
};

TEST_F(Publishing, AnEntryThatIsOnlyVisibleIsNotPassed) {
  append(1, 2);
  const auto scan = [&] { return publish(store, {1, 2, payload_of(1), false}, {}, {}); };
  EXPECT_EQ(scan().position, 3);
  store.unsynced = archive::log_prefix;
  EXPECT_THROW(scan(), Unavailable);
}

TEST_F(Publishing, AnUnreadableEntryIsAGapAndGoesOnlyAfterTheMend) {
  for (std::uint64_t position = 2; position < 6; ++position) append(1, position);
  store.unreadable = {log_name(2), log_name(5)};
  EXPECT_EQ(audit(store, {1, 0, 6}, {}).gap, 2);
  EXPECT_THAT(store.list(archive::log_prefix, {}), testing::Contains(log_name(2)));
  append(1, 6);
  EXPECT_EQ(audit(store, {1, 6, 7}, {}).gap, std::nullopt);
  for (std::uint64_t position = 2; position < 7; ++position)
    EXPECT_NE(store.get(log_name(position), {}).has_value(), store.unreadable.contains(log_name(position)));
}

TEST_F(Publishing, SeveralPrunesEnterAnArchiveThatHasNoFileLeft) {
  audit(store, {1, 0, 2}, {});
  commit::LogPayload payload = payload_of(1);
  payload.records = {commit::sample_record()};
  payload.records[0].state = State::pruned;
  for (std::uint64_t position = 2; position < 6; ++position) {
    store.fill_up();
    EXPECT_THROW(publish(store, {1, position, payload_of(1)}, {}, {}), Unavailable);
    EXPECT_EQ(publish(store, {1, position, payload}, {}, {}).position, position + 1);
  }
}

TEST_F(Publishing, SoDoesTheEntryThatTakesAnOlderCopy) {
  archive::keep_reserve(store, {});
  store.fill_up();
  EXPECT_EQ(publish(store, {1, 10, payload_of(1), true, {}, true}, {}, {}).position, 11);
}

TEST_F(Publishing, SoDoesOneThatMendsAGap) {
  archive::keep_reserve(store, {});
  store.fill_up();
  commit::LogPayload payload = payload_of(1);
  payload.copies = {commit::sample_record()};
  EXPECT_EQ(publish(store, {1, 2, payload}, {}, {}).position, 3);
}

TEST_F(Publishing, AnUnreadablePartOfTheReserveStopsNoDrainAndNoAudit) {
  archive::keep_reserve(store, {});
  store.unreadable = {"reserve", "reserve.9"};
  store.remove("reserve.1", {});
  archive::restore_reserve(store, {});
  EXPECT_EQ(store.puts["reserve.9"], 2);
  EXPECT_TRUE(store.get("reserve.1", {}));
  EXPECT_NO_THROW(audit(store, {1, 0, 2}, {}));
}

TEST_F(Publishing, TheOneFileOfAnEarlierReleaseIsNoWholeReserve) {
  store.create(archive::reserve_name, std::string(128 * KiB, 'x'), {});
  audit(store, {1, 0, 2}, {});
  EXPECT_THAT(store.list(archive::reserve_name, {}), testing::SizeIs(16));
  archive::keep_reserve(store, {});
  EXPECT_THAT(store.puts, testing::Each(testing::Pair(testing::_, 1)));
}

TEST_F(Publishing, AReserveThatIsAllSpentIsPutBackBeforePacks) {
  archive::keep_reserve(store, {});
  const auto parts = store.list(archive::reserve_name, {});
  EXPECT_THROW(archive::write_with_reserve(store, {}, [] { fail(Errc::unavailable, "it is full"); }),
               Unavailable);
  ASSERT_THAT(store.list(archive::reserve_name, {}), testing::IsEmpty());
  archive::restore_reserve(store, {});
  EXPECT_EQ(store.list(archive::reserve_name, {}), parts);
}

TEST_F(Publishing, AVerdictWhoseReplyWasLostIsStillWonWithTheReserve) {
  archive::keep_reserve(store, {});
  const Incarnation next = archive::reserve_incarnation(store, 0, {});
  std::vector<bool> verdicts;
  archive::write_with_reserve(store, {}, [&] {
    verdicts.push_back(archive::win_verdict(store, next, {}));
    if (verdicts.size() == 1) fail(Errc::unavailable, "the reply is lost");
  });
  EXPECT_THAT(verdicts, testing::ElementsAre(true, true));
}

TEST_F(Publishing, AnUnreadableBulletinHoldsUpNoCoordinator) {
  archive::write_bulletin(store, {2, {1, commit::encode_stored(payload_of(1))}}, {});
  store.unreadable = {store.list(archive::incarnations_prefix, {}).front()};
  ASSERT_THAT(*store.unreadable.begin(), testing::EndsWith("bulletin"));
  EXPECT_EQ(publish(store, {1, 2, payload_of(1), false}, {}, {}).position, 2);
}

TEST_F(Publishing, OldBulletinsGoButNeverTheLatest) {
  for (std::uint64_t position = 2; position < 70; ++position) {
    if (position < 30) archive::write_bulletin(store, {position, {1, "news"}}, {});
    append(1, position);
  }
  EXPECT_THAT(store.list("", {}), testing::Contains(testing::EndsWith("bulletin")).Times(1));
  EXPECT_EQ(archive::read_bulletin(store, archive::list_incarnations(store, {}), 1, {}).value().position, 29);
}

TEST_F(Publishing, ASupersededClusterLeavesAPurgedPositionAlone) {
  supersede_and_purge();
  EXPECT_TRUE(audit(store, {1, 0, 2}, {}).lacks_head);
  EXPECT_TRUE(append(1, 2).superseded);
  // Older releases wrote no heads.
  for (const Incarnation incarnation : {1, 2}) store.remove(archive::head_name(incarnation, 3), {});
  EXPECT_TRUE(append(1, 2).superseded);
  EXPECT_FALSE(store.get(log_name(2), {}));
}

TEST_F(Publishing, APruneOutlastsTheLateCopyOfAnOldRecord) {
  commit::LogPayload payload = payload_of(1);
  commit::Record& record = payload.records.emplace_back(commit::sample_record());
  archive::append_log(store, 2, {1, commit::encode_stored(payload)}, {});
  record.state = State::pruned;
  ++record.revision;
  store.paused_put = client::record_copy_name(record.txn);
  store.before_put = [&] { publish(store, {1, 3, payload}, [](const archive::Patience&) {}, {}); };
  audit(store, {1, 0, 3}, {});
  const auto copy = archive::decode_log_entry(number_of(record.txn), store.get(store.paused_put, {}).value());
  EXPECT_EQ(commit::parse_log_payload(copy.payload).records.at(0).state, State::pruned);
}

TEST_F(Publishing, AnAppendThatWasPausedUntilAfterAPurgeIsNotAcknowledged) {
  store.before_create = [this] { supersede_and_purge(); };
  EXPECT_TRUE(append(1, 2).superseded);
}

TEST_F(Publishing, ACatalogThatIsBehindMeetsTheEntriesAfterAPurgedOne) {
  for (const int position : {2, 3}) append(1, position);
  store.remove(log_name(2), {});
  const commit::TaskResult result = append(1, 2);
  ASSERT_EQ(result.met.size(), 1U);
  EXPECT_EQ(result.met[0].version, 3U);
  EXPECT_EQ(result.position, 5U);
}

TEST_F(Publishing, AReservationIsAsYoungAsTheLastEntry) {
  ASSERT_EQ(archive::reserve_incarnation(store, 0, {}), 2U);
  const auto old = store.list("", {});
  append(1, 2);
  for (const std::string& name : old) {
    if (name != archive::head_name(1, 2)) store.remove(name, {});
  }
  EXPECT_EQ(archive::reserve_incarnation(store, 0, {}), 3U);
}

TEST_F(Publishing, NoObjectGathersVersionsAndFewAreLeft) {
  ASSERT_EQ(archive::reserve_incarnation(store, 0, {}), 2U);
  for (std::uint64_t position = 2; position < 100; ++position) ASSERT_FALSE(append(1, position).superseded);
  // Eight heads, and the one that shows that the name has moved on.
  EXPECT_THAT(store.puts, testing::Each(testing::Pair(testing::_, testing::Le(9))));
  EXPECT_THAT(store.list(archive::incarnations_prefix, {}), testing::SizeIs(6));

  store.remove(log_name(99), {});
  EXPECT_EQ(archive::scan_log(store, 90, {}, [](const archive::LogEntry&) {}), 100U);
}

TEST_F(Publishing, TheHeadOfAnOlderReleaseCountsUntilItIsReplaced) {
  for (std::uint64_t position = 2; position < 20; ++position) append(1, position);
  const std::string last = store.get(log_name(19), {}).value();
  for (const std::string& name : store.list(archive::incarnations_prefix, {})) store.remove(name, {});
  store.remove(log_name(19), {});
  store.create("incarnations/0000000001.head", last, {});
  EXPECT_EQ(append(1, 19).position, 21U);

  for (std::uint64_t position = 21; position < 25; ++position) append(1, position);
  EXPECT_FALSE(store.get("incarnations/0000000001.head", {}));
}

TEST_F(Publishing, AnOlderCopyTakesAnEntryOnlyIfToldTo) {
  // The second is the copy from before a recovery.
  for (const Incarnation incarnation : {1, 2}) {
    const std::uint64_t position = std::uint64_t{10} * incarnation;
    EXPECT_TRUE(append(incarnation, position).behind);
    EXPECT_THROW(demand_log_end(store, position, {}), Refused);
    EXPECT_FALSE(store.get(log_name(position), {}));
    commit::PublishTask task{incarnation, position, payload_of(incarnation), true, {}, true};
    if (incarnation > 1) {
      EXPECT_THROW(publish(store, task, {}, {}), Invalid);
      task.payload.copies.emplace_back(commit::sample_record()).version = 11;  // The first has logged it.
    }
    EXPECT_EQ(publish(store, task, {}, {}).position, position + 1);
    EXPECT_THAT(commit::parse_log_payload(archive::read_log(store, position, {}).value().payload).copies,
                testing::IsEmpty());
    EXPECT_EQ(append(incarnation, position + 1).position, position + 2);
  }
}

TEST_F(Publishing, OnlyAnAncestorsLogUpToTheForkIsABackup) {
  archive::append_log(
      store, 2,
      {1, commit::encode_stored(commit::LogPayload{
              .founding = 101, .records = {commit::sample_record()}, .ancestors = commit::Ancestors()})},
      {});
  const auto take = [&](commit::Ancestors ancestors) {
    // A version in common proves nothing.
    const commit::LogPayload payload{
        .founding = 102, .copies = {commit::sample_record()}, .ancestors = std::move(ancestors)};
    return attempt([&] { return publish(store, {2, 9, payload, true, {}, true}, {}, {}); }).code();
  };
  EXPECT_EQ(take({{77, 3}}), Errc::invalid);
  EXPECT_EQ(take({{101, 2}}), Errc::invalid);
  EXPECT_FALSE(store.get(log_name(9), {}));
  EXPECT_EQ(take({{101, 3}}), Errc::ok);
}

TEST_F(Publishing, AnAuditFindsTheAncestorsOfAnEarlierReleasesCatalog) {
  append(1, 2);
  enter(2, 3);
  enter(3, 4);
  // A purge leaves only the head of the first.
  for (const int position : {1, 2}) store.remove(log_name(position), {});
  EXPECT_EQ(audit(store, {3, 3, 5, 103}, {}).ancestors, (commit::Ancestors{{101, 3}, {102, 4}}));
  EXPECT_FALSE(audit(store, {3, 3, 5, 999}, {}).ancestors);
  EXPECT_FALSE(audit(store, {3, 3, 5}, {}).ancestors);
}

TEST_F(Publishing, AnotherClustersArchiveOrAnEmptyOneIsLeftAlone) {
  EXPECT_THROW(publish(store, {1, 9, {.founding = 999}}, {}, {}), Refused);
  EXPECT_EQ(append(2, 9).status.code, Errc::refused);
  EXPECT_FALSE(store.get(log_name(9), {}));
  enter(2, 2);
  EXPECT_THROW(publish(store, {1, 9, {.founding = 999}}, {}, {}), Refused);
  for (const std::string& name : store.list("", {})) store.remove(name, {});
  EXPECT_THROW(append(1, 9), Refused);
  EXPECT_THAT(store.list("", {}), testing::IsEmpty());
}

TEST_F(Publishing, AStrangersArchiveThatGoesWhileItIsReadHaltsNothing) {
  MemoryArchive empty;
  for (const MemoryArchive* next : {&store, &empty}) {
    for (const Incarnation theirs : {1, 2}) {
      for (std::size_t looks = 0;; ++looks) {
        MemoryArchive mount;
        archive::initialise_log(mount, {});
        const commit::LogPayload strangers{.founding = 999, .ancestors = commit::Ancestors()};
        archive::append_log(mount, 1, {theirs, commit::encode_stored(strangers)}, {});
        mount.become(*next, looks);
        auto result = attempt([&] { return publish(mount, {1, 2, payload_of(1)}, {}, {}); });
        EXPECT_FALSE(result.ok() && result.value().superseded) << theirs << " after " << looks;
        if (!mount.has_changed()) break;
      }
    }
  }
}

}  // namespace
}  // namespace cairn::node
