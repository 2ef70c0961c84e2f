#include "node/common/readers_share.hpp"

#include <algorithm>
#include <utility>

namespace cairn::node {
namespace {

// With no coordinator to renew it, nothing drains either.
constexpr Millis limit_lasts = 5s;
constexpr Millis way_lasts = 1s;
constexpr double saved_s = 1;

}  // namespace

void ReadersShare::set(std::uint64_t bytes_per_s, std::set<TxnId> restarting, Instant now) {
  const std::lock_guard lock(mutex_);
  pay(now);
  bytes_per_s_ = static_cast<double>(bytes_per_s);
  restarting_ = std::move(restarting);
  limited_until_ = now + limit_lasts;
}

bool ReadersShare::limits(TxnId txn) const {
  const std::lock_guard lock(mutex_);
  return bytes_per_s_ > 0 && !restarting_.contains(txn);
}

void ReadersShare::make_way(Instant now) {
  const std::lock_guard lock(mutex_);
  limited_from_ = now + way_lasts;
}

ReadersShare::Place ReadersShare::join(bool small, std::uint64_t bytes, Instant now) {
  const std::lock_guard lock(mutex_);
  pay(now);
  Line& line = lines_[small];
  return {small, std::exchange(line.asked, line.asked + static_cast<double>(bytes))};
}

bool ReadersShare::may_start(const Place& place, Instant now) {
  const std::lock_guard lock(mutex_);
  pay(now);
  return lines_[place.small].paid >= place.bytes_before;
}

void ReadersShare::pay(Instant now) {
  const bool limited = bytes_per_s_ > 0 && now >= limited_from_ && now < limited_until_;
  now = std::max(now, paid_at_);
  const double earned =
      bytes_per_s_ * std::chrono::duration<double>(now - std::exchange(paid_at_, now)).count();
  const double each = std::ranges::all_of(lines_, &Line::owes) ? earned / 2 : earned;
  for (Line& line : lines_) {
    line.paid = limited ? std::min(line.paid + each, line.asked + saved_s * bytes_per_s_)
                        : std::max(line.paid, line.asked);
  }
}

}  // namespace cairn::node
