#include "posix/roll_call.hpp"

#include <gmock/gmock.h>

#include <filesystem>
#include <thread>

namespace cairn::posix {
namespace {

using testing::ElementsAre;

constexpr std::uint32_t ranks = 3;

void in_each_rank(const std::function<void(RollCall&, std::uint32_t)>& work) {
  std::string folder = testing::TempDir() + "/roll-XXXXXX";
  ASSERT_NE(::mkdtemp(folder.data()), nullptr);
  std::vector<std::jthread> threads;
  threads.reserve(ranks);
  for (std::uint32_t rank = 0; rank < ranks; ++rank) {
    threads.emplace_back([&, rank] {
      RollCall roll(folder, rank, ranks, 60s);
      work(roll, rank);
    });
  }
  threads.clear();
  std::filesystem::remove_all(folder);
}

void assemble(RollCall& roll) {
  do {
    roll.call();
  } while (!roll.assemble(true));
}

TEST(RollCall, MakesTheCollectiveCalls) {
  in_each_rank([](RollCall& roll, std::uint32_t rank) {
    do {
      assemble(roll);
    } while (!roll.agree(true));
    std::array<std::int64_t, 2> values{rank, -std::int64_t{rank}};
    roll.keep_largest(values);
    EXPECT_THAT(values, ElementsAre(2, 0));
    EXPECT_EQ(roll.broadcast(rank + 7), 7);
    EXPECT_EQ(roll.gather(rank).size(), rank == 0 ? ranks : 0);
    EXPECT_THAT(roll.gather_everywhere(rank), ElementsAre(0, 1, 2));
    const std::vector<std::vector<std::uint32_t>> senders{{1}, {}, {0, 2}};
    EXPECT_EQ(roll.exchange<std::uint32_t>({{rank == 1 ? 0 : 2, rank}}), senders[rank]);
  });
}

TEST(RollCall, OneRankCallsItOffForAll) {
  in_each_rank([](RollCall& roll, std::uint32_t rank) {
    roll.call();
    EXPECT_FALSE(roll.assemble(rank != 1));
    assemble(roll);
    EXPECT_FALSE(roll.agree(rank != 2));
  });
}

TEST(RollCall, MoreRanksMakeNoMoreLooks) {
  for (const std::uint32_t count : {1, 9, 64, 8'000, 600'000}) {
    EXPECT_LE(1s * count / LookGaps(count).idle, 200);
    EXPECT_LE(1s * count / LookGaps(count).busy, 2'000);
  }
}

}  // namespace
}  // namespace cairn::posix
