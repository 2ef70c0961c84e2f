#include "node/index/key_spool.hpp"

#include <gtest/gtest.h>

#include <random>

#include "client/segments/key_chunks.hpp"

namespace cairn::node {
namespace {

using Entries = std::vector<std::pair<std::string, std::string>>;

/// Every writer has every seventh key, so those repeat, and a third of the others.
Entries entries_of(commit::PartyId writer) {
  Entries entries;
  for (std::uint64_t i = 0; i < 9000; ++i) {
    if (i % 7 == 0 || i % 3 == writer)
      entries.emplace_back(fmt::format("{:06}", i), fmt::format("{}-{}", writer, mix(i)));
  }
  return entries;
}

protocol::PutKeys message_of(commit::PartyId writer) {
  protocol::PutKeys message{writer};
  client::ChunkWriter chunks([&](protocol::KeyChunk chunk) { message.chunks.push_back(std::move(chunk)); });
  for (const auto& [key, value] : entries_of(writer)) chunks.add(key, value);
  chunks.finish();
  message.total_chunks = message.chunks.size();
  return message;
}

Entries fetch_all(const KeySpool& shelf, protocol::FetchKeys request) {
  Entries found;
  for (;;) {
    const protocol::KeyPage page = shelf.fetch(request);
    for (const auto run = read_page(page, request.from, request.to); run->next();)
      found.emplace_back(run->key(), run->value());
    if (!page.next) return found;
    request.from = *page.next;
  }
}

struct Setting {
  std::string folder;
  std::size_t memory_bytes;
};

TEST(KeySpool, AHubsListHasItsNeighboursEntries) {
  KeySpool shelf(testing::TempDir(), GiB);
  shelf.put(message_of(0));
  Entries expected = entries_of(0);
  std::vector<std::unique_ptr<format::Cursor>> neighbours;
  for (const commit::PartyId writer : {1, 2}) {
    format::RunBuilder run;
    for (const auto& [key, value] : entries_of(writer))
      run.add(key, value), expected.emplace_back(key, value);
    neighbours.push_back(format::read_run(run.finish()));
  }
  const std::uint64_t list = shelf.merge({.writers = {0}, .page_bytes = GiB}, {}, std::move(neighbours)).list;
  Entries found = fetch_all(shelf, {.list = list, .bytes = 5000});
  EXPECT_TRUE(std::ranges::is_sorted(found, {}, &Entries::value_type::first));
  std::ranges::sort(found);
  std::ranges::sort(expected);
  EXPECT_EQ(found, expected);
}

TEST(KeySpool, MergesTheSameEntriesWhereverTheyAreKept) {
  Entries expected;
  for (const commit::PartyId writer : {0, 1, 2})
    std::ranges::copy(entries_of(writer), std::back_inserter(expected));
  std::ranges::sort(expected);
  std::erase_if(expected,
                [](const auto& entry) { return entry.first < "000700" || entry.first >= "008400"; });

  const std::string temporary = testing::TempDir();
  for (const auto& [folder, memory_bytes] :
       {Setting{temporary, GiB}, {temporary, 70 * KiB}, {temporary, 0}, {temporary + "/no-such-folder", 0}}) {
    KeySpool shelf(folder, memory_bytes);
    for (const commit::PartyId writer : {0, 1, 2}) shelf.put(message_of(writer));
    const std::uint64_t list = shelf.merge({{0, 1, 2}}, {}).list;
    for (const std::uint64_t page_bytes : {1, 5000, 1'000'000})
      EXPECT_TRUE(fetch_all(shelf, {list, "000700", "008400", page_bytes}) == expected) << memory_bytes;
  }
}

TEST(KeySpool, LongListsAreMergedAsTheyAreFetched) {
  KeySpool shelf(testing::TempDir(), 0);
  for (const commit::PartyId writer : {0, 1, 2}) shelf.put(message_of(writer));
  const Entries expected = fetch_all(shelf, {shelf.merge({{0, 1, 2}}, {}).list, "000700", "", MiB});
  const protocol::MergedKeys merged = shelf.merge({{0, 1, 2}, 1, {}, 1, MiB}, {});
  EXPECT_TRUE(fetch_all(shelf, {merged.list, "000700", "", 5000}) == expected);
  // Each chunk's first key stands for all its entries.
  EXPECT_EQ(merged.samples.size(), fetch_all(shelf, {merged.list, "", "", MiB}).size());
  EXPECT_LT(std::set(merged.samples.begin(), merged.samples.end()).size(), 100);
}

TEST(KeySpool, RevisedKeysReplaceTheFirstAndAreNeverTakenForThem) {
  KeySpool shelf(testing::TempDir(), 0);
  shelf.put(message_of(1));
  EXPECT_THROW(shelf.merge({{1}, 0, {1}}, {}), Unavailable);
  protocol::PutKeys revised = message_of(2);
  revised.party = 1;
  revised.revised = true;
  EXPECT_TRUE(shelf.put(revised));
  EXPECT_FALSE(shelf.put(message_of(1)));
  EXPECT_THROW(shelf.merge({{1}}, {}), Unavailable);
  EXPECT_TRUE(fetch_all(shelf, {shelf.merge({{1}, 0, {1}}, {}).list, "", "", MiB}) == entries_of(2));
}

TEST(KeySpool, AWriterMayStartAgainButNotSkip) {
  KeySpool shelf(testing::TempDir(), 0);
  const protocol::PutKeys all = message_of(1);
  ASSERT_GT(all.chunks.size(), 3);
  shelf.put({1, 0, all.total_chunks, {all.chunks[0], all.chunks[1]}});
  EXPECT_THROW(shelf.put({1, 3, all.total_chunks, {all.chunks[3]}}), Unavailable);
  EXPECT_FALSE(shelf.has_all(1));
  EXPECT_THROW(shelf.merge({{1}}, {}), Unavailable);
  shelf.put(all);
  EXPECT_TRUE(shelf.has_all(1));
  EXPECT_TRUE(fetch_all(shelf, {shelf.merge({{1}}, {}).list, "", "", MiB}) == entries_of(1));
}

TEST(KeySpool, AnEarlyReceiptsKeysDoNotDisplaceTheRevisedOnes) {
  KeySpool shelf(testing::TempDir(), GiB);
  protocol::PutKeys revised = message_of(0);
  revised.revised = true;
  shelf.put(revised);
  shelf.keep(0, message_of(1).chunks.front().run, false);
  EXPECT_THROW(shelf.merge({{0}}, {}), Unavailable);
  EXPECT_TRUE(fetch_all(shelf, {shelf.merge({{0}, 0, {0}}, {}).list, "", "", MiB}) == entries_of(0));
}

TEST(KeySpool, AMergedListEndsWithItsVersionOrTheNextSeries) {
  KeySpool shelf(testing::TempDir(), 0);
  for (const commit::PartyId writer : {0, 1}) shelf.put(message_of(writer));
  const auto merge = [&](commit::PartyId writer, commit::Series series) {
    return shelf.merge({.writers = {writer}, .series = series}, {}).list;
  };
  const auto has = [&](std::uint64_t list) { return attempt([&] { return shelf.fetch({list}); }).ok(); };
  const std::uint64_t first = merge(0, {TxnId{1}, 1, 9});
  const std::uint64_t beside = merge(1, {TxnId{1}, 1, 9});
  const std::uint64_t other = merge(1, {TxnId{2}, 1, 1});
  EXPECT_TRUE(has(first) && has(beside));
  const std::uint64_t second = merge(0, {TxnId{1}, 2, 1});
  EXPECT_FALSE(has(first) || has(beside));
  EXPECT_THROW(merge(0, {TxnId{1}, 1, 9}), Unavailable);
  shelf.forget(0);
  EXPECT_TRUE(fetch_all(shelf, {second, "", "", MiB}) == entries_of(0));
  shelf.keep_merged([](TxnId txn) { return txn == TxnId{2}; });
  EXPECT_FALSE(has(second));
  EXPECT_TRUE(has(other));
}

TEST(KeySpool, PagesOfChunksGiveEachEntryOfARangeOnce) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    std::mt19937_64 random(seed);
    Entries all;
    format::RunBuilder run;
    // Some keys repeat through several chunks.
    for (std::uint64_t key = 0; key < 300; ++key) {
      for (std::uint64_t copies = random() % 50 == 0 ? 400 : random() % 3; copies > 0; --copies) {
        all.emplace_back(fmt::format("{:03}", key), fmt::format("{:0>100}", random()));
        run.add(all.back().first, all.back().second);
      }
    }
    KeySpool shelf(testing::TempDir(), random() % 2 * GiB);
    shelf.copy(1, {}, *format::read_run(run.finish()), {});
    const std::string from = random() % 4 == 0 ? "" : fmt::format("{:03}", random() % 150);
    const std::string to = random() % 4 == 0 ? "" : fmt::format("{:03}", 150 + random() % 150);
    std::erase_if(
        all, [&](const auto& entry) { return entry.first < from || (!to.empty() && entry.first >= to); });
    ASSERT_TRUE(fetch_all(shelf, {1, from, to, random() % 2 * random() % 20'000}) == all) << seed;
  }
}

TEST(KeySpool, SamplesOfLongKeysFitInAMessageAndCoverTheList) {
  constexpr std::size_t keys = 2500;
  const std::string stem(limits::key_bytes - 4, 'k');
  protocol::PutKeys message;
  client::ChunkWriter chunks([&](protocol::KeyChunk chunk) { message.chunks.push_back(std::move(chunk)); });
  for (std::size_t key = 0; key < keys; ++key) chunks.add(fmt::format("{}{:04}", stem, key), "value");
  chunks.finish();
  message.total_chunks = message.chunks.size();
  KeySpool shelf(testing::TempDir(), GiB);
  shelf.put(message);

  const protocol::MergedKeys merged = shelf.merge({{0}, 1}, {});
  EXPECT_LT(serial::encode(merged).size(), limits::message_head_bytes);
  ASSERT_GT(merged.samples.size(), 100U);
  EXPECT_TRUE(std::ranges::is_sorted(merged.samples));
  EXPECT_NEAR(std::stod(merged.samples[merged.samples.size() / 2].substr(stem.size())), keys / 2.0,
              keys / 4.0);
}

}  // namespace
}  // namespace cairn::node
