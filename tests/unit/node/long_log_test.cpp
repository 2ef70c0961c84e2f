#include "node/tasks/log_tasks.hpp"

#include <gtest/gtest.h>

#include "archive/log.hpp"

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

}  // namespace
}  // namespace cairn::node
