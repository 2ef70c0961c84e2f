#include "format/index.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

#include "format/page.hpp"
#include "unit/format/bytes.hpp"
#include "unit/format/memory_index.hpp"
#include "unit/format/samples.hpp"

namespace cairn::format {
namespace {

using Model = std::map<std::string, std::string>;

constexpr TxnId first_txn{1};

class Index : public testing::Test {
 protected:
  /// Starts a new range before about one entry in `range_entries`.
  FrameRef build(const Model& model, std::size_t range_entries) {
    std::vector<PageLink> links;
    for (auto entry = model.begin(); entry != model.end();) {
      IndexBuilder builder(memory.sink());
      do {
        builder.add(entry->first, entry->second);
      } while (++entry != model.end() && random() % range_entries != 0);
      std::ranges::copy(builder.finish(), std::back_inserter(links));
    }
    return join_index(links, memory.sink());
  }

  std::string random_key() {
    std::string key;
    for (auto length = random() % 20; length > 0; --length) key += "\x00/\x80\xff"[random() % 4];
    return key;
  }

  void expect_same(const FrameRef& root, const Model& model) {
    const IndexReader reader(root, memory.source());
    EXPECT_EQ(drain(*reader.scan("", "")), Entries(model.begin(), model.end()));
    IndexReader::Finger finger;
    for (const auto& [key, value] : model) {
      ASSERT_EQ(reader.find(key), value);
      ASSERT_EQ(reader.find(key, finger), value);
    }
    for (int round = 0; round < 1000; ++round) {
      const std::string key = random_key();
      ASSERT_EQ(reader.find(key).has_value(), model.contains(key));
      ASSERT_EQ(reader.find(key, finger), reader.find(key));
    }
    for (int round = 0; round < 20; ++round) {
      const std::string from = random_key();
      const std::string to = random_key();
      Entries expected;
      for (auto at = model.lower_bound(from); at != model.end() && (to.empty() || at->first < to); ++at)
        expected.emplace_back(*at);
      ASSERT_EQ(drain(*reader.scan(from, to)), expected);
    }
  }

  /// A page made by hand, so it may lie.
  PageLink page(std::uint8_t height, const Entries& entries) {
    PageWriter writer;
    for (const auto& [key, value] : entries) writer.add(key, value);
    return writer.flush(height, memory.sink());
  }
  static std::string to(const PageLink& link) { return encode_child({link.page, link.height}); }

  void expect_corrupt(const PageLink& root, const std::string& key) {
    const IndexReader reader(root.page, memory.source());
    EXPECT_THROW(reader.find(key), Corrupt);
    EXPECT_THROW(drain(*reader.scan("", "")), Corrupt);
  }

  static Model numbered(std::size_t count, std::size_t value_bytes) {
    Model model;
    for (std::size_t i = 0; i < count; ++i) model[fmt::format("box{:07}", i)] = std::string(value_bytes, 'v');
    return model;
  }

  std::mt19937_64 random{1};
  MemoryPages memory;
};

TEST_F(Index, AWalkHintsAtItsNextLeavesAndALoneLookupAtNone) {
  Model model;
  for (int i = 0; i < 3000; ++i) model[std::to_string(i)] = std::string(1000, 'v');
  std::set<FrameRef> hinted;
  std::set<FrameRef> surprises;
  const auto source = [&](const FrameRef& place) {
    if (!hinted.contains(place)) surprises.insert(place);
    return memory.source()(place);
  };
  const IndexReader reader(build(model, SIZE_MAX), source,
                           [&](auto pages) { hinted.insert(pages.begin(), pages.end()); });
  ASSERT_GT(memory.pages.size(), 50U);

  IndexReader::Finger finger;
  for (const auto& [key, value] : model) ASSERT_EQ(reader.find(key, finger), value);
  EXPECT_EQ(surprises.size(), 3U);  // The root, and two leaves.
  hinted.clear();
  surprises.clear();
  EXPECT_EQ(drain(*reader.scan("", "")).size(), model.size());
  EXPECT_EQ(surprises.size(), 2U);
  hinted.clear();
  EXPECT_TRUE(reader.find("1500"));
  EXPECT_TRUE(hinted.empty());
}

TEST_F(Index, SparseKeysAndABackwardWalkHintAtTheirLeaves) {
  const Model model = numbered(6000, 1000);
  std::set<FrameRef> hinted;
  std::set<FrameRef> read;
  const auto source = [&](const FrameRef& place) { return read.insert(place), memory.source()(place); };
  const FrameRef root = build(model, SIZE_MAX);
  const IndexReader reader(root, source, [&](auto pages) { hinted.insert(pages.begin(), pages.end()); });

  const auto key_at = [](std::size_t i) { return fmt::format("box{:07}", 150 * i); };
  EXPECT_EQ(reader.expect_keys(key_at, 0, 40), 32U);
  EXPECT_EQ(read.size(), 1U);
  for (std::size_t i = 0; i < 40; ++i) ASSERT_TRUE(reader.find(key_at(i)));
  read.erase(root);
  EXPECT_TRUE(hinted == read);

  hinted.clear();
  IndexReader::Finger finger;
  for (auto entry = model.rbegin(); entry != model.rend(); ++entry)
    ASSERT_TRUE(reader.find(entry->first, finger));
  EXPECT_EQ(read.size() - hinted.size(), 3U);  // The root, and two leaves.
}

TEST_F(Index, OnlyASmallIndexIsReadAheadOfLookups) {
  const auto hinted_of = [&](std::size_t keys) {
    std::set<FrameRef> hinted;
    IndexReader(build(numbered(keys, 1000), SIZE_MAX), memory.source(), [&](auto pages) {
      hinted.insert(pages.begin(), pages.end());
    }).expect_lookups(24);
    return hinted.size();
  };
  const std::size_t leaves = hinted_of(500);
  EXPECT_GT(leaves, 5U);
  EXPECT_EQ(leaves, memory.pages.size() - 1);
  EXPECT_EQ(hinted_of(1), 0U);
  EXPECT_EQ(hinted_of(3000), 0U);
}

TEST_F(Index, KeepsItsStoredForm) {
  join_index({page(0, {{"ab", "1"}, {"ac", "22"}}), page(0, {{"b", ""}})}, memory.sink());
  EXPECT_EQ(hex(memory.pages[0]),
            "0100"
            "06000201010102"
            "03616263"
            "03313232");
  EXPECT_EQ(hex(memory.pages[2]),
            "01010600022900012903616262520000000000000000000000000000000000000000000000000100"
            "00000000070000000000010000000000000000000000000000000000000000010000000000000001"
            "00000000000700000000000100000000");
  EXPECT_EQ(hex(encode_child({{{{{first_txn, 2, 3, 4}, 5}, 6, {7, 8}}, 9, 10}, 11})),
            "0100000000000000020000000300000004000000050000000600000007000800090000000a0000000b");
}

TEST_F(Index, AgreesWithAMapHoweverItIsSplit) {
  for (const std::size_t count : {1, 2, 30, 20000}) {
    Model model;
    while (model.size() < count) model[random_key()] = std::to_string(random()).substr(0, random() % 20);
    for (const std::size_t range_entries : {2, 3000, 1 << 30})
      expect_same(build(model, range_entries), model);
  }
}

TEST_F(Index, TakesTheLongestEntriesAndJoinsUnequalHeights) {
  Model model;
  for (int i = 0; i < 900; ++i)
    model[samples::noise(index_key_bytes, i).bytes] = std::string(index_value_bytes, 'v');
  const FrameRef root = build(model, 150);
  EXPECT_GE(memory.source()(root)->height(), 3);
  expect_same(root, model);

  std::vector<FrameRef> visited;
  memory.parsed.clear();
  IndexReader(root, memory.source()).visit_pages([&](const FrameRef& place) { visited.push_back(place); });
  EXPECT_EQ(visited.size(), memory.pages.size());
  EXPECT_EQ(std::set(visited.begin(), visited.end()).size(), memory.pages.size());
  for (const auto& parsed : memory.parsed) EXPECT_TRUE(!parsed || parsed->height() > 0);
}

TEST_F(Index, AMillionLeavesNeedOnlyTwoLevelsAboveThem) {
  std::vector<PageLink> links;
  links.reserve(1'000'000);
  for (std::size_t i = 0; i < 1'000'000; ++i)
    links.push_back({fmt::format("level3/box{:09}/density", i * 143), MemoryPages::place_of(0)});
  EXPECT_EQ(memory.source()(join_index(links, memory.sink()))->height(), 2);
}

TEST_F(Index, AScanReadsOnlyThePagesOfItsRange) {
  const IndexReader reader(build(numbered(5000, 100), 1 << 30), memory.source());
  const std::string second(parse_page(bytes_of(memory.pages[1]))->first_key());
  const std::string third(parse_page(bytes_of(memory.pages[2]))->first_key());
  EXPECT_GT(drain(*reader.scan(second, third)).size(), 100);
  EXPECT_EQ(memory.reads, 2);
}

TEST_F(Index, AScanGoesOnAfterItsSourceFails) {
  const Model model = numbered(5000, 100);
  bool fails = false;
  const IndexReader reader(build(model, 1000), [&](const FrameRef& place) {
    fails = !fails;
    if (fails) throw Unavailable("try again");
    return memory.source()(place);
  });
  Entries seen;
  for (const auto cursor = reader.scan("", "");;) {
    auto moved = attempt([&] { return cursor->next(); });
    if (moved.code() == Errc::unavailable) continue;
    if (!moved.value()) break;
    seen.emplace_back(cursor->key(), cursor->value());
  }
  EXPECT_EQ(seen, Entries(model.begin(), model.end()));
}

TEST_F(Index, BadEntriesAreInvalid) {
  IndexBuilder builder(memory.sink());
  EXPECT_TRUE(builder.finish().empty());
  builder.add("b", std::string(index_value_bytes, 'v'));
  builder.add("c", std::string(index_value_bytes, 'v'));
  ASSERT_EQ(memory.pages.size(), 1);
  EXPECT_THROW(builder.add("c", ""), Invalid);
  EXPECT_THROW(builder.add("a", ""), Invalid);
  EXPECT_THROW(builder.add(std::string(index_key_bytes + 1, 'z'), ""), Invalid);
  EXPECT_THROW(builder.add("z", std::string(index_value_bytes + 1, 'v')), Invalid);
  EXPECT_THROW(join_index({}, memory.sink()), Invalid);
  EXPECT_THROW(join_index({page(0, {{"b", ""}}), page(0, {{"a", ""}})}, memory.sink()), Invalid);
}

TEST_F(Index, LinksThatLieAreCorrupt) {
  const PageLink leaf = page(0, {{"a", "1"}, {"m", "2"}});
  const auto to_itself = [&](std::uint8_t height) {
    return encode_child({MemoryPages::place_of(memory.pages.size()), height});
  };
  expect_corrupt(page(1, {{"a", to_itself(0)}}), "a");
  expect_corrupt(page(1, {{"a", to_itself(1)}}), "a");
  expect_corrupt(page(2, {{"a", encode_child({leaf.page, 1})}}), "a");
  expect_corrupt(page(1, {{"b", to(leaf)}}), "m");
  expect_corrupt(page(1, {{"a", to(leaf)}, {"m", to(page(0, {{"m", "3"}}))}}), "a");
  expect_corrupt(page(2, {{"a", to(page(1, {{"a", to(leaf)}}))}, {"c", to(page(0, {{"c", ""}}))}}), "a");
  expect_corrupt(page(1, {{"a", encode_child({})}}), "a");
  expect_corrupt(page(1, {{"a", "short"}}), "a");
  expect_corrupt({}, "a");
}

TEST_F(Index, DamageNeverGivesKeysOutOfOrder) {
  const FrameRef root = build(numbered(100, 3), 10);
  const auto sound = memory.pages;
  int caught = 0;
  for (int round = 0; round < 3000; ++round) {
    memory = {sound};
    std::string& victim = memory.pages[random() % 2 == 0 ? sound.size() - 1 : random() % sound.size()];
    victim = damaged(victim, random);
    const IndexReader reader(root, memory.source());
    auto read = attempt([&] { return drain(*reader.scan("", "")); });
    if (read.ok()) {
      EXPECT_TRUE(std::ranges::is_sorted(read.value()));
      for (const auto& [key, value] : read.value()) ASSERT_EQ(reader.find(key), value);
    } else {
      EXPECT_TRUE(read.code() == Errc::corrupt || read.code() == Errc::refused);
      ++caught;
    }
  }
  EXPECT_GT(caught, 1000);
}

TEST_F(Index, LongSharedPrefixesDoNotSwellAParsedPage) {
  Entries entries;
  for (int i = 0; i < 9000; ++i)
    entries.emplace_back(std::string(limits::key_bytes, 'k') + std::to_string(1000 + i), "");
  const auto parsed = memory.source()(page(0, entries).page);
  EXPECT_LT(memory_of(*parsed), 3 * memory.pages[0].size());
}

TEST_F(Index, ANewerFormatIsRefused) { EXPECT_THROW(parse_page(bytes_of(unhex("0200"))), Refused); }

}  // namespace
}  // namespace cairn::format
