// Versions on a base, and pruning, against a model that holds every version's blocks whole.
#include <gmock/gmock.h>

#include <random>
#include <thread>

#include "api.hpp"

namespace {

using Blocks = std::map<std::string, Words>;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

cairn::WriteOptions on(cairn::VersionId base) { return {.base = base}; }

void expect_blocks(const cairn::Version& version, const Blocks& expected) {
  Blocks found;
  std::vector<cairn::ReadRequest> requests;
  std::uint64_t bytes = 0;
  version.list("", [&](const cairn::BlockInfo& block) {
    Words& words = found[block.key] = Words(block.size / 8);
    requests.push_back({block.key, 0, words.data(), block.size});
    bytes += block.size;
  });
  version.get_many(requests);
  EXPECT_TRUE(found == expected) << "version " << version.id();
  EXPECT_EQ(version.info().blocks, expected.size());
  EXPECT_EQ(version.info().bytes, bytes);
}

class Base : public Api {
 protected:
  void write(cairn::VersionId version, const cairn::WriteOptions& options, const Blocks& blocks) {
    auto tx = run.begin(version, {}, options);
    for (const auto& [key, words] : blocks) tx.put(key, words);
    tx.commit();
  }

  std::vector<cairn::VersionId> listed() {
    std::vector<cairn::VersionId> ids;
    for (const cairn::VersionInfo& info : run.versions()) ids.push_back(info.version);
    return ids;
  }
};

TEST_F(Base, InheritsReplacesAndErasesWithoutStoringAgain) {
  const Words large = noise(0, 20 * MiB / 8);
  write(1, {}, {{"kept", large}, {"shrunk", large}, {"erased", large}, {"again", {1}}, {"empty", {}}});
  auto tx = run.begin(2, {}, {.step = -3, .time = 0.1, .base = 1});
  tx.put("shrunk", Words{7});
  tx.erase("erased");
  EXPECT_THROW(tx.erase("never there"), cairn::NotFound);
  tx.erase("again");
  tx.put("again", Words{2});
  tx.commit();

  const Blocks second{{"kept", large}, {"shrunk", {7}}, {"again", {2}}, {"empty", {}}};
  expect_blocks(run.open(2), second);
  const cairn::VersionInfo info = run.open(2).info();
  EXPECT_EQ(std::tuple(info.base, info.step, info.time), std::tuple(1, -3, 0.1));
  EXPECT_LT(info.stored_bytes, 4096);
  EXPECT_TRUE(run.versions().back().buffered);

  // It is cut elsewhere than the block that it replaces, whose extents must not show through.
  const Words other = noise(5, 19 * MiB / 8);
  write(3, on(2), {{"a filler", noise(0, MiB / 8)}, {"kept", other}});
  EXPECT_TRUE(read_words(run.open(3), "kept") == other);

  evict(1);
  EXPECT_FALSE(run.versions()[1].buffered);
  expect_blocks(run.open(2), second);
  run.stage(2);
  EXPECT_TRUE(run.versions()[1].buffered);
  const cairn::VerifyReport report = run.verify(2);
  EXPECT_GT(report.segments, 3);
  EXPECT_EQ(report.bad_shards + report.bad_archive_segments + report.unreadable_segments, 0);
}

TEST_F(Base, MustBeCommittedAndTheSameForAllRanks) {
  EXPECT_THAT([&] { run.begin(2, {}, on(1)); }, ThrowsMessage<cairn::NotFound>(HasSubstr("base")));
  write(1, {}, {{"a", {1}}});
  auto first = run.begin(2, {0, 2, "job", 0, true}, on(1));
  EXPECT_THAT([&] { run.begin(2, {1, 2, "job"}); },
              ThrowsMessage<cairn::Aborted>(HasSubstr("rank 1 names no base")));
  EXPECT_THROW(first.commit(), cairn::Aborted);
}

// Enough keys that several nodes build a range each.
TEST_F(Base, ARandomHistoryOfBasesAndPrunesMatchesTheModel) {
  std::mt19937_64 random(1);
  const auto any_key = [&] { return "box/" + std::to_string(random() % 40'000); };
  const auto any_words = [&] { return noise(random(), random() % 3000 == 0 ? 3 * MiB / 8 : random() % 4); };
  std::map<cairn::VersionId, Blocks> model;
  for (cairn::VersionId version = 1; version <= 9; ++version) {
    cairn::WriteOptions options;
    if (!model.empty()) options.base = std::next(model.begin(), random() % model.size())->first;
    Blocks blocks = options.base ? model[*options.base] : Blocks{};
    Blocks put;
    for (int i = version == 1 ? 30'000 : 1 << random() % 13; i > 0; --i) put[any_key()] = any_words();

    std::array ranks{run.begin(version, {0, 2, "job"}, options), run.begin(version, {1, 2, "job"}, options)};
    for (int i = 0; i < 2000; ++i) {
      const std::string key = any_key();
      if (options.base && !model[*options.base].contains(key)) {
        ASSERT_THROW(ranks[i % 2].erase(key), cairn::NotFound);
      } else {
        ranks[i % 2].erase(key);
      }
      blocks.erase(key);
    }
    for (const auto& [key, words] : put) ranks[random() % 2].put(key, blocks[key] = words);
    ranks[0].commit_async();
    ranks[1].commit();
    model[version] = blocks;

    evict(version);
    for (const cairn::VersionId pruned : run.prune({.keep_last = 2, .keep_every = 4}).pruned)
      model.erase(pruned);
  }
  EXPECT_THAT(listed(), ElementsAre(4, 8, 9));
  for (const auto& [version, blocks] : model) expect_blocks(run.open(version), blocks);
}

TEST_F(Base, PruneSparesWhatARestartOrAnOpenVersionNeeds) {
  for (cairn::VersionId version = 1; version <= 7; ++version) write(version, {}, {{"a", {version}}});
  ASSERT_TRUE(run.persist(7));
  run.mark(2, {.pinned = true});
  run.mark(6, {.unfit = true});
  run.mark(7, {.unfit = true});
  auto open = run.begin(8, {}, on(3));
  EXPECT_THROW(run.prune({}), cairn::Invalid);

  const cairn::PruneReport plan = run.prune({.keep_every = 100}, true);
  EXPECT_THAT(plan.pruned, ElementsAre(1, 4, 6));
  EXPECT_THAT(plan.spared,
              ElementsAre(testing::Pair(2, HasSubstr("pinned")), testing::Pair(3, HasSubstr("base")),
                          testing::Pair(5, HasSubstr("fit")), testing::Pair(7, HasSubstr("newest"))));
  EXPECT_EQ(listed().size(), 8);
  EXPECT_EQ(run.prune({.keep_every = 100}).pruned, plan.pruned);
  EXPECT_THAT(listed(), ElementsAre(2, 3, 5, 7, 8));
  EXPECT_THAT([&] { run.open(4); }, ThrowsMessage<cairn::NotFound>(HasSubstr("pruned")));
  EXPECT_EQ(run.outcome(4, "").state, cairn::State::pruned);
  open.commit();
  expect_blocks(run.open(8), {{"a", {3}}});
}

TEST_F(Base, ARuleKeepsPruningUntilItIsEnded) {
  EXPECT_FALSE(run.retention());
  run.set_retention(cairn::Retention{2, 3});
  EXPECT_EQ(run.retention(), (cairn::Retention{2, 3}));
  for (cairn::VersionId version = 1; version <= 8; ++version) write(version, {}, {{"a", {version}}});
  ASSERT_TRUE(run.persist(8));
  EXPECT_THAT(listed(), ElementsAre(3, 6, 7, 8));
  run.set_retention({});
  write(9, {.allow_empty = true}, {});
  ASSERT_TRUE(run.persist(9));
  EXPECT_THAT(listed(), ElementsAre(3, 6, 7, 8, 9));
}

TEST_F(Base, AReaderThatAPruneOvertakesIsToldSo) {
  Blocks blocks;
  for (int i = 0; i < 500; ++i) blocks[std::to_string(i)] = noise(i, 1024);
  write(1, {}, blocks);
  write(2, on(1), {});
  EXPECT_THROW(run.begin(3).commit(), cairn::Aborted);
  run.begin(3, {.attempt = 1}, {.allow_empty = true}).commit();
  for (const cairn::VersionId version : {3, 2, 1}) evict(version);
  const cairn::Version overtaken = run.open(2);
  EXPECT_THAT(run.prune({.keep_last = 1}).pruned, ElementsAre(1, 2));
  // A block that was read once may come from a cache, so each try reads another.
  const auto read_until_gone = [&] {
    for (const auto& [key, words] : blocks) {
      ASSERT_TRUE(read_words(overtaken, key) == words);
      std::this_thread::sleep_for(100ms);
    }
  };
  EXPECT_THAT(read_until_gone,
              ThrowsMessage<cairn::NotFound>(testing::AllOf(HasSubstr("version 2 "), HasSubstr("pruned"))));
}

}  // namespace
