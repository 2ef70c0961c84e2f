#include "node/shards/eviction_guard.hpp"

#include <ranges>

namespace cairn::node {
namespace {

constexpr Millis ask_patience = 20s;
// How long puts wait for a coordinator.
constexpr Millis longest_silence = 3s;
// Staged copies fall idle, and runs end, with no word from the coordinator.
constexpr Millis review_period = 2s;
constexpr Millis eviction_lasts = 500ms;
constexpr std::size_t most_surplus_asked = 16;
constexpr Millis reprieve_lasts = 60s;
constexpr Millis shortest_rest = 5ms;
constexpr Millis longest_rest = 100ms;

// The node asks about all that it could evict while a look is fresh, so that the looks run side by side and
// its writers wait for them once.
constexpr Millis time_per_version = 16ms;
constexpr std::uint64_t bytes_per_ms = MiB;
constexpr std::size_t least_ahead = 16;
// Small versions go much faster than that, so the question grows with what puts have just evicted.
constexpr Millis evictions_count_for = 1s;
constexpr std::size_t ahead_per_evicted = 4;
constexpr std::size_t most_ahead = 1024;

bool restart_needs(const commit::Answer& answer, TxnId txn) {
  return answer.spared.contains(txn) || answer.bases.contains(txn);
}

}  // namespace

EvictionGuard::EvictionGuard(Resources& node, std::function<void(TxnId)> drop)
    : node_(node),
      drop_(std::move(drop)),
      thread_(start_thread(std::bind_front(&EvictionGuard::work, this))) {
  node_.store.guard_evictions(std::bind_front(&EvictionGuard::may_evict, this));
}

void EvictionGuard::stop() {
  thread_ = {};
  node_.store.guard_evictions([](TxnId, const store::FileReach&) { return store::Eviction::unanswered; });
  node_.store.resume_puts();
}

void EvictionGuard::set_surplus(std::map<TxnId, bool> txns) {
  const std::lock_guard lock(mutex_);
  std::erase_if(reprieved_, [](const auto& until) { return Clock::now() >= until.second; });
  std::erase_if(txns, [this](const auto& txn) { return txn.second && reprieved_.contains(txn.first); });
  surplus_ = std::move(txns);
  wanted_.notify_one();
}

void EvictionGuard::review_room() {
  const std::lock_guard lock(mutex_);
  review_at_ = {};
  wanted_.notify_one();
}

Millis EvictionGuard::waited() const {
  const std::lock_guard lock(mutex_);
  return std::chrono::floor<Millis>(awaited_.empty() ? waited_ : waited_ + (Clock::now() - awaited_since_));
}

commit::Evicting EvictionGuard::evicting() {
  const std::lock_guard lock(mutex_);
  return {!awaited_.empty(), node_.answered_looks.take()};
}

store::Eviction EvictionGuard::may_evict(TxnId txn, const store::FileReach& reach) {
  const std::lock_guard lock(mutex_);
  const Instant now = Clock::now();
  if (!evicts()) {  // Those looks were made for an earlier need.
    cleared_.clear();
    for (Part& part : parts_ | std::views::values) part.cleared_until = {};
  }
  evicts_until_ = now + eviction_lasts;
  wanted_.notify_one();
  const auto until = cleared_.find(txn);
  bool cleared = until != cleared_.end() && now < until->second;
  if (const auto part = parts_.find(txn);
      !cleared && part != parts_.end() && now < part->second.cleared_until) {
    const std::optional<format::Reach> held = reach();
    cleared = held && part->second.reach.value().covers(*held);
    if (!cleared) part->second.outgrown = true, part->second.cleared_until = {};
  }
  if (cleared) {
    evicted_[txn] = now;
    return store::Eviction::cleared;
  }
  if (awaited_.empty()) awaited_since_ = now;
  unasked_ |= awaited_.insert_or_assign(txn, now).second;
  const bool silent = now - std::max(awaited_since_, answered_at_) > longest_silence;
  return silent || node_.stop().stop_requested() ? store::Eviction::unanswered : store::Eviction::waits;
}

void EvictionGuard::choose_parts(std::unique_lock<std::mutex>& lock) {
  std::erase_if(parts_, [this](const auto& part) {
    return !spared_.contains(part.first) || surplus_.contains(part.first);
  });
  for (const auto awaited = awaited_; const TxnId txn : awaited | std::views::keys) {
    if (!spared_.contains(txn) || surplus_.contains(txn) || !parts_[txn].outgrown) continue;
    const double least = parts_[txn].least;
    lock.unlock();
    auto reach = node_.store.reach_of_next(txn, writers_bytes_, least);
    lock.lock();
    parts_[txn] = {std::move(reach), {}, false, 2 * least};
  }
}

commit::query::MayEvict EvictionGuard::await_question(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  const auto due = [this] { return evicts() || !surplus_.empty() || Clock::now() >= review_at_; };
  // A copy, as the time is also read without the lock.
  while (!wanted_.wait_until(lock, stop, Instant(std::min(review_at_, after(review_period))), due)) {
    if (stop.stop_requested()) return {};
  }
  review_at_ = after(review_period);
  std::erase_if(evicted_, [](const auto& last) { return Clock::now() > last.second + evictions_count_for; });
  std::set<TxnId> soon;
  if (evicts()) {
    const std::uint64_t bytes = foresight_.count() * bytes_per_ms;
    const auto most =
        std::clamp(std::max<std::size_t>(foresight_ / time_per_version, ahead_per_evicted * evicted_.size()),
                   least_ahead, most_ahead);
    lock.unlock();
    soon = node_.store.next_evicted(bytes, most);
    lock.lock();
  }
  choose_parts(lock);
  unasked_ = false;
  // The puts may have been given up, or another version may have made their room.
  std::erase_if(awaited_, [](const auto& asked) { return Clock::now() > asked.second + eviction_lasts; });
  std::set<TxnId> txns = bases_;
  std::ranges::copy(awaited_ | std::views::keys, std::inserter(txns, txns.end()));
  std::set<TxnId> ahead = ahead_;
  for (const auto& [txn, may_stay] : surplus_ | std::views::take(most_surplus_asked))
    (may_stay ? ahead : txns).insert(txn);
  std::erase_if(cleared_, [](const auto& until) { return Clock::now() >= until.second; });
  commit::query::MayEvict question{
      {txns.begin(), txns.end()}, {ahead.begin(), ahead.end()}, {soon.begin(), soon.end()}};
  for (const auto& [txn, part] : parts_) {
    if (part.reach) question.parts[txn] = *part.reach;
  }
  return question;
}

void EvictionGuard::note_leases(const commit::query::MayEvict& question, const commit::Answer& answer) {
  std::unique_lock lock(mutex_);
  answered_at_ = Clock::now();
  if (!awaited_.empty()) {
    waited_ += answered_at_ - std::exchange(awaited_since_, answered_at_);
    evicts_until_ = answered_at_ + eviction_lasts;  // The wait for a slow answer is no pause.
  }
  if (!answer.cleared.empty()) foresight_ = std::ranges::max(answer.cleared | std::views::values);
  for (const TxnId txn : question.ahead) {
    const auto surplus = surplus_.find(txn);
    if (surplus == surplus_.end() || !surplus->second || !restart_needs(answer, txn)) continue;
    surplus_.erase(surplus);
    reprieved_[txn] = answered_at_ + reprieve_lasts;
  }
  std::vector<TxnId> dropped;
  for (const auto& [txn, time] : answer.cleared) {
    awaited_.erase(txn);
    cleared_[txn] = answered_at_ + time;
    const auto surplus = surplus_.find(txn);
    // One that was cleared only in case a put needs its room may be a restart point.
    if (surplus == surplus_.end() || (surplus->second && !std::ranges::binary_search(question.ahead, txn)))
      continue;
    surplus_.erase(surplus);
    if (time > 0ms) dropped.push_back(txn);
  }
  // Only this thread changes a part's reach, so it is the question's.
  for (const auto& [txn, time] : answer.parts_cleared) {
    Part& part = parts_.at(txn);
    if (!part.outgrown) awaited_.erase(txn), part.cleared_until = answered_at_ + time;
  }
  spared_ = answer.spared;
  writers_bytes_ = answer.writers_bytes;
  for (const TxnId txn : answer.owed) {
    if (!owed_.contains(txn)) surplus_[txn] = false;
  }
  owed_ = answer.owed;
  lock.unlock();
  for (const TxnId txn : dropped) drop_(txn);
}

bool EvictionGuard::make_room(const commit::Answer& answer) {
  std::set<TxnId> may_go;
  for (const auto& [txn, time] : answer.cleared) {
    if (time > 0ms && ahead_.contains(txn)) may_go.insert(txn);
  }
  std::set<TxnId> spared = answer.spared;
  spared.insert(answer.bases.begin(), answer.bases.end());
  ahead_ = node_.store.make_room(answer.free_bytes, may_go, spared);
  bases_.clear();
  const auto is_stuck = [&](TxnId txn) { return answer.stuck.contains(txn); };
  if (!std::ranges::all_of(ahead_, [&](TxnId txn) { return spared.contains(txn) || is_stuck(txn); }))
    return false;
  if (answer.bases.empty()) return true;
  bases_ = node_.store.make_room(answer.free_bytes, may_go, answer.spared);
  std::erase_if(bases_, [&](TxnId txn) { return !answer.bases.contains(txn); });
  return std::ranges::all_of(bases_, is_stuck);
}

bool EvictionGuard::ask(const commit::query::MayEvict& question, const std::stop_token& stop) {
  auto asked = attempt([&] { return node_.session.ask(question, {ask_patience, stop}); });
  if (!asked.ok()) return false;
  const commit::Answer& answer = asked.value();
  // One stays last until it is cleared like any other, so that a pause between checkpoints costs no new wait.
  std::map<TxnId, bool> last;
  for (const TxnId txn : answer.stuck) last[txn] = true;
  for (const auto& [txn, time] : answer.cleared) last[txn] = false;
  for (const auto& [txn, time] : answer.parts_cleared) last[txn] = false;
  node_.store.evict_last(last);
  node_.store.spare_from_readers(answer.spared);
  node_.readers_share.set(answer.readers_bytes_per_s, answer.restarting);
  note_leases(question, answer);
  if (!make_room(answer)) return review_room(), false;
  const auto is_cleared = [&](TxnId txn) {
    return answer.cleared.contains(txn) || answer.parts_cleared.contains(txn);
  };
  return std::ranges::all_of(question.txns, is_cleared) &&
         std::ranges::all_of(question.ahead,
                             [&](TxnId txn) { return is_cleared(txn) || restart_needs(answer, txn); });
}

void EvictionGuard::work(const std::stop_token& stop) {
  for (Millis rest = shortest_rest;;) {
    const commit::query::MayEvict question = await_question(stop);
    if (stop.stop_requested()) return;
    const bool all = ask(question, stop);
    node_.store.resume_puts();
    std::unique_lock lock(mutex_);
    const bool fresh = wanted_.wait_for(lock, stop, all ? longest_rest : rest, [this] { return unasked_; });
    rest = all || fresh ? shortest_rest : std::min(rest + rest / 4, longest_rest);
  }
}

}  // namespace cairn::node
