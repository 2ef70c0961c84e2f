// Versions in which some ranks' keys travel with their receipts, and those of rank 0 stay at its home.
#include <gmock/gmock.h>

#include "api.hpp"

namespace {

using testing::HasSubstr;

class CarriedKeys : public Api {
 protected:
  static constexpr int one_range = 3000;
  static constexpr int two_ranges = 17'000;

  /// Returns why the version was aborted, or nothing.
  std::string write(std::uint32_t ranks, int keys_at_home, const auto& work) {
    ++version;
    std::vector<cairn::Transaction> all;
    all.reserve(ranks);
    for (std::uint32_t rank = 0; rank < ranks; ++rank)
      work(all.emplace_back(run.begin(version, {rank, ranks, "job"})), rank);
    for (int key = 0; key < keys_at_home; ++key) all[0].put("m" + std::to_string(key), cells);
    for (cairn::Transaction& rank : all) rank.commit_async();
    std::string reason;
    for (cairn::Transaction& rank : all) {
      try {
        rank.commit();
      } catch (const cairn::Aborted& error) {
        reason = error.what();
      }
    }
    return reason;
  }

  const Words cells{1, 2};
  cairn::VersionId version = 0;
};

TEST_F(CarriedKeys, ClashWithThoseAtAHome) {
  for (const int keys_at_home : {one_range, two_ranges}) {
    for (const char* key : {"a", "z"}) {
      const auto put = [&](cairn::Transaction& tx, std::uint32_t) { tx.put(key, cells); };
      EXPECT_THAT(write(2, keys_at_home, put), HasSubstr("ranks 0 and 1 both wrote the key"));
    }
    const auto put_box = [&](cairn::Transaction& tx, std::int64_t rank) {
      tx.put_box("T", {{rank}, {2}}, {cells.data(), cairn::Type::u64});
    };
    EXPECT_THAT(write(2, keys_at_home, put_box), HasSubstr("overlap"));
  }
  EXPECT_EQ(run.newest(), std::nullopt);
}

TEST_F(CarriedKeys, MayUnpackToMoreThanAMessageHolds) {
  constexpr std::uint32_t ranks = 1050;
  const auto put = [](cairn::Transaction& tx, std::uint32_t rank) {
    for (const char letter : {'a', 'b'})
      tx.put("z" + std::to_string(rank) + std::string(8100, letter), Words{});
  };
  ASSERT_EQ(write(ranks, two_ranges, put), "");
  EXPECT_EQ(keys(run.open(version), "z").size(), 2 * ranks);
}

}  // namespace
