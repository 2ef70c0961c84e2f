// What names a state of the catalog, and who must hold it. All of this is stored: see base/serial.hpp.
#pragma once

#include <algorithm>
#include <optional>
#include <set>

#include "base/ids.hpp"

namespace cairn::catalog {

using Nodes = std::set<NodeId>;

/// A catalog is founded with so many, and then grows to Protection::catalog_seats.
constexpr std::size_t first_seats = 5;
constexpr std::size_t fewest_seats = 4;
/// The smallest quorum of any catalog. Fewer nodes can do nothing on their own.
constexpr std::size_t quorum = 3;
/// So many of these members must store a write or confirm a ballot.
inline std::size_t quorum_among(const Nodes& seats) { return std::max(quorum, seats.size() / 2 + 1); }

/// Names one election. The first of an incarnation has the number 1.
struct Ballot {
  Incarnation incarnation = 0;
  std::uint64_t number = 0;
  /// Only in a node's promise: the incarnation of a recovery that it has promised since that election.
  Incarnation recovery = 0;

  Incarnation highest() const { return std::max(incarnation, recovery); }
  auto operator<=>(const Ballot&) const = default;
};

/// Names one state of the records, for ever.
struct Stamp {
  Ballot ballot;
  std::uint64_t sequence = 0;

  auto operator<=>(const Stamp&) const = default;
};

struct Seats {
  Nodes current;
  Nodes next;  ///< Empty unless the members are changing. Then every count must be met in both sets.

  bool changing() const { return !next.empty(); }
  bool contains(NodeId node) const { return current.contains(node) || next.contains(node); }
  template <class Test>
  bool each_set(const Test& test) const {
    return test(current) && (next.empty() || test(next));
  }
  bool operator==(const Seats&) const = default;
};

/// Whether disks that were put back may have taken acknowledged writes from a state.
enum class Doubt : std::uint8_t {
  none,
  unvouched,  ///< Too few members' hosts remember what they had stored.
  older,      ///< Besides, one remembers a later state.
};

/// A state of the catalog, but for its records.
struct Head {
  Stamp stamp;
  Seats seats;
  Term term = 0;
  std::optional<NodeId> coordinator;  ///< Who claimed that term.
  Stamp adopted;                      ///< The state that a recovery made this incarnation's first from.
  Doubt doubt = Doubt::none;  ///< An election finds it. Later states inherit it, until a write ends it.

  Incarnation incarnation() const { return stamp.ballot.incarnation; }
  bool exists() const { return incarnation() != 0; }
  bool is_first() const { return exists() && stamp == Stamp{{incarnation()}}; }
  /// A first state may be given to a node at any time, so it shows nothing of what else there is.
  bool is_sure() const { return doubt == Doubt::none && !is_first(); }
  bool operator==(const Head&) const = default;
};

/// The state that an incarnation begins with.
inline Head first_head(Incarnation incarnation, Nodes seats) {
  return {.stamp = {{incarnation}}, .seats = {std::move(seats)}, .term = Term{incarnation} << 32};
}

/// What a node keeps on disk beside the records.
struct Durable {
  Ballot promised;
  Head head;  ///< Of its records.
  Head note;  ///< The latest acknowledged state that it was told of while it lacked it.

  const Head& latest() const { return note.stamp > head.stamp ? note : head; }
  bool operator==(const Durable&) const = default;
};

}  // namespace cairn::catalog
