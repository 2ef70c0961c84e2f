// The queries that the records alone answer, for a coordinator and for an archive with no cluster.
#pragma once

#include "commit/ledger/ledger.hpp"
#include "commit/protocol/queries.hpp"

namespace cairn::commit {

/// For one who has given a step where an ID belongs.
std::string step_hint(const Ledger& ledger, const Ledger::Run& run, VersionId id);

/// The most items in one answer.
constexpr std::size_t page_size = 1000;
/// A page also ends with the item that takes it past this.
constexpr std::size_t listing_page_bytes = 256 * KiB;

/// Throws NotFound if the run was never written, or is deleted.
void check_exists(const Ledger& ledger, const std::string& run);
/// Refuses a writer of a run that is being deleted.
Status check_not_being_removed(const Ledger& ledger, const std::string& run);
/// The run's owner, as name_job gives it.
std::string name_owner(const Ledger& ledger, const std::string& run);
/// Throws Refused unless the job owns the run.
void check_owner(const Ledger& ledger, const std::string& run, const std::string& job);

/// A visitor of queries. Each call throws the query's failure.
struct Lookups {
  const Ledger& ledger;
  const Grant caller;  ///< It only filters the list of runs: see permit.

  /// An answer with that record, or with none for TxnId::none.
  Answer found(TxnId txn) const;
  /// With `fit` it is the restart point, and throws Refused if the run has versions but no such point.
  TxnId newest(const std::string& run, bool fit) const;

  Answer operator()(const query::Newest& query) const;
  Answer operator()(const query::AtStep& query) const;
  Answer operator()(const query::Next& query) const;
  Answer operator()(const query::Open& query) const;
  Answer operator()(const query::Outcome& query) const;
  Answer operator()(const query::ByTxn& query) const;
  Answer operator()(const query::Versions& query) const;
  Answer operator()(const query::Runs& query) const;
  Answer operator()(const query::Unpersisted& query) const;
  Answer operator()(const query::Deeds& query) const;
  Answer operator()(const query::Grants& query) const;
};

}  // namespace cairn::commit
