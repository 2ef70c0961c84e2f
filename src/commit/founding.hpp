// Fills a new catalog from what outlived the last one.
#pragma once

#include "commit/ledger.hpp"

namespace cairn::commit {

struct Remains {
  std::vector<Record> archived;  ///< From the archive's log, in its order.
  std::vector<Testimony> testimonies;
  Incarnation last_incarnation = 0;  ///< The last in the log before this one.
  std::uint64_t log_position = 0;
  bool superseded = false;    ///< The log has another cluster of this incarnation or a later one.
  std::vector<Group> groups;  ///< The last catalog's, if a node has kept them.
  bool entered = false;       ///< The log has the new catalog's own entry.

  /// Takes in the log's next entry. `founding` and `own` are the new catalog's, if there is one. Throws
  /// Corrupt, or Refused for a newer format, and then changes nothing.
  void take(Incarnation incarnation, std::string_view payload, std::uint64_t founding = 0,
            Incarnation own = std::numeric_limits<Incarnation>::max());
};

/// Saves the versions that are proved to have committed, then marks the ledger as founded. It may be
/// repeated after a crash.
void found(Ledger& ledger, const Remains& remains, const Membership& members);

}  // namespace cairn::commit
