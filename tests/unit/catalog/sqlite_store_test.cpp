#include "catalog/sqlite_store.hpp"

#include <spdlog/spdlog.h>

#include <fstream>

#include "cluster.hpp"

namespace cairn::catalog {
namespace {

Records records_of(Store& store, std::size_t page_bytes = 100) {
  Records records;
  for (std::optional<std::string> from = ""; from;) {
    Page page = store.read(*from, page_bytes);
    for (const Change& record : page.records) EXPECT_TRUE(records.emplace(record.key, *record.value).second);
    from = std::move(page.next);
  }
  return records;
}

const Head head = first_head(1, {0, 1, 2, 3});

TEST(SqliteStore, AnUnfinishedCopyChangesNothing) {
  const Scratch folder;
  const Records old{{std::string("\0\xff", 2), "x"}, {"a", ""}, {"b", std::string(500, 'b')}};
  import_state(folder.path, head, old);
  const std::vector<Change> page{{"new", "1"}};
  open_store(folder.path)->stage(true, page);

  auto store = open_store(folder.path);
  EXPECT_EQ(records_of(*store), old);
  EXPECT_EQ(store->state().head, head);
  store->stage(true, std::vector<Change>{{"c", "1"}, {"d", "1"}});
  store->stage(false, std::vector<Change>{{"c", std::nullopt}, {"d", "2"}});
  store->install({.promised = {1, 7}, .head = head});
  store.reset();
  store = open_store(folder.path);
  EXPECT_EQ(records_of(*store), (Records{{"d", "2"}}));
  EXPECT_EQ(store->state().promised.number, 7U);
}

// After a failed sync, some of that log may be only in the kernel's cache.
TEST(SqliteStore, NothingRestsOnTheLogOfAnEarlierOpening) {
  const Scratch first;
  const Scratch second;
  const Scratch third;
  import_state(first.path, head, {});
  const auto earlier = open_store(first.path);
  earlier->save(earlier->state(), std::vector<Change>{{"a", "1"}});
  std::filesystem::copy(first.path, second.path, std::filesystem::copy_options::recursive);
  const auto reopened = open_store(second.path);
  std::filesystem::copy(second.path, third.path, std::filesystem::copy_options::recursive);
  std::filesystem::remove(store_file(third.path) += "-wal");
  EXPECT_EQ(records_of(*open_store(third.path)), (Records{{"a", "1"}}));
}

TEST(SqliteStore, AFlippedBitLeavesItWholeOrEmpty) {
  spdlog::set_level(spdlog::level::err);
  const Scratch folder;
  Records records;
  for (int i = 0; i < 40; ++i) records[std::to_string(i)] = random_token(60);
  import_state(folder.path, head, records);
  const std::string sound = read_file(store_file(folder.path));

  int emptied = 0;
  for (std::size_t byte = 0; byte < sound.size(); byte += byte < 128 ? 1 : 101) {
    std::string damaged = sound;
    damaged[byte] = static_cast<char>(damaged[byte] ^ (1 << byte % 8));
    std::ofstream(store_file(folder.path), std::ios::binary) << damaged;
    const auto store = open_store(folder.path);
    const bool empty = store->state() == Durable{};
    emptied += empty;
    ASSERT_EQ(records_of(*store), empty ? Records{} : records) << byte;
    ASSERT_TRUE(empty || store->state().head == head) << byte;
  }
  EXPECT_GT(emptied, 40);
  spdlog::set_level(spdlog::level::info);
}

}  // namespace
}  // namespace cairn::catalog
