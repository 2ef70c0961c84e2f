// The catalog that a recovery would make from the archive's log alone, held in memory for readers.
#pragma once

#include "commit/ledger/bootstrap.hpp"
#include "commit/protocol/queries.hpp"

namespace cairn::commit {

class ArchivedCatalog {
 public:
  explicit ArchivedCatalog(const Remains& remains);

  /// Throws Refused for a query that changes something, or that only a cluster can answer truly.
  static void check_answerable(const Query& query);
  /// Throws the answer's failure, and Corrupt where a gap in the log may hide the true answer.
  Answer answer(const Query& query) const;

 private:
  /// Throws Corrupt for a listing that may pass over a version.
  void check_whole(const Query& query, const Answer& answer) const;
  bool may_be_in_gap(const Query& query) const;

  const Ledger ledger_;
  const std::optional<Remains::Gap> gap_;
  const bool has_nameless_packs_;  ///< If not, whatever the gap hides has no data left.
};

/// Throws Refused. `deed` is like "writing a version".
[[noreturn]] void refuse_without_cluster(std::string_view deed);

}  // namespace cairn::commit
