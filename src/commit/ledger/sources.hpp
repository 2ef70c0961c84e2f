// A save's sources: the version that its job last saved, and those that it has read since. The store cannot
// see which of them became the job's state, so parent_choice.hpp never chooses among them.
#pragma once

#include "commit/ledger/line.hpp"
#include "commit/protocol/messages.hpp"
#include "commit/protocol/origin.hpp"
#include "commit/protocol/queries.hpp"

namespace cairn::commit {

/// A null record stands for versions that the store does not know.
struct Sources {
  const Record* saved = nullptr;  ///< Null if there is none. It may be open.
  std::set<const Record*> taken;  ///< By `restore` or `restart`, in the job or in any of its descendants.
  std::set<const Record*> seen;   ///< By `get`, `read`, `open` or `peek`.
  bool torn = false;              ///< Only some ranks have finished a restore.
  bool voided = false;            ///< The store has seen nothing of the job since `void_sources`.
};

/// Whether the two are of one job. Each is a Record, a Report or Reads.
bool same_job(const auto& a, const auto& b) {
  // Each launch in a batch job has a token of its own, and two copies of a script may give the same.
  if (names_one_start(a.origin) && names_one_start(b.origin)) return a.origin == b.origin;
  return a.job == b.job && (a.origin.empty() || b.origin.empty() || same_origin(a.origin, b.origin));
}
/// Whether the record is a save of the job that reports.
bool saved_by(const Record& record, const Report& report);
/// For a job that has read nothing, the search for its last save ends soon below the ID `lowest`.
Sources sources_of(const Ledger& ledger, const Report& report, VersionId lowest);
/// What commands have restored since that Record::order, under an ancestor that the report names.
std::set<const Record*> taken_by_relatives(const Ledger& ledger, const Report& report, std::uint64_t since);
/// What has last been restored into a folder since the run's last save: by anybody if that is the report's
/// folder or one in or around it, and otherwise by an orphan of the report's process group.
std::set<const Record*> taken_into_folder(const Ledger& ledger, const Report& report);
bool knows_job(const Ledger& ledger, const std::string& run, const std::string& origin);

/// Records only that a batch job uses the run, for `cairn rm`.
void note_use(Ledger& ledger, const std::string& run, const std::string& origin, bool may_write);
/// Records that a job has read all that it wanted of a version.
void note_read(Ledger& ledger, const query::DidRead& read, const std::string& user = "");
/// For a version that is about to commit, and still has the `order` of its opening.
void forget_reads_before(Ledger& ledger, const Record& version);

/// For a catalog that may lack records, once it has all that it can get. A job may have lost its run unheard,
/// so none saves in a run until it has read that again.
void void_sources(Ledger& ledger);
/// Undoes that, on the owner's word.
void trust_jobs(Ledger& ledger);

}  // namespace cairn::commit
