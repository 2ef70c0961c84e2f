#include "catalog/roster.hpp"

#include <algorithm>
#include <iterator>
#include <tuple>

namespace cairn::catalog {

std::vector<Seat> Roster::voters() const {
  std::vector<Seat> voters;
  std::ranges::copy_if(seats, std::back_inserter(voters), &Seat::voter);
  return voters;
}

const Seat* Roster::find(Token token) const {
  const auto found = std::ranges::find(seats, token, &Seat::token);
  return found == seats.end() ? nullptr : &*found;
}

bool same_voters(const Roster& a, const Roster& b) {
  return a.catalog == b.catalog && a.voters() == b.voters();
}

Roster newest(const Roster& a, const Roster& b) {
  if (a.catalog == b.catalog) {
    Roster later = b.index > a.index ? b : a;
    later.established = a.established || b.established;
    return later;
  }
  const auto rank = [](const Roster& r) {
    return std::tie(r.incarnation, r.established, r.attempt, r.catalog);
  };
  return rank(b) > rank(a) ? b : a;
}

bool guarded(const Roster& live, const Roster& settled, const Roster& noted, const std::set<Token>& holders) {
  const auto enough = [&](const Roster& roster) {
    const auto voters = roster.voters();
    const auto holding =
        std::ranges::count_if(voters, [&](const Seat& s) { return holders.contains(s.token); });
    return voters.size() >= min_members && static_cast<std::size_t>(holding) >= guard_count(voters.size());
  };
  // The promotion may lie between the two others, with a removal after it that the keepers have yet to save.
  Roster promoted = noted;
  bool settled_since = settled.index > noted.index;
  for (Seat& seat : promoted.seats) {
    settled_since &= seat.voter || std::ranges::count(settled.seats, seat) == 0;
    seat.voter = true;
  }
  return enough(live) && enough(settled) && (settled_since || enough(promoted) || noted.seats.empty());
}

}  // namespace cairn::catalog
