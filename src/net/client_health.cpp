#include "net/client_health.hpp"

#include <sys/resource.h>

#include <utility>

#include "base/result.hpp"

namespace cairn::net {
namespace {

std::size_t most_descriptors() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  return files.rlim_cur;
}

}  // namespace

void Lapses::note(Owner client, Millis overdue, Noted& noted) {
  if (overdue >= tuning::frozen_after && !std::exchange(noted.frozen, true)) ++count_;
  if (std::exchange(noted.late, true) || client == Owner::none) return;
  const Instant now = Clock::now();
  const std::lock_guard lock(mutex_);
  std::erase_if(lagging_until_, [&](const auto& entry) { return entry.second <= now; });
  lagging_until_[client] = now + tuning::lag_penalty;
}

bool Lapses::lagging(Owner client) const {
  const std::lock_guard lock(mutex_);
  const auto found = lagging_until_.find(client);
  return found != lagging_until_.end() && Clock::now() < found->second;
}

bool Presence::doubt(const Lapses& lapses, Millis now) {
  if (awaited_ || seen_lapses_ == lapses.count()) return false;
  if (nudged_at_ && now - *nudged_at_ < tuning::nudge_period) return false;
  nudged_at_ = now;
  awaited_ = true;
  return true;
}

Seats::Seats(std::size_t descriptors) : descriptors_(descriptors > 0 ? descriptors : most_descriptors()) {}

std::uint64_t Seats::enter(std::function<void()> expel) {
  const std::lock_guard lock(mutex_);
  strangers_.emplace(++last_ticket_, std::move(expel));
  if (strangers_.size() > std::min(descriptors_ / 8, tuning::most_strangers))
    strangers_.extract(strangers_.begin()).mapped()();
  return last_ticket_;
}

void Seats::prove(std::uint64_t ticket, Owner client) {
  const std::lock_guard lock(mutex_);
  if (client != Owner::none) {
    if (proved_[client] >= descriptors_ / 4 * 3) {
      fail(Errc::unavailable,
           "this host has {} connections with this credential; raise the node's limit of {} open files",
           proved_[client], descriptors_);
    }
    ++proved_[client];
  }
  strangers_.erase(ticket);
}

void Seats::leave(std::uint64_t ticket, Owner client) {
  const std::lock_guard lock(mutex_);
  strangers_.erase(ticket);
  if (client != Owner::none && --proved_[client] == 0) proved_.erase(client);
}

}  // namespace cairn::net
