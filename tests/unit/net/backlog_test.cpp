// A node whose writers always have more for it, and whose disk syncs all that waits as one batch.
#include "net/backlog.hpp"

#include <gtest/gtest.h>

#include <vector>

namespace cairn::net {
namespace {

Backlog gone_around() {
  Backlog backlog;
  for (int offer = 0; offer < 100; ++offer) backlog.note(Backlog::Fate::passed);
  return backlog;
}

class BusyNode {
 public:
  struct Seen {
    double part_of_rate = 0;
    Millis longest_wait{0};
  };

  /// What the second half of that time shows.
  Seen run(Millis time, std::size_t bytes_per_ms, Millis fixed_cost) {
    constexpr std::size_t body_bytes = 256 * KiB;
    constexpr std::size_t most_bodies = 576;
    Seen seen;
    std::size_t stored = 0;
    for (Millis passed{0}; passed < time; ++passed, now_ += 1ms) {
      for (int link = 0; link < 8 && waiting_.size() + batch_.size() < most_bodies && !backlog.full(now_);
           ++link)
        waiting_.emplace_back(backlog.add(body_bytes, now_), now_);
      if (now_ < batch_end_) continue;
      for (const auto& [ticket, came] : std::exchange(batch_, std::exchange(waiting_, {}))) {
        backlog.remove(ticket, now_);
        if (passed < time / 2) continue;
        stored += body_bytes;
        seen.longest_wait = std::max(seen.longest_wait, std::chrono::floor<Millis>(now_ - came));
      }
      batch_end_ = now_ + fixed_cost + Millis(batch_.size() * body_bytes / bytes_per_ms);
    }
    seen.part_of_rate = static_cast<double>(stored) / static_cast<double>(bytes_per_ms * (time / 2).count());
    return seen;
  }

  Backlog backlog = gone_around();

 private:
  using Bodies = std::vector<std::pair<Backlog::Ticket, Instant>>;

  Instant now_;
  Instant batch_end_;
  Bodies waiting_;
  Bodies batch_;
};

TEST(Backlog, ANodeThatSlowsDownSoonTakesOnlyWhatItCanStore) {
  BusyNode node;
  for (const std::size_t bytes_per_ms : {400 * KiB, 50 * KiB, 400 * KiB}) {
    const BusyNode::Seen seen = node.run(10s, bytes_per_ms, 1ms);
    EXPECT_GT(seen.part_of_rate, 0.9) << bytes_per_ms;
    EXPECT_LT(seen.longest_wait.count(), 350) << bytes_per_ms;
  }
}

TEST(Backlog, ADiskWhoseSyncsTakeLongStillGetsLargeBatches) {
  for (const Millis before : {1ms, 200ms}) {
    BusyNode node;
    node.run(10s, 100 * KiB, before);
    EXPECT_GT(node.run(60s, 100 * KiB, 200ms).part_of_rate, 0.7) << before.count();
  }
}

TEST(Backlog, ItCostsAnyOtherNodeLittleOfItsRate) {
  BusyNode node;
  node.backlog = {};
  const BusyNode::Seen seen = node.run(20s, 100 * KiB, 10ms);
  EXPECT_GT(seen.part_of_rate, 0.93);
  EXPECT_LT(seen.longest_wait.count(), 800);
}

TEST(Backlog, ANodeThatWritersGoAroundHoldsBackSooner) {
  Backlog backlog;
  for (int body = 0; body < 6; ++body) backlog.add(MiB, {});
  for (const auto& [in_vain, full] : {std::pair(1, false), {3, true}, {1, false}}) {
    for (int offer = 0; offer < 100; ++offer) {
      backlog.note(Backlog::Fate::came);
      if (offer % 4 < in_vain) backlog.note(Backlog::Fate::came_in_vain);
    }
    EXPECT_EQ(backlog.full({}), full);
  }
}

TEST(Backlog, BodiesThatStandStillCeaseToCount) {
  Backlog backlog = gone_around();
  const Instant began;
  for (int body = 0; body < 10; ++body) backlog.add(MiB, began);
  EXPECT_TRUE(backlog.full(began + tuning::memory_standstill));
  EXPECT_FALSE(backlog.full(began + 2 * tuning::memory_standstill));
}

}  // namespace
}  // namespace cairn::net
