#include "node/eviction_guard.hpp"

#include <ranges>

namespace cairn::node {
namespace {

constexpr Millis longest_wait = 3s;
// While writes go on, what they will evict next is kept cleared.
constexpr Millis next_for = 500ms;
constexpr std::size_t most_surplus_asked = 16;
constexpr Millis shortest_rest = 5ms;
constexpr Millis longest_rest = 100ms;

}  // namespace

EvictionGuard::EvictionGuard(Resources& node, std::function<void(TxnId)> drop)
    : node_(node),
      drop_(std::move(drop)),
      thread_(start_thread(std::bind_front(&EvictionGuard::work, this))) {
  node_.store.guard_evictions(std::bind_front(&EvictionGuard::may_evict, this));
}

void EvictionGuard::stop() {
  thread_ = {};
  node_.store.guard_evictions([](const auto&) { return false; });
}

void EvictionGuard::set_surplus(std::set<TxnId> txns) {
  const std::lock_guard lock(mutex_);
  surplus_ = std::move(txns);
  wanted_.notify_one();
}

// A wait that has run out passes to the next victim, so an outage costs that time only once.
bool EvictionGuard::may_evict(const std::vector<TxnId>& next) {
  const std::lock_guard lock(mutex_);
  const Instant now = Clock::now();
  for (const TxnId txn : next) next_[txn] = now;
  wanted_.notify_one();
  if (const auto until = cleared_.find(next.front()); until != cleared_.end() && now < until->second)
    return true;
  awaited_.try_emplace(next.front(), now);
  const Instant since = std::ranges::min(awaited_ | std::views::values);
  if (now - since < longest_wait) return false;
  awaited_ = {{next.front(), since}};
  return true;
}

std::vector<TxnId> EvictionGuard::await_work(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  std::erase_if(cleared_, [](const auto& until) { return Clock::now() >= until.second; });
  std::erase_if(next_, [](const auto& named) { return Clock::now() - named.second > next_for; });
  wanted_.wait(lock, stop, [this] { return !next_.empty() || !awaited_.empty() || !surplus_.empty(); });
  std::set<TxnId> txns;
  const auto out = std::inserter(txns, txns.end());
  std::ranges::copy(next_ | std::views::keys, out);
  std::ranges::copy(awaited_ | std::views::keys, out);
  std::ranges::copy(surplus_ | std::views::take(most_surplus_asked), out);
  return {txns.begin(), txns.end()};
}

bool EvictionGuard::ask(const std::vector<TxnId>& txns, const std::stop_token& stop) {
  auto answer =
      attempt([&] { return node_.session.ask(commit::query::MayEvict{txns}, {longest_rest, stop}); });
  if (!answer.ok()) return false;
  std::unique_lock lock(mutex_);
  std::vector<TxnId> dropped;
  for (const auto& [txn, time] : answer.value().cleared) {
    awaited_.erase(txn);
    cleared_[txn] = Clock::now() + time;
    if (surplus_.erase(txn) > 0 && time > 0ms) dropped.push_back(txn);
  }
  lock.unlock();
  for (const TxnId txn : dropped) drop_(txn);
  return answer.value().cleared.size() == txns.size();
}

void EvictionGuard::work(const std::stop_token& stop) {
  for (Millis rest = shortest_rest;;) {
    const std::vector<TxnId> txns = await_work(stop);
    if (stop.stop_requested()) return;
    const bool all = ask(txns, stop);
    node_.store.resume_puts();
    rest = all ? shortest_rest : std::min(rest + rest / 4, longest_rest);
    // A new wait ends the rest.
    std::unique_lock lock(mutex_);
    wanted_.wait_for(lock, stop, all ? longest_rest : rest, [&] { return all && !awaited_.empty(); });
  }
}

}  // namespace cairn::node
