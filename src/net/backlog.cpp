#include "net/backlog.hpp"

#include <algorithm>
#include <utility>

namespace cairn::net {
namespace {

// A line of so many times the fixed cost of a sync keeps a disk nearly busy.
constexpr double least_waits_allowed = 8;
constexpr Millis longest_fixed_cost = 250ms;
constexpr double passing_costs_allowed = 4;
// A shorter line that loses more of the rate than this was not what made the wait.
constexpr double kept_rate = 0.75;
// Only a shorter line shows that such a cost has passed.
constexpr double passing_cost_decay = 0.85;
// That part passes by chance, or for what a short line costs.
constexpr double usual_gone_around = 0.4;
constexpr double remembered_offers = 24;
constexpr double least_bytes_per_s = MiB;

}  // namespace

void Backlog::note(Fate fate) {
  // One that came in vain has been noted as it came, too.
  if (fate != Fate::came_in_vain) gone_around_ -= gone_around_ / remembered_offers;
  if (fate != Fate::came) gone_around_ = std::min(gone_around_ + 1 / remembered_offers, 1.0);
}

Backlog::Ticket Backlog::add(std::size_t bytes, Instant now) {
  bytes_ += bytes;
  bodies_[++last_ticket_] = {bytes, now, static_cast<double>(bytes_) >= limit() / 2};
  return last_ticket_;
}

void Backlog::remove(Ticket ticket, Instant now) {
  const auto found = bodies_.extract(ticket);
  if (!found) return;
  const Body& body = found.mapped();
  bytes_ -= body.bytes;
  const Seconds took = now - body.came;
  least_wait_ = std::min(least_wait_.value_or(longest_fixed_cost), took);
  // Those that came earlier show an earlier limit.
  if (!body.telling || body.came < round_.began) return;
  if (round_.bodies >= tuning::round_samples && now - round_.began > 2 * round_.shortest)
    return end_round(now);
  ++round_.bodies;
  round_.shortest = std::min(round_.shortest, took);
  round_.waited += took;
}

bool Backlog::full(Instant now) {
  const Seconds longest = std::max<Seconds>(tuning::memory_standstill, 2 * allowed());
  while (!bodies_.empty() && now - bodies_.begin()->second.came > longest) {
    const Body body = bodies_.extract(bodies_.begin()).mapped();
    bytes_ -= body.bytes;
    // Or a node that is merely slow would take in another line each time.
    if (body.came >= round_.began) set_rate(0, now);
  }
  return bodies_.size() >= tuning::least_backlog_bodies && static_cast<double>(bytes_) >= limit();
}

Backlog::Seconds Backlog::allowed() const {
  return (gone_around_ > usual_gone_around ? tuning::short_backlog : tuning::longest_backlog) +
         std::max(least_waits_allowed * least_wait_.value_or(0s), passing_costs_allowed * passing_cost_);
}

void Backlog::set_rate(double bytes_per_s, Instant now) {
  bytes_per_s_ = std::max(std::clamp(bytes_per_s, bytes_per_s_ / 4, bytes_per_s_ * 2), least_bytes_per_s);
  round_ = {now};
}

void Backlog::end_round(Instant now) {
  const Seconds wait = std::max<Seconds>(round_.waited / round_.bodies, 1us);
  const double rate = limit() / wait.count();
  const bool shrank_in_vain = wait > allowed() && rate < kept_rate * rate_before_.value_or(0);
  passing_cost_ = shrank_in_vain ? round_.shortest : passing_cost_ * passing_cost_decay;
  rate_before_ = 0.9 * wait > allowed() ? std::optional(rate_before_.value_or(rate)) : std::nullopt;
  set_rate(rate, now);
}

}  // namespace cairn::net
