#include "net/backlog.hpp"

#include <algorithm>
#include <utility>

namespace cairn::net {
namespace {

// A line of so many times the fixed cost keeps a disk nearly busy.
constexpr double fixed_costs_allowed = 4;
// A shorter line that loses more of the rate than this was not what made the wait.
constexpr double kept_rate = 0.75;
// The fixed cost may have been a passing one, which only a shorter line shows.
constexpr double fixed_cost_decay = 0.85;
// That part passes by chance, or for what a short line costs.
constexpr double usual_gone_around = 0.4;
constexpr double remembered_offers = 24;

}  // namespace

void Backlog::note(Fate fate) {
  // One that came in vain has been noted as it came, too.
  if (fate != Fate::came_in_vain) gone_around_ -= gone_around_ / remembered_offers;
  if (fate != Fate::came) gone_around_ = std::min(gone_around_ + 1 / remembered_offers, 1.0);
}

Backlog::Ticket Backlog::add(std::size_t bytes, Instant now) {
  bytes_ += bytes;
  bodies_[++last_ticket_] = {bytes, now};
  return last_ticket_;
}

void Backlog::remove(Ticket ticket, Instant now) {
  const auto found = bodies_.extract(ticket);
  if (!found) return;
  const Body& body = found.mapped();
  bytes_ -= body.bytes;
  const Seconds took = now - body.came;
  fixed_ = std::min(fixed_, took);
  // Those that came earlier show an earlier limit.
  if (body.came < round_.began) return;
  if (round_.bodies >= tuning::round_samples && now - round_.began > 2 * round_.shortest)
    return end_round(now);
  ++round_.bodies;
  round_.shortest = std::min(round_.shortest, took);
  round_.waited += took;
}

bool Backlog::full(Instant now) {
  const Seconds longest = std::max<Seconds>(tuning::memory_standstill, 2 * allowed());
  while (!bodies_.empty() && now - bodies_.begin()->second.came > longest)
    bytes_ -= bodies_.extract(bodies_.begin()).mapped().bytes;
  const bool full =
      gone_around_ > usual_gone_around && bodies_.size() >= tuning::least_backlog_bodies && bytes_ >= limit_;
  round_.reached |= full;
  return full;
}

Backlog::Seconds Backlog::allowed() const { return tuning::longest_backlog + fixed_costs_allowed * fixed_; }

void Backlog::end_round(Instant now) {
  const Round round = std::exchange(round_, {now});
  // Only a limit that is reached shows what it does.
  if (!round.reached) return;
  const Seconds wait = std::max<Seconds>(round.waited / round.bodies, 1us);
  const double rate = static_cast<double>(limit_) / wait.count();
  const bool shrank_in_vain = wait > allowed() && rate < kept_rate * rate_before_.value_or(0);
  fixed_ = shrank_in_vain ? round.shortest : fixed_ * fixed_cost_decay;
  const double factor = std::clamp(allowed() / wait, 0.5, 2.0);
  rate_before_ = factor < 0.9 ? std::optional(rate_before_.value_or(rate)) : std::nullopt;
  limit_ = std::clamp(static_cast<std::size_t>(static_cast<double>(limit_) * factor),
                      tuning::least_inflow_bytes, 2 * tuning::most_window_bytes);
}

}  // namespace cairn::net
