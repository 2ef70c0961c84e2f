// Who the catalog's members are, and how many of them a decision needs. No I/O.
#pragma once

#include <cstddef>
#include <cstdint>
#include <set>
#include <vector>

#include "base/ids.hpp"

namespace cairn::catalog {

/// Names one life of one member, from its empty start to its removal. Random, never reused; 0 is none.
using Token = std::uint64_t;
/// Random for each attempt to found a catalog.
using CatalogId = std::uint64_t;

struct Seat {
  NodeId node = 0;
  Token token = 0;
  bool voter = true;  ///< Otherwise a learner.

  bool operator==(const Seat&) const = default;
};

/// The members of one catalog at one point of its log. The default value stands for no catalog.
struct Roster {
  Incarnation incarnation = 0;
  bool established = false;   ///< Its founding is complete. Until then nothing is written to it.
  std::uint32_t attempt = 0;  ///< Rises when a founding that cannot complete is begun again.
  CatalogId catalog = 0;
  std::uint64_t index = 0;  ///< A Raft index at which these were the seats.
  std::vector<Seat> seats;  ///< By node, then token.

  bool operator==(const Roster&) const = default;

  bool exists() const { return incarnation != 0; }
  std::vector<Seat> voters() const;
  /// Null if no seat has the token.
  const Seat* find(Token token) const;
};

constexpr std::size_t full_members = 5;
/// With fewer voters, which happens only in passing, nothing is written.
constexpr std::size_t min_members = 3;

constexpr std::size_t majority(std::size_t voters) { return voters / 2 + 1; }
/// So many voters that the rest, plus any one of them, are no majority: 4 of 5, 3 of 4, 3 of 3.
constexpr std::size_t guard_count(std::size_t voters) { return voters - majority(voters) + 2; }

bool same_voters(const Roster& a, const Roster& b);
/// The later of the two. An established catalog beats any unfinished founding of its incarnation.
Roster newest(const Roster& a, const Roster& b);

/// Whether a record may be acted on, given the members that have it on disk. `live` must have been read
/// from a member after it applied the record; `settled` is the newest settled roster that the caller knows.
/// `noted` is the roster whose learner was last to be promoted, as of the record or later; it may be empty.
bool guarded(const Roster& live, const Roster& settled, const Roster& noted, const std::set<Token>& holders);

}  // namespace cairn::catalog
