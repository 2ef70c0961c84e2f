// What the keepers spread among themselves, and how an older roster compares with it. No I/O.
#pragma once

#include <map>

#include "catalog/roster.hpp"

namespace cairn::catalog {

/// A voter that has lost its seat. Its process may run on for as long as its keeper has not heard of that.
struct Departure {
  Token token = 0;
  std::uint64_t index = 0;  ///< A Raft index at which it still voted.

  bool operator==(const Departure&) const = default;
};
/// The last one of each node.
using Departures = std::map<NodeId, Departure>;

struct Knowledge {
  Roster roster;            ///< The newest one heard of.
  Roster settled;           ///< The newest that no old disk can undo. Records are counted in it.
  std::uint64_t floor = 0;  ///< The highest guarded revision heard of, in the catalog of `roster`.
  Roster saved;             ///< The newest that guard_count of its voters' nodes have saved. Not stored.
  Departures departures;    ///< Two rosters alone would hide a voter that came and went between them.

  bool operator==(const Knowledge&) const = default;

  /// Takes in a roster of the same catalog, newer or not.
  void hear_of(const Roster& other);
  /// Takes in all that another keeper of the same catalog knows.
  void hear_of(const Knowledge& other);

  /// The nodes that have lost a voter since an earlier roster.
  std::set<NodeId> removed_since(const Roster& earlier) const;
  /// How often the voters have changed since then: exact for 0 and 1, and otherwise at least 2.
  std::size_t changes_since(const Roster& earlier) const;
  bool is_current(const Roster& other) const {
    return same_voters(other, roster) && changes_since(other) == 0;
  }
  /// Whether a member that has applied the first roster should record it on a disk that has the second.
  bool is_news(const Roster& applied, const Roster& recorded) const {
    return applied.seats != recorded.seats || changes_since(applied) < changes_since(recorded);
  }
};

}  // namespace cairn::catalog
