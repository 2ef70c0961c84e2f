#include "node/shards/eviction_guard.hpp"

#include <ranges>

#include "commit/drain/eviction_leases.hpp"

namespace cairn::node {
namespace {

constexpr Millis ask_patience = 20s;
constexpr Millis eviction_lasts = 500ms;
constexpr std::size_t most_surplus_asked = 16;
constexpr Millis shortest_rest = 5ms;
constexpr Millis longest_rest = 100ms;

// A slow look holds for long. The node asks about all that it could evict in that time, so that the looks run
// side by side and its writers wait for them once.
constexpr Millis time_per_version = 16ms;
constexpr std::uint64_t bytes_per_ms = MiB;
constexpr std::size_t least_ahead = 16;
constexpr std::size_t most_ahead = 256;

}  // namespace

EvictionGuard::EvictionGuard(Resources& node, std::function<void(TxnId)> drop)
    : node_(node),
      drop_(std::move(drop)),
      thread_(start_thread(std::bind_front(&EvictionGuard::work, this))) {
  node_.store.guard_evictions(std::bind_front(&EvictionGuard::may_evict, this));
}

void EvictionGuard::stop() {
  thread_ = {};
  node_.store.guard_evictions([](TxnId) { return store::Eviction::unanswered; });
  node_.store.resume_puts();
}

void EvictionGuard::set_surplus(std::set<TxnId> txns) {
  const std::lock_guard lock(mutex_);
  surplus_ = std::move(txns);
  wanted_.notify_one();
}

Millis EvictionGuard::waited() const {
  const std::lock_guard lock(mutex_);
  return std::chrono::floor<Millis>(awaited_.empty() ? waited_ : waited_ + (Clock::now() - awaited_since_));
}

commit::Evicting EvictionGuard::evicting() {
  const std::lock_guard lock(mutex_);
  commit::Evicting evicting{awaited_, !awaited_.empty(), node_.answered_looks.take()};
  if (evicts()) evicting.next.insert(next_.begin(), next_.end());
  return evicting;
}

store::Eviction EvictionGuard::may_evict(TxnId txn) {
  const std::lock_guard lock(mutex_);
  const Instant now = Clock::now();
  evicts_until_ = now + eviction_lasts;
  wanted_.notify_one();
  if (const auto until = cleared_.find(txn); until != cleared_.end() && now < until->second)
    return store::Eviction::cleared;
  if (awaited_.empty()) awaited_since_ = now;
  unasked_ |= awaited_.insert(txn).second;
  const bool silent = now - std::max(awaited_since_, answered_at_) > commit::EvictionLeases::longest_silence;
  return silent || node_.stop().stop_requested() ? store::Eviction::unanswered : store::Eviction::waits;
}

std::vector<TxnId> EvictionGuard::await_question(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  wanted_.wait(lock, stop, [this] { return evicts() || !surplus_.empty(); });
  std::set<TxnId> txns;
  if (evicts()) {
    const std::uint64_t bytes = foresight_.count() * bytes_per_ms;
    const auto most = std::clamp<std::size_t>(foresight_ / time_per_version, least_ahead, most_ahead);
    lock.unlock();
    txns = node_.store.next_evicted(bytes, most);
    lock.lock();
  }
  next_ = txns;
  unasked_ = false;
  txns.insert(awaited_.begin(), awaited_.end());
  std::ranges::copy(surplus_ | std::views::take(most_surplus_asked), std::inserter(txns, txns.end()));
  std::erase_if(cleared_, [](const auto& until) { return Clock::now() >= until.second; });
  return {txns.begin(), txns.end()};
}

// One stays last until it is cleared like any other, so that a pause between checkpoints costs no new wait.
std::set<TxnId> EvictionGuard::note_last(const commit::Answer& answer) {
  std::set<TxnId> last;
  std::set<TxnId> fresh;
  std::unique_lock lock(mutex_);
  for (const TxnId txn : last_) {
    const auto time = answer.cleared.find(txn);
    const bool in_line =
        next_.empty() || next_.contains(txn) || awaited_.contains(txn) || cleared_.contains(txn);
    if (in_line && (time == answer.cleared.end() || time->second == 0ms)) last.insert(txn);
  }
  lock.unlock();
  for (const commit::Record& record : answer.records) {
    last.insert(record.txn);
    if (!last_.contains(record.txn)) fresh.insert(record.txn);
  }
  if (std::exchange(last_, last) != last) node_.store.evict_last(last);
  return fresh;
}

bool EvictionGuard::ask(const std::vector<TxnId>& txns, const std::stop_token& stop) {
  auto answer =
      attempt([&] { return node_.session.ask(commit::query::MayEvict{txns}, {ask_patience, stop}); });
  if (!answer.ok()) return false;
  const std::map<TxnId, Millis>& cleared = answer.value().cleared;
  const std::set<TxnId> passed_over = note_last(answer.value());
  std::unique_lock lock(mutex_);
  answered_at_ = Clock::now();
  if (!awaited_.empty()) waited_ += answered_at_ - std::exchange(awaited_since_, answered_at_);
  if (!cleared.empty()) foresight_ = std::ranges::max(cleared | std::views::values);
  for (const TxnId txn : passed_over) awaited_.erase(txn);
  std::vector<TxnId> dropped;
  for (const auto& [txn, time] : cleared) {
    awaited_.erase(txn);
    cleared_[txn] = answered_at_ + time;
    if (!last_.contains(txn) && surplus_.erase(txn) > 0 && time > 0ms) dropped.push_back(txn);
  }
  lock.unlock();
  for (const TxnId txn : dropped) drop_(txn);
  return cleared.size() == txns.size();
}

void EvictionGuard::work(const std::stop_token& stop) {
  for (Millis rest = shortest_rest;;) {
    const std::vector<TxnId> txns = await_question(stop);
    if (stop.stop_requested()) return;
    const bool all = ask(txns, stop);
    node_.store.resume_puts();
    std::unique_lock lock(mutex_);
    const bool fresh = wanted_.wait_for(lock, stop, all ? longest_rest : rest, [this] { return unasked_; });
    rest = all || fresh ? shortest_rest : std::min(rest + rest / 4, longest_rest);
  }
}

}  // namespace cairn::node
