// Converts what releases up to 0.6.0 stored of a job's reads.
#pragma once

#include "commit/ledger/ledger.hpp"

namespace cairn::commit {

struct FormerRead {
  VersionId version = 0;
  VersionId next = UINT64_MAX;  ///< Its saves from this ID up came later.
  TxnId txn = TxnId::none;      ///< Up to release 0.5.0, only the ID was stored.
};

/// What a job had read into one folder, or by other means. Its fields are stored in this order.
struct FormerStart {
  std::string job;
  std::string origin;
  VersionId version = 0;  ///< The highest that it had restored, or read as the restart point.
  bool restores = false;
  std::optional<FormerRead> restored;  ///< The last time.
  std::optional<FormerRead> looked;
  TxnId txn = TxnId::none;  ///< Of `version`.
  bool no_version = false;
  bool partial = false;
  std::uint64_t folder = 0;
  std::string user;
  std::optional<FormerRead> last_look;
};

/// Adds those of its reads that the job has not outdated by a save. The ledger must have all its records.
void convert(Ledger& ledger, const std::string& run, const FormerStart& start);

}  // namespace cairn::commit
