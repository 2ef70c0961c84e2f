#include "node/common/read_line.hpp"

#include <gmock/gmock.h>

namespace cairn::node {
namespace {

using testing::ElementsAre;

class ReadLines : public testing::Test {
 protected:
  void race(int name, std::uint64_t client, std::uint8_t precedence, std::stop_token withdrawn = {}) {
    line->join_when_short({Owner{client}, MiB, std::move(withdrawn),
                           [this, name](ReadLine::Place place) {
                             started.push_back(name);
                             racing[name] = std::move(place);
                           }},
                          precedence);
  }
  void end_race(int name) { std::exchange(racing[name], nullptr); }
  ~ReadLines() override { line->clear(); }

  const std::shared_ptr<ReadLine> line = std::make_shared<ReadLine>();
  std::vector<int> started;
  std::map<int, ReadLine::Place> racing;
};

TEST_F(ReadLines, ARaceWaitsForItsOwnClientsReadsOrForThoseOfSeveralOthers) {
  auto own = line->join(Owner{1}, MiB);
  auto second = line->join(Owner{2}, MiB);
  race(1, 1, 1);
  race(2, 3, 1);
  race(3, 4, 1);
  EXPECT_THAT(started, ElementsAre(2));
  second.reset();
  EXPECT_THAT(started, ElementsAre(2, 3));
  own.reset();
  EXPECT_THAT(started, ElementsAre(2, 3, 1));
}

TEST_F(ReadLines, TheHighestRaceGoesFirstAndAWithdrawnOneNever) {
  auto own = line->join(Owner{1}, MiB);
  std::stop_source call;
  race(1, 1, 1);
  race(2, 1, 9, call.get_token());
  race(3, 1, 2);
  call.request_stop();
  own.reset();
  end_race(3);
  end_race(1);
  EXPECT_THAT(started, ElementsAre(3, 1));
}

TEST_F(ReadLines, WithdrawnRacesDoNotPileUpAtABusyNode) {
  const std::array reads{line->join(Owner{1}, 1), line->join(Owner{2}, 1), line->join(Owner{3}, 1)};
  const auto held = std::make_shared<int>();
  for (int i = 0; i < 1000; ++i) {
    std::stop_source call;
    line->join_when_short({Owner{4}, 1, call.get_token(), [held](const ReadLine::Place&) {}}, 1);
    call.request_stop();
  }
  EXPECT_LT(held.use_count(), 10);
}

TEST_F(ReadLines, TheWaitIsTheLineOverThePaceAndTwoPausedClientsDoNotLengthenIt) {
  const Instant start;
  std::vector reads{line->join(Owner{1}, GiB), line->join(Owner{2}, GiB)};
  for (const Millis time : {0ms, 500ms}) EXPECT_EQ(line->wait(0, start + time), commit::ReadWait{});
  for (const std::uint64_t client : {3, 4}) reads.push_back(line->join(Owner{client}, MiB));
  EXPECT_EQ(line->wait(0, start + 1s), commit::ReadWait{});
  EXPECT_EQ(line->wait(MiB, start + 1100ms), (commit::ReadWait{399ms, false}));
  EXPECT_EQ(line->wait(2 * MiB, start + 1500ms), (commit::ReadWait{999ms, true}));
  reads.clear();
  EXPECT_EQ(line->wait(3 * MiB, start + 1600ms), commit::ReadWait{});
}

}  // namespace
}  // namespace cairn::node
