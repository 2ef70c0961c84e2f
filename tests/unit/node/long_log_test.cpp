#include "node/tasks/log_tasks.hpp"

#include <gtest/gtest.h>

#include "archive/incarnations.hpp"
#include "archive/log.hpp"
#include "archive/names.hpp"
#include "unit/node/memory_archive.hpp"

namespace cairn::node {
namespace {

TEST(LongLog, IsPassedInResultsThatFitInAMessage) {
  constexpr std::uint64_t entries = 70;
  constexpr std::uint64_t records_each = 64;
  const std::filesystem::path folder = testing::TempDir() + "/log-" + random_token(8);
  std::filesystem::create_directories(folder);
  const auto archive = archive::open({.url = folder});
  archive::initialise_log(*archive, {});
  commit::Record record{make_txn(1, mix(1)), "run", 0, "job", 0, 1, State::persisted};
  record.root = {{{{record.txn}}, 100, {0, 0b111}}, 0, 100};
  record.attributes =
      commit::PackedAttributes(Attributes{{"a", std::string(limits::attribute_bytes - 1, 0)}});
  for (std::uint64_t position = 1; position <= entries; ++position) {
    commit::LogPayload payload{.founding = 7};
    for (; payload.records.size() < records_each; ++record.version) payload.records.push_back(record);
    archive::append_log(*archive, position, {1, commit::encode_stored(payload)}, {});
  }

  commit::PublishTask task{.incarnation = 1, .position = 1, .payload = {.founding = 7}};
  VersionId next = 0;
  for (bool unfinished = true; unfinished;) {
    const commit::TaskResult result = publish(*archive, task, {}, {});
    ASSERT_LT(serial::encode(result).size(), limits::message_head_bytes / 4);
    for (const commit::Record& met : result.met) ASSERT_EQ(met.version, next++);
    task.position = result.position;
    unfinished = result.unfinished;
  }
  EXPECT_EQ(next, entries * records_each);
  EXPECT_EQ(task.position, entries + 2) << "it appends once, after them all";
  std::filesystem::remove_all(folder);
}

class Stretches : public testing::Test {
 protected:
  static constexpr std::uint64_t stretch = commit::AuditTask::stretch;
  static constexpr std::uint64_t start = stretch - 50;
  static constexpr std::uint64_t end = stretch + 20;

  Stretches() {
    for (std::uint64_t position = start; position < end; ++position)
      archive::append_log(store, position, entry, {});
  }
  std::optional<std::uint64_t> gap_from(std::uint64_t from) {
    return audit(store, {1, start, end, 0, from}, {}).gap;
  }

  const archive::LogEntry entry{1, commit::encode_stored(commit::LogPayload{.founding = 7})};
  MemoryArchive store;
};

TEST_F(Stretches, AStartListsNothingOfTheLog) {
  EXPECT_EQ(publish(store, {1, end, {.founding = 7}, false}, {}, {}).position, end);
  archive::create_entry(store, end, entry, false, {});  // Its writer has died before the head.
  EXPECT_EQ(publish(store, {1, start, {.founding = 7}, false}, {}, {}).position, end + 1);
  EXPECT_EQ(store.listed_of_log, 0U);
}

TEST_F(Stretches, AHeadThatHasStayedBehindALostOneProvesNoEnd) {
  std::vector<std::string> gone{archive::head_name(1, end - 1), archive::head_name(1, end - 9)};
  archive::write_head(store, {stretch, entry}, {});
  gone.push_back(archive::head_name(1, stretch));
  for (std::uint64_t position = stretch + 1; position < end - 1; ++position)
    gone.push_back(archive::log_name(position));
  store.remove_all(gone, {});
  EXPECT_EQ(archive::scan_log(store, start, {}, [](const archive::LogEntry&) {}, [](std::uint64_t) {}), end);
}

TEST_F(Stretches, AnAuditListsOnlyItsOwnButAlwaysSeesAPurge) {
  EXPECT_EQ(gap_from(stretch), std::nullopt);
  EXPECT_EQ(store.listed_of_log, end - stretch);
  store.unreadable = {archive::log_name(stretch + 3)};
  EXPECT_EQ(gap_from(0), std::nullopt);
  EXPECT_EQ(gap_from(stretch), stretch + 3);
  store.unreadable.clear();
  store.remove(archive::log_name(start), {});
  EXPECT_EQ(gap_from(stretch), start);
}

}  // namespace
}  // namespace cairn::node
