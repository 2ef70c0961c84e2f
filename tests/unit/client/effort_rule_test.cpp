#include "client/segments/effort_rule.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <optional>
#include <random>

namespace cairn::client {
namespace {

/// A writer with six segments of memory, and a link that takes them in order. Times are in seconds.
struct Model {
  static constexpr double frame_bytes = 512 * KiB;
  static constexpr double segment_bytes = 7 * MiB;
  static constexpr std::array stored_share{1 / 1.48, 1 / 1.59, 1 / 2.2};
  static constexpr std::array cpu_per_byte{0.6e-9, 1.8e-9, 4.5e-9};

  double link_bytes_per_s;
  double crowding = 1;
  double latency = 0.005;
  bool waits_for_a_core = false;  ///< The crowding is that, and not a slow core.
  bool sends_on_its_core = false;
  EffortRule rule{1};

  /// How long that many bytes take.
  double write(double bytes, std::optional<Level> fixed = {}) {
    std::deque<std::pair<double, double>> flights;  // When each is stored, and its raw bytes.
    double now = 0, link_free = 0, stored = 0, raw = 0;
    const auto pass = [&](double time) {
      now += time;
      if (flights.empty()) return;
      double settled = 0;
      for (; !flights.empty() && flights.front().first <= now + 1e-9; flights.pop_front())
        settled += flights.front().second;
      rule.sent(static_cast<std::uint64_t>(settled), EffortRule::Seconds(time));
    };
    for (; bytes > 0; bytes -= frame_bytes) {
      const Level level = fixed.value_or(rule.level_within(rule.sending_per_byte()));
      const double time = frame_bytes * cpu_per_byte.at(static_cast<std::size_t>(level)) * crowding;
      rule.packed(level, static_cast<std::uint64_t>(frame_bytes), EffortRule::Seconds(time),
                  EffortRule::Seconds(waits_for_a_core ? time - time / crowding : 0));
      pass(time);
      raw += frame_bytes;
      stored += frame_bytes * stored_share.at(static_cast<std::size_t>(level));
      if (stored < segment_bytes && bytes > frame_bytes) continue;
      link_free = std::max(link_free, now) + std::exchange(stored, 0) / link_bytes_per_s;
      flights.emplace_back(link_free + latency, std::exchange(raw, 0));
      if (flights.size() == 6 || sends_on_its_core) pass(flights.front().first - now);
    }
    return link_free + latency;
  }

  double better_fixed(double bytes) const {
    const auto with = [&](Level level) {
      return Model{link_bytes_per_s, crowding, latency, waits_for_a_core, sends_on_its_core}.write(bytes,
                                                                                                   level);
    };
    return std::min(with(Level::fast), with(Level::modelled));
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

// It cannot tell whether the sending needs those cores too, and assumes so. If not, it may save too little.
TEST(EffortRule, WhereCoresAreShortALevelMustSaveMoreThanItCosts) {
  constexpr double bytes = 2000e6;
  for (const bool shared : {true, false}) {
    for (const double crowding : {4, 32}) {
      for (double link = 1e6; link < 2e9; link *= 1.5) {
        Model model{link, crowding, 0.005, true, shared};
        EXPECT_LE(model.write(bytes), (shared ? 1.15 : 1.5) * model.better_fixed(bytes))
            << link << " B/s, crowding " << crowding << ", shared " << shared;
      }
    }
  }
}

TEST(EffortRule, ADrainThatIsBehindNeedsNoCore) {
  EffortRule rule(1);
  rule.packed(Level::modelled, 32 * MiB, 32 * MiB * 40ns, 32 * MiB * 35ns);
  EXPECT_EQ(rule.level_within(50ns), Level::careful);
  EXPECT_EQ(rule.level_within(0ns, 50ns), Level::modelled);
}

TEST(EffortRule, AVersionThatFitsInMemoryIsModelledBeforeItHasWaited) {
  Model model{12.5e6};
  EXPECT_LE(model.write(125e6), 1.03 * model.better_fixed(125e6));
}

TEST(EffortRule, ItFollowsAChangeEitherWayHoweverLongThePastWas) {
  Model model{10e6};
  model.write(100e9);
  model.link_bytes_per_s = 5e9;
  EXPECT_LE(model.write(2e9), model.better_fixed(2e9) + 0.7);
  model.write(100e9);
  model.link_bytes_per_s = 10e6;
  EXPECT_LE(model.write(2e9), 1.02 * model.better_fixed(2e9));
}

TEST(EffortRule, ALevelThatWasTooDearOnACrowdedCoreIsTriedAgain) {
  Model model{50e6};
  model.rule.packed(Level::modelled, 32 * MiB, 1s);
  EXPECT_EQ(model.rule.level_within(10ns), Level::careful);
  model.write(4e9);
  EXPECT_EQ(model.rule.level_within(10ns), Level::modelled);
}

}  // namespace
}  // namespace cairn::client
