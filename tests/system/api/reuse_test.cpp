// Blocks that are put again unchanged, with WriteOptions::reuse.
#include <gmock/gmock.h>

#include "api.hpp"
#include "installed/c/device.h"

namespace {

class Reuse : public Api {
 protected:
  using State = std::map<std::string, Words>;

  cairn::WriteStats save(cairn::VersionId id, const State& state, std::uint32_t reuse = 9) {
    auto tx = run.begin(id, {}, {.reuse = reuse});
    for (const auto& [key, words] : state) tx.put(key, words);
    return tx.commit();
  }

  void expect_state(cairn::VersionId id, const State& state) {
    const cairn::Version version = cairn::Store::connect().run(run_name()).open(id);
    State found;
    std::uint64_t bytes = 0;
    for (const std::string& key : keys(version, ""))
      bytes += 8 * (found[key] = read_words(version, key)).size();
    EXPECT_TRUE(found == state) << id;
    EXPECT_EQ(version.info().bytes, bytes);
    EXPECT_EQ(version.info().blocks, state.size());
  }
};

TEST_F(Reuse, OnlyWhatHasChangedIsSentAndOnlyWhatIsPutIsThere) {
  State state{{"large", noise(0, 3 * MiB / 2)},
              {"large2", noise(1, MiB)},
              {"gone", noise(2, MiB)},
              {"small", {1}},
              {"small2", {2}},
              {"empty", {}}};
  const State first = state;
  EXPECT_EQ(save(1, state).reused_bytes, 0);
  state.erase("gone");
  state["large2"].back() ^= std::uint64_t{1} << 63;
  state["small2"] = state["new"] = {1};
  const cairn::WriteStats stats = save(2, state);
  EXPECT_EQ(stats.reused_bytes, 12 * MiB + 8);
  EXPECT_LT(stats.stored_bytes, 9 * MiB);
  EXPECT_EQ(save(3, state).stored_bytes, 0);
  expect_state(1, first);
  expect_state(2, state);

  run.mark(1, {.unfit = true});
  EXPECT_FALSE(run.open(2).info().unfit || run.open(2).info().base);
  for (const int id : {1, 2, 3}) evict(id);
  expect_state(3, state);
  run.stage(3);
  EXPECT_TRUE(run.versions().back().buffered);
  EXPECT_EQ(run.verify(3).unreadable_segments, 0);
}

TEST_F(Reuse, AVersionNeedsNoMoreOlderOnesThanItAllows) {
  std::vector<std::uint64_t> reused;
  for (cairn::VersionId id = 0; const int reuse : {2, 2, 2, 2, 2, 1, 0, 2, 2})
    reused.push_back(save(++id, {{"a", {7}}}, reuse).reused_bytes);
  EXPECT_THAT(reused, testing::ElementsAre(0, 8, 8, 0, 8, 0, 0, 0, 8));
  EXPECT_THROW(run.begin(20, {}, {.base = 1, .reuse = 1}), cairn::Invalid);
}

TEST_F(Reuse, NothingOfAnAbortedOrUnfinishedVersionIsReferredTo) {
  save(1, {{"a", {1}}, {"b", {1}}});
  auto aborted = run.begin(2, {}, {.reuse = 9});
  aborted.put("a", Words{2});
  auto tx = run.begin(3, {}, {.reuse = 9});
  tx.put("a", Words{2});
  tx.put("b", Words{1});
  aborted.abort();
  EXPECT_EQ(tx.commit().reused_bytes, 8);
  expect_state(3, {{"a", {2}}, {"b", {1}}});

  tx = run.begin(4, {}, {.reuse = 9});
  tx.put("b", Words{1});
  tx.put("b", Words{1});
  EXPECT_THROW(tx.commit(), cairn::Aborted);
  EXPECT_EQ(save(5, {{"b", {1}}}).reused_bytes, 0);
}

TEST_F(Reuse, LaterVersionsGoByTheBytesThatWereStored) {
  save(1, {{"a", {1}}});
  std::uint64_t changing = 2;
  auto tx = run.begin(2, {}, {.reuse = 9});
  tx.set_device(
      [&](void* to, const void*, std::size_t, auto) { *static_cast<std::uint64_t*>(to) = changing++; });
  tx.put("a", &changing, sizeof changing);
  tx.commit();
  save(3, {{"a", {2}}});
  EXPECT_EQ(read_words(run.open(3), "a"), Words{2});
}

TEST_F(Reuse, BoxesStridesAndDevicesCountByTheirCellsTypeAndShape) {
  auto* const device = reinterpret_cast<std::uint64_t*>(device_allocate());
  auto* const host = static_cast<std::uint64_t*>(device_inside(device));
  constexpr std::int64_t count = 100'000;
  const auto put_all = [&](cairn::VersionId id, const cairn::Layout& layout) {
    auto tx = run.begin(id, {}, {.reuse = 9});
    tx.put_box("host", {{0}, {count}}, {host, cairn::Type::u64, {16}});
    tx.put_cells("cells", {count}, {host, cairn::Type::u64, {16}});
    tx.put_borrowed("lent", static_cast<const void*>(host), 8, layout);
    tx.set_device(
        [](void* to, const void* from, std::size_t size, auto) { device_memcpy(to, from, size, 0); });
    tx.put_box("device", {{0}, {count}}, {device, cairn::Type::u64, {16}});
    return tx.commit_async().wait().reused_bytes;
  };
  std::ranges::copy(noise(0, 2 * count), host);
  put_all(1, {});
  host[1] = 0;
  EXPECT_EQ(put_all(2, {}), 24 * count + 8);
  EXPECT_EQ(put_all(3, {cairn::Type::f32}), 24 * count);
  host[2 * count - 2] = 5;
  EXPECT_EQ(put_all(4, {cairn::Type::f32, {2, 1}}), 0);
  for (const char* array : {"host", "device"}) {
    EXPECT_EQ(run.open(3).array(array).cell<std::uint64_t>({count - 1}), noise(2 * count - 2));
    EXPECT_EQ(run.open(4).array(array).cell<std::uint64_t>({count - 1}), 5);
  }
}

TEST_F(Reuse, BlocksMayMoveBetweenRanksAndRanksMayGo) {
  const auto save_all = [&](cairn::VersionId id, const std::vector<State>& shares) {
    const auto ranks = static_cast<std::uint32_t>(shares.size());
    std::vector<cairn::Commit> commits;
    for (std::uint32_t rank = 0; rank < ranks; ++rank) {
      auto tx = run.begin(id, {rank, ranks, "job"}, {.reuse = 9});
      for (const auto& [key, words] : shares[rank]) tx.put(key, words);
      commits.push_back(tx.commit_async());
    }
    commits.back().failure();
    std::uint64_t reused = 0;
    for (const cairn::Commit& commit : commits) reused += commit.wait().reused_bytes;
    return reused;
  };
  save_all(1, {{{"a", {1}}, {"b", {2}}}, {{"c", {3}}}, {{"d", {4}}}});
  EXPECT_EQ(save_all(2, {{{"a", {1}}}, {{"b", {2}}, {"c", {3}}}}), 16);
  expect_state(2, {{"a", {1}}, {"b", {2}}, {"c", {3}}});
  EXPECT_THROW(save_all(3, {{{"c", {3}}}, {{"c", {3}}}}), cairn::Aborted);
}

}  // namespace
