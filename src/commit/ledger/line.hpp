// A run's current line: its newest version, that one's parent, and so on back. The other versions are
// abandoned. Each record names the last fork on its own line, so the walk takes a step for each fork and
// needs no record between two.
#pragma once

#include <functional>
#include <vector>

#include "commit/ledger/ledger.hpp"

namespace cairn::commit {

class RunLine {
 public:
  /// The current one.
  RunLine(const Ledger& ledger, const Ledger::Run& run);
  /// As it was when that version committed. Null gives an empty one.
  RunLine(const Ledger& ledger, const Ledger::Run& run, const Record* last);

  /// For the ID of a version that has committed.
  bool contains(VersionId version) const;
  /// Its newest readable version that is `wanted`, or null. It looks at none above `highest`.
  const Record* newest(const std::function<bool(const Record&)>& wanted,
                       VersionId highest = UINT64_MAX) const;
  /// The same among fit ones.
  const Record* newest_fit(const std::function<bool(const Record&)>& wanted = {}) const;
  /// The record as a client is to see it: with its parent, and whether it is abandoned.
  Record shown(Record record) const;

 private:
  /// The IDs of a part between forks.
  struct Stretch {
    VersionId first = 0;
    VersionId last = 0;
  };

  /// Adds the stretch before those that are known, if there is one.
  bool walk() const;

  const Ledger& ledger_;
  const Ledger::Run& run_;
  mutable std::vector<Stretch> stretches_;  ///< From the newest back, as far as a question has needed.
  mutable const Record* unwalked_;          ///< The last version of the stretch before them.
};

/// The run's newest readable version, or null.
const Record* newest_of(const Ledger& ledger, const Ledger::Run& run);
/// The record under which that ID has last committed, whatever has become of it since. Null if there is none.
const Record* committed_as(const Ledger& ledger, const Ledger::Run& run, VersionId version);
/// The highest such ID, or 0.
VersionId highest_committed(const Ledger& ledger, const Ledger::Run& run);
/// The version whose bytes `rewind` has copied into this one, in any number of turns. Otherwise this one.
const Record& original_of(const Ledger& ledger, const Record& version);

/// The newest fit version on the run's current line among those that are `wanted`, or null.
const Record* newest_fit(const Ledger& ledger, const Ledger::Run& run,
                         const std::function<bool(const Record&)>& wanted);
/// The same among all.
const Record* restart_point(const Ledger& ledger, const Ledger::Run& run);
/// The same among those that are persisted.
const Record* persisted_point(const Ledger& ledger, const std::string& run);
/// The same among those with that step.
const Record* version_at(const Ledger& ledger, const Ledger::Run& run, std::int64_t step);

}  // namespace cairn::commit
