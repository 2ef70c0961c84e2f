#include "net/conduct.hpp"

#include <sys/resource.h>

namespace cairn::net {
namespace {

std::size_t share_of_descriptors() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  return std::min<std::size_t>(files.rlim_cur / 4, tuning::most_strangers);
}

}  // namespace

void Lapses::note(Owner client) {
  ++count_;
  if (client == Owner::none) return;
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
  if (nudged_at_ && now - *nudged_at_ < tuning::slowest_pulse) return false;
  nudged_at_ = now;
  awaited_ = true;
  return true;
}

Strangers::Strangers(std::size_t most) : most_(most > 0 ? most : share_of_descriptors()) {}

std::uint64_t Strangers::enter(std::function<void()> expel) {
  const std::lock_guard lock(mutex_);
  present_.emplace(++last_ticket_, std::move(expel));
  if (present_.size() > most_) present_.extract(present_.begin()).mapped()();
  return last_ticket_;
}

void Strangers::leave(std::uint64_t ticket) {
  const std::lock_guard lock(mutex_);
  present_.erase(ticket);
}

}  // namespace cairn::net
