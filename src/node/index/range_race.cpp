#include "node/index/range_race.hpp"

#include <spdlog/spdlog.h>

#include "base/threads.hpp"

namespace cairn::node {
namespace {

using protocol::BuiltRange;

// A range is late once it has taken twice as long as three quarters of them did, and this much longer.
constexpr Millis least_lateness = 30ms;

}  // namespace

void RangeRace::start(const std::vector<NodeId>& builders) {
  std::unique_lock lock(mutex_);
  for (std::size_t range = 0; range < ranges_.size(); ++range) order(range, builders[range], lock);
}

void RangeRace::order(std::size_t range, NodeId builder, std::unique_lock<std::mutex>& lock) {
  const std::size_t number = tries_[range].all.size();
  tries_[range].all.push_back({builder});
  repeated_ += number;
  lock.unlock();
  // The first builder may still be writing.
  protocol::BuildRange order = ranges_[range];
  order.pages_nonce += number * spare_nonces;
  order.scratch_nonce += number * spare_nonces;
  order_(builder, order, [race = shared_from_this(), range, number](Result<BuiltRange> reply) {
    const std::lock_guard held(race->mutex_);
    if (reply.ok()) return race->advance(range, number, Stage::stored, std::move(reply.value()));
    race->tries_[range].all[number].failure = reply.failure();
    ++race->heard_;
    race->news_.notify_one();
  });
  lock.lock();
}

void RangeRace::hear(const protocol::RangeMerged& news) {
  const std::lock_guard lock(mutex_);
  for (std::size_t range = 0; range < ranges_.size() && news.txn == ranges_[range].txn; ++range) {
    for (std::size_t number = 0; number < tries_[range].all.size(); ++number) {
      if (news.pages_nonce == ranges_[range].pages_nonce + number * spare_nonces)
        advance(range, number, Stage::merged, news.built);
    }
  }
}

void RangeRace::advance(std::size_t range, std::size_t number, Stage stage, BuiltRange built) {
  Try& one = tries_[range].all[number];
  if (one.stage >= stage) return;
  for (const Stage passed : {Stage::merged, Stage::stored}) {
    if (number == 0 && one.stage < passed && passed <= stage)
      arrivals_[passed].emplace_back(one.builder, Clock::now());
  }
  one.stage = stage;
  one.built = std::move(built);
  ++heard_;
  news_.notify_one();
}

bool RangeRace::await(Stage stage, std::unique_lock<std::mutex>& lock, const std::stop_token& stop) {
  const auto reached = [stage](const Try& one) { return one.stage >= stage && one.failure.ok(); };
  const auto failed = [](const Try& one) { return !one.failure.ok(); };
  const auto& quickest = arrivals_[stage];
  const std::size_t most = divide_up(3 * ranges_.size(), 4);
  for (;;) {
    check_stop(stop);
    const std::uint64_t heard = heard_;
    Instant due = after(1h);
    if (many_ && quickest.size() >= most) {
      const Instant usual = quickest[most - 1].second;
      due = usual + std::max<Instant::duration>(usual - began_, least_lateness);
    }
    const bool late = Clock::now() >= due;
    bool all = true;
    for (std::size_t range = 0; range < ranges_.size(); ++range) {
      const std::vector<Try>& tries = tries_[range].all;
      if (std::ranges::any_of(tries, reached)) continue;
      all = false;
      for (const Try& one : tries) {
        if (failed(one) && one.failure.code != Errc::unavailable) raise(one.failure);
      }
      if (std::ranges::all_of(tries, failed)) {
        if (tries.size() > 1) raise(tries.back().failure);
        // Its builder may be cut off from a home, but this node has just reached them all.
        spdlog::warn("a range of an index is built again, as its node could not {} it: {}",
                     tries[0].stage == Stage::merged ? "store" : "merge", tries[0].failure.message);
        order(range, self_, lock);
      } else if (late && tries.size() == 1) {
        order(range, quickest[repeated_ % most].first, lock);
      }
    }
    if (all) break;
    news_.wait_until(lock, stop, late ? after(1h) : due, [&] { return heard_ != heard; });
  }
  bool other = false;
  for (auto& [all, chosen] : tries_) {
    if (reached(all[chosen])) continue;
    chosen = 1 - chosen;
    other = true;
  }
  return other;
}

std::vector<BuiltRange> RangeRace::await_merged(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  await(Stage::merged, lock, stop);
  std::vector<BuiltRange> parts;
  parts.reserve(tries_.size());
  for (const auto& [all, chosen] : tries_) parts.push_back(all[chosen].built);
  return parts;
}

bool RangeRace::await_stored(std::vector<BuiltRange>& parts, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  const bool other = await(Stage::stored, lock, stop);
  for (auto part = parts.begin(); auto& [all, chosen] : tries_) *part++ = std::move(all[chosen].built);
  return other;
}

}  // namespace cairn::node
