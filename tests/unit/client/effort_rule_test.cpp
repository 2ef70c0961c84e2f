#include "client/context/effort_rule.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <deque>
#include <optional>
#include <random>

#include "base/limits.hpp"

namespace cairn::client {
namespace {

using Seconds = EffortRule::Seconds;

/// A writer with five segments of memory, and a link that takes them in order. Times are in seconds.
struct Model {
  static constexpr double frame_bytes = 512 * KiB;
  static constexpr double segment_bytes = 7 * MiB;
  static constexpr std::size_t most_segments = 5;

  double link_bytes_per_s;
  double crowding = 1;
  double latency = 0.005;
  bool sends_on_its_core =
      false;  ///< Its packing then holds up the link, and its waits leave no time to spare.
  EffortRule rule;

  /// How long that many bytes take.
  double write(double bytes, std::optional<bool> fixed = {}) {
    std::deque<double> flights;  // When each is stored.
    double now = 0, link_free = 0, stored = 0;
    std::size_t sealed = 0;
    const auto spare = [&](double time) { return Seconds(sends_on_its_core ? 0 : time); };
    for (; bytes > 0; bytes -= frame_bytes) {
      while (!flights.empty() && flights.front() <= now) flights.pop_front();
      if (flights.size() == most_segments) {
        rule.waited(Seconds(flights.front() - now), spare(flights.front() - now));
        now = flights.front();
        flights.pop_front();
      }
      rule.on_their_way(flights.size(), sealed, most_segments);
      const bool hard = fixed.value_or(rule.hard() && sealed > 0);
      const double time = frame_bytes * (hard ? 4.5e-9 : 0.6e-9) * crowding;
      if (sends_on_its_core) {
        for (double& flight : flights) flight += time;
        link_free += time;
      }
      now += time;
      stored += frame_bytes / (hard ? 2.2 : 1.48);
      if (stored < segment_bytes && bytes > frame_bytes) continue;
      link_free = std::max(link_free, now) + std::exchange(stored, 0) / link_bytes_per_s;
      flights.push_back(link_free + latency);
      ++sealed;
    }
    rule.ended(Seconds(flights.back() - now), spare(flights.back() - now));
    return flights.back();
  }

  double better_fixed(double bytes) const {
    const auto with = [&](bool hard) {
      return Model{link_bytes_per_s, crowding, latency, sends_on_its_core}.write(bytes, hard);
    };
    return std::min(with(false), with(true));
  }
};

TEST(EffortRule, FromTheFirstVersionOnItIsNearTheBetterOfFastAndBest) {
  constexpr double bytes = 2000e6;
  std::mt19937_64 random(7);
  const auto between = [&](double low, double high) {
    return low * std::pow(high / low, std::uniform_real_distribution()(random));
  };
  for (int round = 0; round < 300; ++round) {
    Model model{between(5e6, 5e9), between(1, 8), between(0.0005, 0.01)};
    for (int version = 1; version <= 3; ++version) {
      EXPECT_LE(model.write(bytes), 1.05 * model.better_fixed(bytes))
          << "version " << version << ", " << model.link_bytes_per_s << " B/s, crowding " << model.crowding;
    }
  }
}

TEST(EffortRule, LongRoundTripsThatLookLikeSlowLinksCostLittle) {
  for (double latency = 0.01; latency < 2; latency *= 1.2) {
    Model model{5e9, 1, latency};
    for (int version = 1; version <= 2; ++version)
      EXPECT_LE(model.write(2e9), 1.2 * model.better_fixed(2e9)) << latency;
  }
}

TEST(EffortRule, WhereSendingNeedsTheSameCoreOnlyTheStartIsWrong) {
  for (const double crowding : {1, 4, 32}) {
    for (double link = 200e6; link < 5e9; link *= 1.5) {
      Model model{link / crowding, crowding, 0.005, true};
      // Those that fill the memory, and those whose waits add up to one that can be judged.
      const double segments = Model::most_segments + 1 +
                              EffortRule::least_wait.count() * model.link_bytes_per_s / Model::segment_bytes;
      const double lost = segments * Model::segment_bytes * 2.2 * 4.5e-9 * crowding;
      EXPECT_LE(model.write(2e9), model.better_fixed(2e9) + lost) << link << " B/s, " << crowding;
      EXPECT_LE(model.write(2e9), 1.001 * model.better_fixed(2e9)) << link << " B/s, " << crowding;
    }
  }
}

TEST(EffortRule, AVersionThatFitsInMemoryIsModelledBeforeItHasWaited) {
  Model model{12.5e6};
  EXPECT_LE(model.write(125e6), 1.05 * model.better_fixed(125e6));
}

TEST(EffortRule, ItFollowsAChangeEitherWayHoweverLongThePastWas) {
  Model model{10e6};
  model.write(100e9);
  model.link_bytes_per_s = 5e9;
  EXPECT_LE(model.write(2e9), model.better_fixed(2e9) + 0.05);
  model.write(100e9);
  model.link_bytes_per_s = 10e6;
  EXPECT_LE(model.write(2e9), 1.02 * model.better_fixed(2e9));
}

TEST(EffortRule, OneWaitDecidesOnceItIsLongEnoughToJudge) {
  EffortRule rule;
  rule.waited(10s, 9s);
  rule.waited(30ms, 0ms);
  EXPECT_TRUE(rule.hard());
  rule.waited(30ms, 0ms);
  EXPECT_FALSE(rule.hard());
  rule.waited(1s, -500ms);
  rule.waited(50ms, 20ms);
  EXPECT_TRUE(rule.hard());
}

}  // namespace
}  // namespace cairn::client
