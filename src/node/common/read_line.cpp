#include "node/common/read_line.hpp"

#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

namespace cairn::node {
namespace {

/// A line is short with reads of fewer clients than this. One or two may be paused, or have slow links.
constexpr std::size_t busy_clients = 3;
constexpr Millis shortest_wait = 100ms;
constexpr Millis longest_wait = 60s;
constexpr Millis lasting_period = 350ms;
constexpr Millis pace_period = 600ms;

}  // namespace

ReadLine::Place ReadLine::join(Owner client, std::size_t bytes) {
  const std::lock_guard lock(mutex_);
  return add(client, bytes);
}

ReadLine::Place ReadLine::add(Owner client, std::size_t bytes) {
  bytes_[client] += bytes;
  return {this, [self = shared_from_this(), client, bytes](void*) {
            std::unique_lock lock(self->mutex_);
            std::size_t& left = self->bytes_[client];
            left -= bytes;
            if (left > 0) return;
            self->bytes_.erase(client);
            self->start_spares(lock);
          }};
}

void ReadLine::join_when_short(Spare read, std::uint8_t precedence) {
  std::unique_lock lock(mutex_);
  spares_.emplace(precedence, std::move(read));
  start_spares(lock);
}

commit::ReadWait ReadLine::wait(std::uint64_t sent, Instant now) {
  const std::lock_guard lock(mutex_);
  if (bytes_.size() < busy_clients) {
    sent_.clear();
    return {};
  }
  sent_.emplace_back(now, sent);
  while (sent_.size() > 2 && now - sent_.front().first > pace_period) sent_.pop_front();
  const std::chrono::duration<double> period = now - sent_.front().first;
  if (sent_.size() < 2) return {};
  // Those who are excused count no more than the next.
  std::vector<std::size_t> shares;
  shares.reserve(bytes_.size());
  for (const auto& [client, bytes] : bytes_) shares.push_back(bytes);
  std::ranges::sort(shares, std::greater());
  std::fill_n(shares.begin(), busy_clients - 1, shares[busy_clients - 1]);
  const auto wait = period * std::reduce(shares.begin(), shares.end(), 0.0) /
                    static_cast<double>(sent - sent_.front().second + 1);
  if (wait < shortest_wait) return {};
  return {wait < longest_wait ? std::chrono::floor<Millis>(wait) : longest_wait, period >= lasting_period};
}

void ReadLine::clear() {
  const std::lock_guard lock(mutex_);
  spares_.clear();
}

// One thread starts them at a time, so a read that ends at once does not recurse.
void ReadLine::start_spares(std::unique_lock<std::mutex>& lock) {
  if (std::exchange(starting_, true)) return;
  if (bytes_.size() < busy_clients || spares_.size() > 2 * swept_spares_) {
    std::erase_if(spares_, [](const auto& spare) { return spare.second.withdrawn.stop_requested(); });
    swept_spares_ = spares_.size();
  }
  while (bytes_.size() < busy_clients) {
    const auto next = std::ranges::find_if(
        spares_, [&](const auto& spare) { return !bytes_.contains(spare.second.client); });
    if (next == spares_.end()) break;
    {
      const Spare read = std::move(spares_.extract(next).mapped());
      Place place = add(read.client, read.bytes);
      lock.unlock();
      read.start(std::move(place));
    }
    lock.lock();
  }
  starting_ = false;
}

}  // namespace cairn::node
